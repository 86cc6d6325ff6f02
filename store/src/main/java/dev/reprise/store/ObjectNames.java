package dev.reprise.store;

/** The rule for object names, which is the same in every store. */
public final class ObjectNames {
  private ObjectNames() {}

  /** Returns {@code name} if it is a path that stays inside its store. */
  public static String check(String name) {
    for (String part : name.split("/", -1)) {
      if (part.isEmpty() || part.equals(".") || part.equals("..") || part.indexOf(0) >= 0) {
        throw new IllegalArgumentException(
            "'" + name + "' can't name an object: no part may be empty, '.' or '..', or hold NUL");
      }
    }
    return name;
  }

  /** The prefix of the names in {@code folder}, which is empty for the whole store. */
  public static String inside(String folder) {
    if (folder.isEmpty()) {
      return "";
    }
    return check(folder.endsWith("/") ? folder.substring(0, folder.length() - 1) : folder) + "/";
  }

  /** The part of {@code prefix} up to and including its last slash. */
  public static String folderOf(String prefix) {
    return inside(prefix.substring(0, prefix.lastIndexOf('/') + 1));
  }
}
