package dev.reprise.sql.runtime.operators;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.Emitter;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.ListState;
import dev.reprise.api.StateField;
import dev.reprise.api.internal.Scripted;
import dev.reprise.sql.runtime.Dates;
import dev.reprise.sql.runtime.Weighted;
import dev.reprise.sql.runtime.operators.ChangeRun.Mark;
import dev.reprise.sql.runtime.values.LongValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * As {@link Changelogs#normalize}, for changes in files whose names need not follow time. It keeps
 * a few {@link ChangeRun}s of each key, which decide its row.
 *
 * <p>A key's value is the change that has decided. The other runs' changes are in a list, and so
 * are the starts of all.
 *
 * @param <C> a row with its change's columns
 */
public final class FolderChanges<C extends Weighted<C>> {
  /** Stands for the time of a snapshot's row that has none. */
  public static final long UNTIMED_SNAPSHOT = -1;

  /** Stands for the fingerprint of a row that has only its key. */
  private static final long ONLY_A_KEY = 0;

  /**
   * Where a change lay, and what it says of its order.
   *
   * @param folder the values of its partition columns
   * @param file tells its file from others. It is null if a folder's files count as one, and 0 if
   *     it is not known
   * @param time when it was sent, as {@link #time} gives that
   * @param row the {@link #fingerprint} of the row that it retracts, or that a snapshot has
   * @param place its {@link LogPlace}
   */
  public record Origin(
      List<?> folder,
      @Nullable Long file,
      @Nullable Long time,
      @Nullable Long row,
      @Nullable String place) {}

  /** A run's first change, and whether the run's last is the key's value. */
  record Start(Mark first, boolean decides) {}

  private final Class<C> type;
  private final Function<C, Origin> origin;
  private final StateField<ListState<C>> hidden;
  private final StateField<ListState<Start>> starts =
      StateField.list(Scripted.OPTIONAL_FIELD + "starts", Start.class);

  /** Only a script of release 0.6.0 sets it, if a key's oldest change is a retraction. */
  private final StateField<ListState<Boolean>> lacksStart =
      StateField.list(Scripted.OPTIONAL_FIELD + "lacks_start", Boolean.class);

  public FolderChanges(Class<C> type, Function<C, Origin> origin) {
    this.type = type;
    this.origin = origin;
    hidden = StateField.list("hidden", type);
  }

  /** A change's time, from those in Debezium's record. Only a positive one counts. */
  public static @Nullable Long time(
      @Nullable String operation, @Nullable Long sent, @Nullable Long made) {
    if (sent != null && sent > 0) {
      return sent;
    } else if (made != null && made > 0) {
      return made;
    }
    return "r".equals(operation) ? Long.valueOf(UNTIMED_SNAPSHOT) : null;
  }

  /** Stands for a row's values other than its key. */
  public static long fingerprint(List<?> values) {
    return values.stream().allMatch(Objects::isNull) ? ONLY_A_KEY : LongValues.fingerprint(values);
  }

  /**
   * Gives the table's rows as they change. It fails at the end of input if a key's row is in doubt.
   *
   * @param changes has an update as its new row alone
   * @param upserts whether to leave out the retraction of a row that is replaced
   * @param givesUnseen whether to give the retractions of {@link UnseenRows} too. Among upserts, a
   *     deletion is given anyway
   * @param earlier null unless updates come with their old rows
   */
  public <K, R extends Weighted<R>, D> Flow<D> rows(
      KeyedFlow<K, C> changes,
      String name,
      boolean upserts,
      boolean givesUnseen,
      @Nullable HistoryStarts earlier,
      Outgoing<R, D> results,
      Function<C, R> rowOf) {
    KeyedFlow<K, C> kept = changes.keeping(hidden, starts, lacksStart);
    return (earlier == null ? kept : kept.keeping(HistoryStarts.TIMER))
        .process(
            name,
            type,
            results.type(),
            (given, state, records) -> {
              Emitter<R> out = it -> records.emit(results.record().of(it, null));
              boolean unseen = state.get() == null;
              boolean earliest = earlier != null && !unseen && isEarliest(given, state);
              if (unseen && given.weight() < 0 && (upserts || givesUnseen)) {
                R gone = rowOf.apply(given).withWeight(given.weight());
                out.emit(upserts ? gone : UnseenRows.marked(gone));
              } else if (earliest) {
                int weight = given.weight() == -1 ? Weighted.EARLIER_DELETED : Weighted.EARLIER_ROW;
                out.emit(rowOf.apply(given).withWeight(weight));
              }
              if (UnseenRows.is(given.weight())) {
                return;
              }
              C change = given.withWeight(Integer.signum(given.weight()));
              List<ChangeRun<C>> runs = take(state);
              C before = state.get();
              ChangeRun.Verdict<C> verdict = store(with(change, runs), state);
              if (verdict.inDoubt()) {
                state.wakeAt(Scripted.UNSETTLED);
              } else {
                state.cancelWake();
              }
              C after = verdict.run().change();
              R old = before == null || before.weight() < 0 ? null : rowOf.apply(before);
              R now = after.weight() < 0 ? null : rowOf.apply(after);
              if (!Objects.equals(old, now)) {
                Weights.emit(
                    out, old != null && (now == null || !upserts) ? old.withWeight(-1) : null);
                Weights.emit(out, now);
              } else if (now != null && (earliest || (upserts && earlier != null))) {
                giveAgain(now, upserts, out);
              } else if (now != null && results.dated()) {
                records.emit(results.record().of(now, Dates.REPEAT));
              }
              if (earlier != null && (unseen || earliest)) {
                if (earliest && now == null) {
                  out.emit(rowOf.apply(after).withWeight(Weighted.EARLIER_DELETED));
                }
                earlier.note(given.weight() == Weighted.REPLACES_UNKNOWN, now, state, out);
              }
            },
            (_, state, records) -> {
              if (earlier != null && state.get(HistoryStarts.TIMER).firing() != null) {
                C last = requireNonNull(state.get());
                R row = rowOf.apply(last);
                Emitter<R> out = it -> records.emit(results.record().of(it, null));
                if (last.weight() > 0) {
                  giveAgain(row, upserts, out);
                }
                out.emit(
                    row.withWeight(
                        last.weight() > 0 ? Weighted.UNSEEN_REPLACED : Weighted.EARLIER_DELETED));
                return;
              }
              throw new IllegalArgumentException(
                  "a snapshot's row has no ts_ms, and its key's changes in other partitions begin"
                      + " with an update or a deletion whose old row is not known, so nothing says"
                      + " which came first; give the snapshot's rows a ts_ms, or the changes their"
                      + " whole old rows");
            });
  }

  /** For an operator that judges a key's earlier rows, and may have let its live one expire. */
  private static <R extends Weighted<R>> void giveAgain(R row, boolean upserts, Emitter<R> out) {
    if (!upserts) {
      out.emit(row.withWeight(-1));
    }
    out.emit(upserts ? row.withWeight(Weighted.UNCHANGED) : row);
  }

  /** Whether a change comes before all that its key has had. */
  private boolean isEarliest(C change, KeyState<C> state) {
    Mark mark = markOf(change, origin.apply(change));
    for (Start start : state.get(starts)) {
      if (start.first.isSnapshot() || !(mark.isSnapshot() || mark.isBefore(start.first))) {
        return false;
      }
    }
    return state.get(starts).size() > 0;
  }

  /**
   * Adds a change to its folder's last run. A snapshot that no time or line places begins another.
   */
  private List<ChangeRun<C>> with(C change, List<ChangeRun<C>> runs) {
    Origin from = origin.apply(change);
    Mark mark = markOf(change, from);
    int at = 0;
    while (at < runs.size() && compare(runs.get(at).folder(), from.folder()) <= 0) {
      at++;
    }
    var run = new ChangeRun<>(from.folder(), mark, mark, change);
    if (at > 0 && compare(runs.get(at - 1).folder(), from.folder()) == 0) {
      ChangeRun<C> open = runs.get(at - 1);
      boolean sameFile = isSameFile(from.file(), origin.apply(open.change()).file());
      if (sameFile || !(mark.isSnapshot() && open.last().isTimed())) {
        runs.remove(--at);
        run = open.with(run, sameFile);
      }
    }
    runs.add(at, run);
    return ChangeRun.needed(runs, at);
  }

  private static boolean isSameFile(@Nullable Long file, @Nullable Long other) {
    return file == null || (file != 0 && file.equals(other));
  }

  /** Folders go by their values, so that {@code hour=9} is before {@code hour=10}. */
  @SuppressWarnings("unchecked") // One column's values have one class.
  private static int compare(List<?> folder, List<?> other) {
    Comparator<Object> values =
        (a, b) ->
            a instanceof byte[] bytes
                ? Arrays.compareUnsigned(bytes, (byte[]) b)
                : ((Comparable<Object>) a).compareTo(b);
    return Arrays.compare(folder.toArray(), other.toArray(), Comparator.nullsFirst(values));
  }

  private static Mark markOf(Weighted<?> change, Origin from) {
    boolean adds = change.weight() > 0;
    Long time = from.time();
    boolean snapshot = time != null && time <= 0; // Release 0.6.0 kept a time of 0 as it came.
    Long row = snapshot && from.row() == null ? Long.valueOf(Mark.UNRECORDED) : from.row();
    boolean updates = row != null && !snapshot;
    return new Mark(
        time, from.place(), !adds || updates, adds, row == null || row == ONLY_A_KEY ? null : row);
  }

  private ChangeRun<C> runOf(@Nullable Mark first, C change) {
    Origin from = origin.apply(change);
    Mark last = markOf(change, from);
    return new ChangeRun<>(
        from.folder(),
        first != null ? first : new Mark(last.time(), last.place(), false, true, null),
        last,
        change);
  }

  /** Takes the key's runs out of its lists. Its value is then the change that has decided. */
  private List<ChangeRun<C>> take(KeyState<C> state) {
    List<ChangeRun<C>> runs = new ArrayList<>();
    C value = state.get();
    if (value == null) {
      return runs;
    } else if (state.get(starts).size() == 0) {
      return takeFrom060(value, state);
    }
    for (Start start; (start = state.get(starts).removeFirst()) != null; ) {
      C change = start.decides ? value : requireNonNull(state.get(hidden).removeFirst());
      runs.add(runOf(start.first, change));
    }
    return runs;
  }

  /**
   * Release 0.6.0 kept the last change that it had read, and any row of an earlier folder that
   * could still count. Which of them it showed must be known, since that is the one to retract.
   */
  private List<ChangeRun<C>> takeFrom060(C lastRead, KeyState<C> state) {
    boolean whole = state.get(lacksStart).removeFirst() == null;
    C earlier = state.get(hidden).removeFirst();
    List<ChangeRun<C>> runs = new ArrayList<>(List.of(runOf(null, lastRead)));
    if (earlier != null) {
      runs.addFirst(runOf(null, earlier));
      Mark last = runs.getLast().last();
      Long other = runs.getFirst().last().time();
      boolean older = last.time() != null && other != null && last.millis() < other;
      if (!last.adds() || (older && !(whole && last.isSnapshot()))) {
        state.set(earlier);
      }
    }
    ChangeRun<C> first = runs.getFirst();
    if (!whole && first.last().isTimed()) {
      runs.set(
          0,
          runOf(new Mark(first.last().time(), null, true, false, Mark.UNRECORDED), first.change()));
    }
    runs.sort((a, b) -> compare(a.folder(), b.folder()));
    return runs;
  }

  @SuppressWarnings("ReferenceEquality") // Two runs may be equal.
  private ChangeRun.Verdict<C> store(List<ChangeRun<C>> runs, KeyState<C> state) {
    ChangeRun.Verdict<C> verdict = ChangeRun.decide(runs);
    for (ChangeRun<C> run : runs) {
      state.get(starts).add(new Start(run.first(), run == verdict.run()));
      if (run == verdict.run()) {
        state.set(run.change());
      } else {
        state.get(hidden).add(run.change());
      }
    }
    return verdict;
  }
}
