package dev.reprise.runtime.source;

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

  boolean isKnown() {
    return number != 0;
  }
}
