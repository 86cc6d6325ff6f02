package dev.reprise.connect.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.reprise.api.Message;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.TableRow;
import dev.reprise.formats.table.StagedRows;
import dev.reprise.store.manifest.Amendment;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.OutputRows;
import dev.reprise.store.manifest.StagedPart;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of an {@link Amendment.Rewind}, as a sink sees it. A row gets back the id that it had, so
 * it can still be traced. A message gets a new one, since a reader may drop an id that it knows.
 *
 * @param staged its lines, each with the earlier id as its last header
 */
public record RewindPart(Sink.Part staged, @Nullable OutputRows rows) implements Sink.Part {
  private static final String EARLIER_ID = "earlier-id";

  /** The line to stage for a key's earlier value. {@code id} is empty if it is not known. */
  public static Message line(String id, Message value) {
    List<Message.Header> headers = new ArrayList<>(value.headers());
    headers.add(new Message.Header(EARLIER_ID, id.getBytes(UTF_8)));
    return new Message(value.key(), value.value(), headers, value.timestamp());
  }

  /** All are of one task and one share, which keeps their order. */
  public static List<OutgoingPart> outgoing(Epoch epoch, Amendment.Rewind rewind) {
    String ids = "rewind-%s.".formatted(epoch.token());
    List<OutgoingPart> parts = new ArrayList<>();
    long first = 0;
    for (StagedPart part : rewind.parts()) {
      String name = ids + parts.size() + "." + part.output();
      parts.add(new OutgoingPart(part.object(), name, 0, 0, part.lines(), ids, first, null));
      first += part.lines();
    }
    return parts;
  }

  @Override
  public boolean rewinds() {
    return true;
  }

  @Override
  public void readInto(Sink.Receiver receiver) throws IOException {
    staged.readInto((id, line) -> {
      List<Message.Header> own = line.headers().subList(0, line.headers().size() - 1);
      receiver.accept(id, new Message(line.key(), line.value(), own, line.timestamp()));
    });
  }

  @Override
  public void readRows(TableRow.Receiver receiver) throws IOException {
    if (rows == null) {
      Sink.Part.super.readRows(receiver);
      return;
    }
    var reader = new StagedRows(rows);
    staged.readInto((id, line) -> {
      var earlier = new String(requireNonNull(line.headers().getLast().value()), UTF_8);
      receiver.accept(reader.read(earlier.isEmpty() ? id : earlier, line));
    });
  }

  @Override
  public String name() {
    return staged.name();
  }

  @Override
  public int task() {
    return staged.task();
  }

  @Override
  public long records() {
    return staged.records();
  }

  @Override
  public @Nullable RowSchema schema() {
    return staged.schema();
  }

  @Override
  public void noteBegun(String place) throws IOException {
    staged.noteBegun(place);
  }

  @Override
  public boolean wasBegun(String place) throws IOException {
    return staged.wasBegun(place);
  }

  @Override
  public void recordIntent(String place, long number, String intent) throws IOException {
    staged.recordIntent(place, number, intent);
  }

  @Override
  public @Nullable String lastIntent(String place) throws IOException {
    return staged.lastIntent(place);
  }
}
