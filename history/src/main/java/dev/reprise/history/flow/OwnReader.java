package dev.reprise.history.flow;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.Trace;
import dev.reprise.connect.ledger.Ledger;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.SourceLines;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.stored.DroppedBytes;
import dev.reprise.replay.verify.InexactLines;
import dev.reprise.replay.verify.Player;
import dev.reprise.replay.verify.Reframing;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Gives a trial's sources the lines of files as the code's own format cuts them. It outlives the
 * tasks, since a file's header, or the start of a row, may have been read by an earlier one.
 */
final class OwnReader {
  /**
   * Lines that were held back are events that production lacked. Each read has so many numbers for
   * them, beyond any of production's, and so they get random values of their own.
   */
  private static final long NUMBERS_A_READ = 1L << 25;

  private static final long FIRST_ADDED_NUMBER = 1L << 61;

  private record File(String source, String name) {}

  private record Place(long offset, long line) {}

  private record Stop(File name, Place place) {}

  private final Map<File, Reframing> files = new ConcurrentHashMap<>();

  /** Where files were left as they went. Production reads on there only if one has come back. */
  private final Map<File, Place> gone = new ConcurrentHashMap<>();

  /** The files whose names others have taken. An answer can have production read on in one. */
  private final Map<Stop, List<Reframing>> replaced = new ConcurrentHashMap<>();

  /** Where files went whose headers the run never saw. */
  private final Set<Stop> unseen = ConcurrentHashMap.newKeySet();

  private final InexactLines inexact = new InexactLines();
  private final Store store;

  /** Production's as the run began. They tell which names had had files before. */
  private volatile List<TaskSnapshot> starting = List.of();

  OwnReader(Store store) {
    this.store = store;
  }

  /**
   * The steps that stand in place of one of a folder's. Lines that an earlier read had to hold back
   * come first, in a step that has none of production's events.
   *
   * @param place how many steps the task has had in the epoch
   * @param watermark the one that production had emitted before the step
   */
  List<Step> steps(DroppedBytes recorded, Plan.Operator is, Step step, long place, long watermark)
      throws IOException, CannotVerify {
    if (!(step.cause() instanceof LogEntry.Lines read)) {
      return List.of(step);
    }
    LogEntry.Lines own = cut(recorded, is, read);
    long carried = read.firstLine() - own.firstLine();
    if (carried == 0) {
      return List.of(step.causedBy(own));
    }
    Bytes all = own.lines();
    Bytes earlier = Reframing.first(carried, all);
    Step rest =
        step.causedBy(own.with(read.firstLine(), new Bytes(all.array(), earlier.to(), all.to())));
    if (earlier.length() == 0) {
      return List.of(rest);
    }
    return List.of(
        new Step(
            FIRST_ADDED_NUMBER + place * NUMBERS_A_READ,
            0,
            List.of(),
            own.with(own.firstLine(), earlier).withoutEnd(),
            new LogEntry.Result(watermark, Trace.EMPTY, step.result().readings()),
            List.of()),
        rest);
  }

  private LogEntry.Lines cut(DroppedBytes recorded, Plan.Operator is, LogEntry.Lines read)
      throws IOException, CannotVerify {
    Plan.Operator was = recorded.source();
    var name = new File(is.name(), read.nameIn(was));
    inexact.begin(was, read);
    boolean hasLines = read.lines().length() > 0;
    var place = new Place(read.offset(), read.firstLine());
    Place left = hasLines ? gone.remove(name) : null;
    if (left != null) {
      takeName(name, left, place, needsHeader(is) && mayBeUnseen(name, place));
    }
    Reframing file = files.get(name);
    LogEntry.Lines own = read;
    if (hasLines && !Reframing.isNeeded(was, is)) {
      forget(name);
      if (read.context().length() > 0 && is.encoding() instanceof Encoding.Csv) {
        // An upgrade may yet make production lose sight of this header.
        files.put(name, new Reframing(is, name.name, read.with(Long.MAX_VALUE, Bytes.EMPTY)));
      }
    } else if (hasLines || (file != null && file.holdsLines())) {
      if (file == null || read.firstLine() == 1) {
        forget(name);
        file = new Reframing(is, name.name, read);
        files.put(name, file);
      }
      LogEntry.Lines whole = recorded.restore(read);
      long count = new SourceLines(read.lines()).skip(Long.MAX_VALUE);
      inexact.note(was, is, whole, read.firstLine() + count - 1);
      own = file.cut(whole, was.encoding() != null);
    }
    if (read.then() == LogEntry.Lines.Then.GONE && files.containsKey(name)) {
      gone.putIfAbsent(name, place);
    } else if (read.then() == LogEntry.Lines.Then.GONE && needsHeader(is)) {
      unseen.add(new Stop(name, place));
    } else if (read.then() == LogEntry.Lines.Then.ENDED) {
      forget(name);
    }
    return own;
  }

  /** Decoders pass over the bytes that a line may lack, but a dead letter would publish them. */
  void checkDeadLetters(Plan.Operator was, Player player, Step played) throws CannotVerify {
    inexact.checkDeadLetters(was, player, played);
  }

  private static boolean needsHeader(Plan.Operator source) {
    return source.encoding() instanceof Encoding.Csv csv && csv.header() != null;
  }

  /** Whether a file that comes back may be one of which the run has read nothing. */
  private boolean mayBeUnseen(File name, Place place) throws IOException {
    for (TaskSnapshot task : starting) {
      if (task.operator().equals(name.source) && Ledger.mayHaveLeft(store, task, name.name)) {
        return true;
      }
    }
    return unseen.contains(new Stop(name, place));
  }

  /**
   * Finds which of a name's files production reads on in. If several with different headers were
   * left at that place, the log does not say, and so it is none of them. Nor is it any if it {@code
   * mayBeUnseen}.
   */
  private void takeName(File name, Place left, Place place, boolean mayBeUnseen)
      throws CannotVerify {
    List<Reframing> there =
        new ArrayList<>(replaced.getOrDefault(new Stop(name, place), List.of()));
    Reframing last = files.get(name);
    if (last != null && left.equals(place)) {
      there.add(last);
    }
    Reframing found =
        !mayBeUnseen && there.stream().map(Reframing::header).distinct().count() == 1
            ? there.getLast()
            : null;
    if (last != null && !last.equals(found)) {
      forget(name);
      replaced.computeIfAbsent(new Stop(name, left), _ -> new ArrayList<>()).add(last);
    }
    if (found != null) {
      files.put(name, found);
    }
  }

  private void forget(File name) throws CannotVerify {
    Reframing file = files.remove(name);
    if (file != null) {
      file.checkWhole();
    }
  }

  /** Refuses to end where production had read lines that this code still waits to finish. */
  void checkWhole() throws CannotVerify {
    for (Reframing file : files.values()) {
      file.checkWhole();
    }
  }

  /** After a gap, a name may be another file's. */
  void startFrom(List<TaskSnapshot> snapshots) {
    starting = snapshots;
    unseen.clear();
    files.clear();
    gone.clear();
    replaced.clear();
  }
}
