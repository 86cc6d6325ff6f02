package dev.reprise.connect.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.data.record.Keys;

/**
 * What a file keeps when it is renamed. Equal ids show that two names are one file. Different ids
 * show nothing: a file that was put back from a copy has another, and so has one that has grown on
 * a file system that keeps no time of birth.
 *
 * @param number the inode, which a new file may be given again; or a hash of an object's ETag
 * @param stamp a hash of the time of birth; or of an object's length
 */
record FileId(long number, int stamp) {
  static final FileId UNKNOWN = new FileId(0, 0);

  static FileId ofObject(String version, long length) {
    return new FileId(hash(version), Long.hashCode(length));
  }

  static long hash(String version) {
    byte[] bytes = version.getBytes(UTF_8);
    return Keys.hash(bytes, 0, bytes.length);
  }

  /** Stands for it in the ledger. */
  String key() {
    return number + " " + stamp;
  }

  static FileId ofKey(String key) {
    String[] parts = key.split(" ", 2);
    return new FileId(Long.parseLong(parts[0]), Integer.parseInt(parts[1]));
  }

  boolean isKnown() {
    return number != 0;
  }
}
