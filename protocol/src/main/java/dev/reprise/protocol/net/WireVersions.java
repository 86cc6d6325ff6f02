package dev.reprise.protocol.net;

import java.util.OptionalInt;

/** The versions of the traffic between nodes that a process speaks. */
record WireVersions(int oldest, int newest) {
  static final WireVersions OF_THIS_RELEASE = new WireVersions(5, PacketFormat.VERSION);

  /** From the four bytes that {@link Handshake} draws. */
  static WireVersions unpack(int packed) {
    int newest = packed & 0xFFFF;
    return new WireVersions(newest - (packed >>> 16), newest);
  }

  int packed() {
    return (newest - oldest) << 16 | newest;
  }

  /** The highest version that both speak. */
  OptionalInt sharedWith(WireVersions other) {
    int highest = Math.min(newest, other.newest);
    return highest >= Math.max(oldest, other.oldest)
        ? OptionalInt.of(highest)
        : OptionalInt.empty();
  }

  @Override
  public String toString() {
    return oldest == newest ? Integer.toString(newest) : oldest + " to " + newest;
  }
}
