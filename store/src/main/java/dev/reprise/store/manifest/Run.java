package dev.reprise.store.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.reprise.store.StoredObject;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, sorted piece of state, of which a snapshot uses the given key groups.
 *
 * @param firstHash no key in the object has a lower unsigned hash
 * @param lastHash nor a higher one
 * @param wakesFrom the object's timers before this time have fired or moved
 * @param writtenMillis when its content was settled, which decides when it is next compacted
 * @param alarms whether it is of the index of clock timers, and not of the keys' state. The name is
 *     that of the stored field.
 * @param held whether it is of records that the task has yet to handle, and not of state
 * @param only null if both kinds of reader use it, as they do all runs below feature level 7
 */
public record Run(
    StoredObject object,
    int firstKeyGroup,
    int lastKeyGroup,
    long firstHash,
    long lastHash,
    long wakesFrom,
    long writtenMillis,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean alarms,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean held,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Reader only) {

  /** A snapshot has runs for each of these, which hold the same state. Most are shared. */
  public enum Reader {
    /** The task that goes on from it. Its own runs may be deleted once there is a newer commit. */
    TASK,
    /** Anybody else. These are merged less often, and stay for as long as the epoch's capture. */
    CAPTURES
  }

  /** A run of the keys' own state. */
  public Run(
      StoredObject object,
      int firstKeyGroup,
      int lastKeyGroup,
      long firstHash,
      long lastHash,
      long wakesFrom,
      long writtenMillis) {
    this(
        object,
        firstKeyGroup,
        lastKeyGroup,
        firstHash,
        lastHash,
        wakesFrom,
        writtenMillis,
        false,
        false,
        null);
  }

  /** A run of which nothing more is known. */
  public Run(StoredObject object, int firstKeyGroup, int lastKeyGroup) {
    this(object, firstKeyGroup, lastKeyGroup, 0, -1, Long.MIN_VALUE, 0);
  }

  /** This run, in a copy of its object. */
  public Run in(StoredObject copy) {
    return new Run(
        copy,
        firstKeyGroup,
        lastKeyGroup,
        firstHash,
        lastHash,
        wakesFrom,
        writtenMillis,
        alarms,
        held,
        only);
  }

  public boolean isReadBy(Reader reader) {
    return only == null || only == reader;
  }

  /** This run, for one kind of reader, or with null for both. */
  public Run readBy(@Nullable Reader reader) {
    return only == reader
        ? this
        : new Run(
            object,
            firstKeyGroup,
            lastKeyGroup,
            firstHash,
            lastHash,
            wakesFrom,
            writtenMillis,
            alarms,
            held,
            reader);
  }

  /** The runs that one kind of reader uses, as if there were no others. */
  public static List<Run> seenBy(List<Run> runs, Reader reader) {
    return runs.stream().filter(it -> it.isReadBy(reader)).map(it -> it.readBy(null)).toList();
  }

  public Run ofClockTimers() {
    return new Run(
        object,
        firstKeyGroup,
        lastKeyGroup,
        firstHash,
        lastHash,
        wakesFrom,
        writtenMillis,
        true,
        false,
        only);
  }

  public Run ofHeldRecords() {
    return new Run(
        object,
        firstKeyGroup,
        lastKeyGroup,
        firstHash,
        lastHash,
        wakesFrom,
        writtenMillis,
        false,
        true,
        only);
  }

  /** The part of this run that lies in the given key groups, which must overlap its own. */
  public Run within(int first, int last) {
    return new Run(
        object,
        Math.max(first, firstKeyGroup),
        Math.min(last, lastKeyGroup),
        firstHash,
        lastHash,
        wakesFrom,
        writtenMillis,
        alarms,
        held,
        only);
  }

  /** This run, given that no key wakes before {@code time}. */
  public Run wakingFrom(long time) {
    return new Run(
        object,
        firstKeyGroup,
        lastKeyGroup,
        firstHash,
        lastHash,
        Math.max(time, wakesFrom),
        writtenMillis,
        alarms,
        held,
        only);
  }
}
