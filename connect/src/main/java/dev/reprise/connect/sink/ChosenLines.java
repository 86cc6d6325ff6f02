package dev.reprise.connect.sink;

import java.util.Base64;
import java.util.BitSet;

/**
 * Those of a staged part's lines that a sink gets at one point of the epoch.
 *
 * @param round 0 in the part's own place, or else higher the later they follow all such parts
 * @param lines a bit for each of the part's lines, in Base64
 */
public record ChosenLines(int round, String lines) {
  static ChosenLines of(int round, BitSet lines) {
    return new ChosenLines(round, Base64.getEncoder().encodeToString(lines.toByteArray()));
  }

  public BitSet toBits() {
    return BitSet.valueOf(Base64.getDecoder().decode(lines));
  }
}
