package dev.reprise.engine.state;

import dev.reprise.engine.state.run.StoredCell;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All that one key holds. Cells are equal if their bytes are.
 *
 * @param wake its wake time, or {@link KeyedState#NO_WAKE}
 */
@SuppressWarnings("ArrayRecordComponent")
public record Cell(byte[] key, byte @Nullable [] value, long wake) {
  static Cell of(StoredCell stored) {
    byte[] bytes = stored.bytes();
    return new Cell(
        Arrays.copyOf(bytes, stored.keyLength()),
        stored.valueLength() < 0
            ? null
            : Arrays.copyOfRange(bytes, stored.keyLength(), bytes.length),
        stored.wake());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Cell cell
        && Arrays.equals(key, cell.key)
        && Arrays.equals(value, cell.value)
        && wake == cell.wake;
  }

  @Override
  public int hashCode() {
    return Objects.hash(Arrays.hashCode(key), Arrays.hashCode(value), wake);
  }

  @Override
  public String toString() {
    var hex = HexFormat.of();
    return hex.formatHex(key)
        + (value == null ? " has no value" : " = " + hex.formatHex(value))
        + (wake == KeyedState.NO_WAKE ? "" : ", wakes at " + wake);
  }
}
