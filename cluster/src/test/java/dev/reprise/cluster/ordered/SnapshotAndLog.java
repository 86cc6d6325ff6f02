package dev.reprise.cluster.ordered;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.RowSchema.Field;
import dev.reprise.api.connect.RowSchema.TypeName;
import dev.reprise.api.connect.Source;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Three chunks of a table's rows, and a log of visits that its coordinator holds until they end.
 */
public final class SnapshotAndLog implements Connector {
  public static final int ROWS = 500;

  private static final RowSchema VISITS =
      new RowSchema(
          List.of(
              new Field("key", RowSchema.Type.of(TypeName.LONG), false),
              new Field("time", RowSchema.Type.of(TypeName.LONG), false),
              new Field("table", RowSchema.Type.of(TypeName.BOOLEAN), false)),
          List.of());

  @Override
  public String scheme() {
    return "changes";
  }

  @Override
  public Source source(Address address) {
    return new Changes(!address.options().containsKey("follow"));
  }

  private static final class Changes implements Source, Source.Coordinator {
    private final boolean bounded;
    private boolean snapshotIsWhole;

    Changes(boolean bounded) {
      this.bounded = bounded;
    }

    @Override
    public boolean bounded() {
      return bounded;
    }

    @Override
    public List<Partition> plan() {
      return Stream.of("log", "a", "b", "c")
          .map(it -> new Partition(it, Cursor.START, ROWS))
          .toList();
    }

    @Override
    public Coordinator coordinator() {
      return this;
    }

    @Override
    public String advance(String state, Map<String, Cursor> cursors) {
      return Stream.of("a", "b", "c").allMatch(it -> cursors.get(it).offset() == ROWS)
          ? "whole"
          : "";
    }

    @Override
    public void committed(String state) {
      snapshotIsWhole = isLoaded(state);
    }

    @Override
    public boolean isLoaded(String state) {
      return state.equals("whole");
    }

    @Override
    public Reader open(Partition partition, Cursor from) {
      boolean chunk = !partition.name().equals("log");
      return new Reader() {
        long next = from.offset();

        @Override
        public Status read(int limit, Receiver into) {
          if (next == ROWS) {
            return Status.ENDED;
          }
          if (!chunk && !snapshotIsWhole) {
            return Status.WAITING;
          }
          into.row(VISITS, List.of(next % 10, 10 * (ROWS - 1 - next), chunk));
          return ++next == ROWS ? Status.ENDED : Status.MORE;
        }

        @Override
        public Cursor cursor() {
          return new Cursor(next, "");
        }

        @Override
        public boolean isOrdered() {
          return false;
        }
      };
    }
  }
}
