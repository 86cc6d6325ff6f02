package dev.reprise.store.manifest;

/**
 * How far a followed file that is no partition now was once read.
 *
 * @param offset with {@code note}, the reader's cursor
 * @param goneMillis when it was found to be gone, or 0
 */
public record FileRead(String name, long offset, String note, long lines, long goneMillis) {
  /**
   * Stands among a task's deleted files for all that it has forgotten. It has no name, and its note
   * is the latest time at which one of them was written.
   */
  public static FileRead forgotten(long modifiedMillis, long goneMillis) {
    return new FileRead("", 0, Long.toString(modifiedMillis), 0, goneMillis);
  }

  /** Says, among the files to read again, that this one may have been mended since it was seen. */
  public static FileRead mendable(String name) {
    return new FileRead(name, 0, "", -1, 0);
  }

  /** Stands among a task's deleted files for one that waits unread, as it could be one of them. */
  public static FileRead waiting(String name, String note) {
    return new FileRead(name, 0, note, 0, 0);
  }

  /** Ask it only of one that is among a task's deleted files, all others of which have gone. */
  public boolean waits() {
    return offset == 0 && goneMillis == 0 && !standsForForgotten();
  }

  public boolean saysMendable() {
    return lines < 0;
  }

  public boolean standsForForgotten() {
    return name.isEmpty();
  }
}
