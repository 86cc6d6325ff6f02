package dev.reprise.faults.check;

import dev.reprise.faults.rig.Cli;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Hold;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Holds the answer of {@code reprise hold} to the manifest. An earlier fault may have left the
 * range without captures, or purged some, so a refusal can be right.
 *
 * @param committed every epoch that ever committed, in order
 * @param retained the manifest's epochs just after the answer
 * @param holds its holds then
 */
public record HoldCheck(Hold asked, List<Epoch> committed, List<Epoch> retained, List<Hold> holds) {
  private static final int CANNOT_VERIFY = 3;

  /** What makes the answer wrong, if anything does. */
  public Optional<String> flaw(Cli.Result answer) {
    boolean refused = answer.exit() == CANNOT_VERIFY && answer.err().contains("nothing to hold");
    boolean late = answer.exit() == CANNOT_VERIFY && answer.err().contains("Already expired");
    if (refused && (hasCapture() || committed.getLast().commitMillis() < asked.toMillis())) {
      return Optional.of("the range has captures, or more to come");
    }
    if (late && IntStream.range(0, committed.size()).noneMatch(this::mayHaveExpiredInRange)) {
      return Optional.of("nothing in the range has expired");
    }
    if (answer.exit() == 0 && committed.stream().anyMatch(it -> inRange(it) && expired(it))) {
      return Optional.of("some of the range has expired");
    }
    if (answer.exit() != 0 && !refused && !late) {
      return Optional.of("the request was sound");
    }
    return refused || holds.contains(asked)
        ? Optional.empty()
        : Optional.of("the manifest has no such hold");
  }

  private boolean hasCapture() {
    return retained.stream()
        .filter(this::inRange)
        .anyMatch(it -> it.status() == Epoch.Status.LISTED || it.status() == Epoch.Status.PENDING);
  }

  /** Of a deleted epoch, the manifest knows only that it ran between its neighbours. */
  private boolean mayHaveExpiredInRange(int index) {
    return expired(committed.get(index))
        && (index == 0 || committed.get(index - 1).commitMillis() <= asked.toMillis())
        && (index == committed.size() - 1
            || asked.fromMillis()
                <= Math.max(
                    committed.get(index).commitMillis(), committed.get(index + 1).startMillis()));
  }

  private boolean inRange(Epoch epoch) {
    return epoch.overlaps(asked.fromMillis(), asked.toMillis());
  }

  private boolean expired(Epoch epoch) {
    return epoch.number() <= retained.getLast().number()
        && retained.stream()
            .noneMatch(it -> it.number() == epoch.number() && it.status() != Epoch.Status.EXPIRED);
  }
}
