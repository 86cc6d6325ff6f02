package dev.reprise.state.memory;

import dev.reprise.state.offheap.Native;

/** A page of entries, laid end to end, or a larger block that holds one. */
final class Page {
  enum Phase {
    /** Its entries changed since the last freeze, and are updated in place. */
    DIRTY,
    /** Another thread is writing its entries to a run. */
    FROZEN,
    /** The runs hold its entries, so it can be dropped. */
    CLEAN,
    RELEASED
  }

  final int number;
  final long address;
  final int size;
  Phase phase;
  int used;
  int entries;
  int deadBytes;
  int emptyBytes;

  Page(int number, long address, int size, Phase phase) {
    this.number = number;
    this.address = address;
    this.size = size;
    this.phase = phase;
  }

  /**
   * Brings a page of small entries into the processor's cache. Each entry says where the next is,
   * so a walk over them would wait for its lines one by one.
   */
  long touch() {
    long sum = 0;
    for (int line = 0; line < (entries > used / 256 ? used : 0); line += 64) {
      sum += Native.getLong(address + line);
    }
    return sum;
  }

  /** An entry's reference: 19 bits of page number, which is never 0, and 13 of offset in words. */
  int reference(int offset) {
    return number << 13 | offset >>> 3;
  }

  static int number(int reference) {
    return reference >>> 13;
  }

  static int offset(int reference) {
    return (reference & 0x1FFF) << 3;
  }
}
