package dev.reprise.plugins.postgres;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.InputRules;
import dev.reprise.api.connect.Source;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;

/** Opens {@code postgres-cdc://HOST:PORT/DATABASE/TABLE}: a table's rows, and then its changes. */
public final class PostgresCdcConnector implements Connector {
  @Override
  public String scheme() {
    return "postgres-cdc";
  }

  @Override
  public Source source(Address address) {
    return new ChangeSource(address);
  }

  @Override
  public InputRules inputRules() {
    return new SlotRules();
  }

  @Override
  public void checkCursors(Address input, Map<String, Source.Cursor> cursors) throws IOException {
    new ChangeSource(input).checkSlot(cursors);
  }

  /** It is not dropped, since a fork may yet carry on from it. */
  @Override
  public Optional<String> leftBehind(Address input) {
    var slot = ReplicationSlot.of(input);
    return Optional.of(
        "its replication slot keeps the server's log, and can fill its disk. Unless a fork is to carry on from it, drop it: SELECT pg_drop_replication_slot('%s');"
                .formatted(slot.name())
            // A publication of another name than the slot's was made for someone else.
            + (slot.publication().equals(slot.name())
                ? " DROP PUBLICATION %s; -- unless a fork reads it too"
                    .formatted(Sql.quote(slot.publication()))
                : ""));
  }

  /** The publication stays, since it keeps no log, and a copy of the slot may use it. */
  @Override
  public boolean release(Address input, Map<String, Source.Cursor> cursors) throws IOException {
    return new ChangeSource(input).dropSlotLeftAt(cursors);
  }

  /** A slot that the user has named may be another pipeline's. */
  @Override
  public boolean discard(Address input) throws IOException {
    if (input.options().containsKey("slot")) {
      return false;
    }
    new ChangeSource(input).dropSlot();
    return true;
  }
}
