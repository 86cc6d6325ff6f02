package dev.reprise.cluster.simulation;

import static dev.reprise.cluster.simulation.Violation.check;

import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.store.manifest.Change;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.History;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * Holds a pipeline's manifest against its users' requests. Each must take effect between its asking
 * and its answer, however they race, and a repeat that comes after that must do nothing.
 */
final class Orders {
  private final World world;
  private final Ledger ledger;
  private final List<Request> open = new ArrayList<>();

  Orders(World world, String pipeline) {
    this.world = world;
    ledger = world.ledger(pipeline);
    ledger.changing = this::changing;
  }

  void ask(Request request, Consumer<Reply> then) {
    long askedAt = ledger.history().change();
    open.add(request);
    world.ask(
        request,
        reply -> {
          open.remove(request);
          if (reply instanceof Reply.Done) {
            check(
                ledger.since(askedAt).stream().anyMatch(history -> holds(request, history)),
                "a request that is done has held since it was asked",
                request);
            repeatLate(request);
          }
          then.accept(reply);
        });
  }

  /** As a try that its client had given up for lost, and whose answer nobody reads. */
  private void repeatLate(Request request) {
    if (!request.onlyReads() && world.time.chance(0.7)) {
      world.time.after(
          world.time.between(0, 15_000),
          () -> {
            world.time.note("late repeat of", request.getClass().getSimpleName());
            world.ask(request, _ -> {});
          });
    }
  }

  private boolean holds(Request request, History history) {
    return switch (request) {
      case Request.Rescale it -> history.version().width() == it.parallelism();
      case Request.Switch it -> history.stopped() == it.stop();
      case Request.Keep it ->
          history.holds().contains(it.hold())
              || (it.hold().untilMillis() <= world.earliestClock() + 2 * world.clockErrorMillis
                  && history.holds().stream().noneMatch(it.hold()::sameRange));
      default -> true;
    };
  }

  private void changing(History before, Change change) {
    List<Entry> entries = new ArrayList<>(change.entries());
    // A second stop is counted by this pair, which leaves the pipeline stopped.
    int pair =
        Collections.indexOfSubList(entries, List.of(new Entry.Resumed(), new Entry.Stopped()));
    if (pair >= 0 && before.stopped()) {
      entries.remove(pair);
    }
    for (Entry entry : entries) {
      boolean ordered =
          switch (entry) {
            case Entry.Held _,
                Entry.Stopped _,
                Entry.Resumed _,
                Entry.Cancelled _,
                Entry.Upgraded _ ->
                true;
            case Entry.Submitted it ->
                !before.versions().isEmpty() && it.request().equals(before.version().request());
            default -> false;
          };
      check(
          !ordered || open.stream().anyMatch(request -> asksFor(request, entry, before)),
          "only a request that is open and up to date takes effect",
          entry.getClass().getSimpleName());
    }
  }

  private static boolean asksFor(Request request, Entry entry, History before) {
    return switch (request) {
      case Request.Keep it -> entry.equals(new Entry.Held(it.hold()));
      case Request.Cancel _ -> entry instanceof Entry.Cancelled;
      case Request.Switch it ->
          it.switches() == before.switches()
              && entry.equals(it.stop() ? new Entry.Stopped() : new Entry.Resumed());
      case Request.Rescale it ->
          entry instanceof Entry.Submitted made
              && made.plan().equals(before.version().plan().rescaled(it.parallelism()));
      case Request.Upgrade it ->
          entry instanceof Entry.Upgraded made
              && made.request().equals(it.id())
              && it.seen().version().equals(before.version().request())
              && it.seen().width() == before.version().width();
      default -> false;
    };
  }
}
