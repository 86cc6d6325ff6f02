package dev.reprise.store.manifest;

import java.util.Locale;

/** The names of a pipeline's objects. A data object's name holds its attempt and its epoch. */
public final class Layout {
  public enum Kind {
    STATE,
    OUTPUT,
    LOG,
    CRASH
  }

  private Layout() {}

  public static String pipeline(String name) {
    return "pipelines/" + name + "/";
  }

  public static String code(String pipeline, String sha256) {
    return pipeline(pipeline) + "code/" + sha256 + ".jar";
  }

  public static String data(String pipeline) {
    return pipeline(pipeline) + "data/";
  }

  /** {@code unique} must differ between any two objects of one attempt, epoch and kind. */
  public static String data(String pipeline, long attempt, long epoch, Kind kind, String unique) {
    return String.format(
        Locale.ROOT, "%s%010d/%010d/%s-%s", data(pipeline), attempt, epoch, kind, unique);
  }
}
