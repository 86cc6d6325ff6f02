package dev.reprise.api.internal;

import dev.reprise.api.KeyState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A definition that was compiled from a script, and so can say what its state means. */
public interface Scripted {
  /** How the name begins of a stored field that means nothing, and so may start empty. */
  String OPTIONAL_FIELD = "reprise_";

  /** The name of a field that has a hash of a row's values, and so is as sensitive as they are. */
  String FINGERPRINT_FIELD = OPTIONAL_FIELD + "row";

  /** Before a join's name, it names the {@link Basis} of all the steps that its rows passed. */
  String ROWS_OF = "rows of ";

  /**
   * Before the name of a {@link Basis}, it names one whose digests also cover the places of columns
   * in CSV, the branches of a union and the types of JSON_VALUE. A script of release 0.7.0 has
   * none.
   */
  String EXACTLY = "exactly ";

  /** What only the {@link #EXACTLY} bases cover. */
  enum Detail {
    PLACES,
    BRANCHES,
    RETURNING
  }

  /**
   * In a Parquet folder's expected columns, it follows a path once for each map that is read there.
   */
  String MAP_MARK = "\1";

  /** The name of the clock timers that only erase state whose lifetime has passed. */
  String EXPIRY_TIMERS = "expiry";

  /** The time of a timer of {@link #settledAtBarriers}, which only the end of input reaches. */
  long UNSETTLED = 1L << 60;

  /**
   * An operator with state, or an output that takes updates.
   *
   * @param description what it does, and where the script asks for that
   * @param meaning equal in two versions just if the one can carry on with what the other has kept
   * @param updatedBy the operators that may retract rows which they have sent it
   * @param updates equal in two versions just if those retractions match in both
   */
  record Part(
      String name,
      boolean output,
      String description,
      String meaning,
      List<String> updatedBy,
      String updates) {
    /** Tells it from the script's other parts. */
    public String id() {
      return output ? "output " + name : name;
    }
  }

  /**
   * Just what a part depends on. Its digests leave out filters on rows that are never retracted.
   *
   * @param functions the classes of the user's functions that its meaning depends on
   * @param updateFunctions those that the retractions which it gets depend on
   * @param byKey whether it is an output, or the operator before one, in which a row replaces any
   *     that has its key
   */
  record Basis(
      String meaning,
      String updates,
      List<String> functions,
      List<String> updateFunctions,
      boolean byKey) {}

  /** Asks a key's {@link Stops}. A node of release 0.6.0 has neither that nor this method. */
  static long stoppedMillis(KeyState<?> state) {
    return ((Stops) state).stoppedMillis();
  }

  /** Asks a {@link KeyAlarm}. A node of release 0.6.0 has neither that nor this method. */
  static long alarmMillis(KeyState<?> state) {
    return ((KeyAlarm) state).alarmMillis();
  }

  static void setAlarm(KeyState<?> state, long timeMillis) {
    ((KeyAlarm) state).setAlarm(timeMillis);
  }

  List<Part> parts();

  /** Which of the {@link PlanRule}s it was compiled by. */
  default int planVersion() {
    return PlanRule.FIRST;
  }

  /**
   * Each part's, by its {@link Part#id}. A script of release 0.5.0 has none. That release runs
   * later scripts too, so only a method that it never calls may use a class that it lacks.
   */
  default Map<String, Basis> bases() {
    return Map.of();
  }

  /** By operator, the details that its state depends on. A script of release 0.7.0 has none. */
  default Map<String, Set<Detail>> details() {
    return Map.of();
  }

  /**
   * The operators that hold records until their first watermark, and the input that each waits for.
   */
  default Map<String, String> awaitedInputs() {
    return Map.of();
  }

  /**
   * The operators that set a key's timer only while it awaits a record which must be in flight.
   * Each has the message with which to fail if one is still set when nothing is in flight.
   */
  default Map<String, String> settledAtBarriers() {
    return Map.of();
  }

  /** The operators that keep a change stream's rows, though the script did not ask for that. */
  default Set<String> correctRetractions() {
    return Set.of();
  }

  /**
   * The operators that treat a punctual record alike at any watermark, and whether or not its key's
   * due timers have fired.
   */
  default Set<String> askOnlyWhetherLate() {
    return Set.of();
  }

  /**
   * The outputs in which a record replaces the last one of its key. In the others, a key only
   * chooses a partition. It is null in a script that release 0.5.0 compiled.
   */
  default @Nullable Set<String> upsertedOutputs() {
    return null;
  }

  /**
   * The shortest lifetime of any of its state. It is 0 if none expires, or in a script of 0.6.0.
   */
  default long shortestLifetimeMillis() {
    return 0;
  }

  /** By input, the header that holds its messages' metadata, which is recorded only on request. */
  default Map<String, String> neededHeaders() {
    return Map.of();
  }

  /** The inputs whose partitions' values it asks for as headers. No others have them recorded. */
  default Set<String> partitionedInputs() {
    return Set.of();
  }

  /**
   * By input, the paths of the columns that it asks for as text, even if a file has bytes. It is
   * null in a script that release 0.5.0 compiled.
   */
  default @Nullable Map<String, List<String>> textColumns() {
    return null;
  }

  /** By input, the paths of the columns that it asks for as bytes, even if a file has text. */
  default Map<String, List<String>> byteColumns() {
    return Map.of();
  }

  /** By input, the paths of the columns that it asks its table for. No others are recorded. */
  default Map<String, List<String>> neededColumns() {
    return Map.of();
  }
}
