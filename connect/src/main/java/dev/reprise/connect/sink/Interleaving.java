package dev.reprise.connect.sink;

import dev.reprise.api.connect.Sink;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.formats.OutgoingValues;
import dev.reprise.store.Damaged;
import dev.reprise.store.StoredObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The order in which a task writes to the routes of one output. A part has one encoding, so records
 * of two formats are staged apart, and this lets a sink have them in order all the same.
 *
 * <pre>
 * order = (route: varint | lines: varint), for each turn
 * </pre>
 */
public final class Interleaving {
  /** Says that a part's lines are those of this route in a stored order. */
  public record Place(StoredObject order, int route) {}

  private final ByteWriter turns = new ByteWriter();
  private int route;
  private long lines;

  /** Notes the next line. */
  public void add(int next) {
    if (next != route && lines > 0) {
      endTurn();
    }
    route = next;
    lines++;
  }

  private void endTurn() {
    turns.writeVarint(route);
    turns.writeVarint(lines);
    lines = 0;
  }

  /** Returns the epoch's order, or null if all its lines took one route. */
  @Nullable ByteBuffer endEpoch() {
    boolean mixed = turns.size() > 0;
    endTurn();
    ByteBuffer order = mixed ? ByteBuffer.wrap(turns.toArray()) : null;
    turns.release();
    return order;
  }

  /**
   * Passes on the records of all the parts that have this order, holding one part of each route.
   */
  static void pass(
      Bytes order,
      List<OutgoingPart> parts,
      FetchedParts bytes,
      Sink.Receiver receiver,
      Runnable progress)
      throws IOException {
    Map<Long, Route> routes = new HashMap<>();
    for (OutgoingPart part : parts) {
      long number = Objects.requireNonNull(part.interleaved()).route();
      if (!routes.containsKey(number)) {
        routes.put(
            number, new Route(part, bytes, OutgoingValues.before(receiver, part.encoding())));
      }
      routes.get(number).unread.add(part);
    }
    for (var in = new ByteReader().reset(order.array(), order.from(), order.to());
        in.remaining() > 0; ) {
      Route next = routes.get(in.readVarint());
      for (long left = in.readVarint(); left > 0; left--) {
        if (next == null || !next.passOne(progress)) {
          throw unfitting(parts);
        }
      }
    }
    if (routes.values().stream().anyMatch(Route::hasMore)) {
      throw unfitting(parts);
    }
  }

  private static Damaged unfitting(List<OutgoingPart> parts) {
    return new Damaged(
        "the order that was staged with " + parts.getFirst().name() + " does not fit its parts");
  }

  private static final class Route {
    final Queue<OutgoingPart> unread = new ArrayDeque<>();
    private final FetchedParts bytes;
    private final StagedMessages messages;
    private final ByteWriter buffer = new ByteWriter();
    private final ByteReader in = new ByteReader();

    Route(OutgoingPart first, FetchedParts bytes, Sink.Receiver receiver) {
      this.bytes = bytes;
      messages = new StagedMessages(first.ids(), first.first(), receiver);
    }

    boolean hasMore() {
      return in.remaining() > 0 || !unread.isEmpty();
    }

    boolean passOne(Runnable progress) throws IOException {
      if (!hasMore()) {
        return false;
      }
      if (in.remaining() == 0) {
        OutgoingPart part = unread.remove();
        Bytes lines = bytes.read(part.object(), buffer);
        messages.only(part.givenLines());
        in.reset(lines.array(), lines.from(), lines.to());
      }
      messages.passOne(in);
      if (in.remaining() == 0) {
        progress.run();
      }
      return true;
    }
  }
}
