package dev.reprise.formats.skeleton;

import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.bytes.Unchecked;
import dev.reprise.formats.skeleton.Form.Item;
import java.util.Arrays;
import java.util.List;

/** Finds the first of some members that a line may have next, by a hash of a few bytes. */
@SuppressWarnings("ArrayRecordComponent")
record LeadTable(long mask, byte[] firsts) {
  private static final int SLOTS = 1 << 10;

  /** Those that close come last, and are where the search starts if no other fits. */
  static LeadTable of(List<Item> members) {
    List<String> leads = members.stream().filter(it -> !it.closes()).map(Item::lead).toList();
    long mask = LittleEndian.lowBytes(-1, leads.stream().mapToInt(String::length).min().orElse(0));
    byte[] firsts = new byte[SLOTS];
    Arrays.fill(firsts, (byte) Math.min(leads.size(), 0xFF));
    for (int i = leads.size() - 1; i >= 0; i--) {
      firsts[slot(new Template(leads.get(i)).fixed[0] & mask)] = (byte) Math.min(i, 0xFF);
    }
    return new LeadTable(mask, firsts);
  }

  int first(byte[] line, int at) {
    return Unchecked.getByte(firsts, slot(Unchecked.getLong(line, at) & mask)) & 0xFF;
  }

  private static int slot(long start) {
    return (int) ((start * 0x9E3779B97F4A7C15L) >>> 54);
  }
}
