package dev.reprise.data.json;

import org.jspecify.annotations.Nullable;

/**
 * A record of input can't be decoded. The message names the field; the source adds file and line.
 */
public final class BadLine extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int MAX_PATH_CHARS = 200;

  private final String path;
  private final String problem;
  private @Nullable String missingSchema;
  private boolean lacksCells;

  public BadLine(String message) {
    this("", message);
  }

  public BadLine(String message, Throwable cause) {
    this(message);
    initCause(cause);
  }

  private BadLine(String path, String problem) {
    super(path.isEmpty() ? problem : "field " + path + ": " + problem);
    this.path = path;
    this.problem = problem;
  }

  /** The record may be good: the fault is in it only if the registry is right to lack its id. */
  public static BadLine missingSchema(String id, String message) {
    var bad = new BadLine(message);
    bad.missingSchema = id;
    return bad;
  }

  /** The id that the registry lacks, if that is the problem. */
  public @Nullable String missingSchema() {
    return missingSchema;
  }

  /** For a row of CSV that has too few cells. */
  public static BadLine lackingCells(String message) {
    var bad = new BadLine(message);
    bad.lacksCells = true;
    return bad;
  }

  public boolean lacksCells() {
    return lacksCells;
  }

  public static BadLine missing() {
    return new BadLine("it is missing; if it may be, declare it @Nullable or Optional");
  }

  /** The same problem, seen from the object that has this field. */
  public BadLine inField(String name) {
    if (path.length() > MAX_PATH_CHARS) {
      return path.startsWith("...") ? this : new BadLine("..." + path, problem);
    }
    return new BadLine(
        path.isEmpty() || path.startsWith("[") ? name + path : name + "." + path, problem);
  }

  /** The same problem, seen from the array that has this element. */
  BadLine inElement(int index) {
    return inField("[" + index + "]");
  }
}
