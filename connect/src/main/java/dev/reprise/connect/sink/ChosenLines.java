package dev.reprise.connect.sink;

import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * Those of a staged part's lines that a sink gets at one point of the epoch.
 *
 * @param round 0 in the part's own place, or else higher the later they follow all such parts
 * @param lines a bit for each of the part's lines, in Base64
 * @param ranks for each chosen line, its place among all parts' lines of the round. It is null if
 *     they come part by part
 */
public record ChosenLines(int round, String lines, @Nullable List<Integer> ranks) {
  static ChosenLines of(int round, BitSet lines) {
    return new ChosenLines(round, Base64.getEncoder().encodeToString(lines.toByteArray()), null);
  }

  /** {@code ranks} are by line. */
  static ChosenLines ranked(int round, SortedMap<Integer, Integer> ranks) {
    var lines = new BitSet();
    ranks.keySet().forEach(lines::set);
    return new ChosenLines(round, of(round, lines).lines, List.copyOf(ranks.values()));
  }

  public BitSet toBits() {
    return BitSet.valueOf(Base64.getDecoder().decode(lines));
  }
}
