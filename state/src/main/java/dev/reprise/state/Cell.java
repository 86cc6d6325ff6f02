package dev.reprise.state;

import dev.reprise.state.run.PartKeys;
import dev.reprise.state.run.StoredCell;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * All that one key holds. Cells are equal if their bytes are.
 *
 * @param wake its wake time, or {@link KeyedState#NO_WAKE}
 * @param parts the pieces of its large lists, maps and windows, in order of id
 */
@SuppressWarnings("ArrayRecordComponent")
public record Cell(byte[] key, byte @Nullable [] value, long wake, List<Part> parts) {
  /** A piece of a key's state that is read and written on its own. */
  public record Part(long id, byte[] bytes) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Part part && id == part.id && Arrays.equals(bytes, part.bytes);
    }

    @Override
    public int hashCode() {
      return Objects.hash(id, Arrays.hashCode(bytes));
    }
  }

  public Cell(byte[] key, byte @Nullable [] value, long wake, List<Part> parts) {
    this.key = key;
    this.value = value;
    this.wake = wake;
    this.parts =
        parts.isEmpty()
            ? List.of()
            : parts.stream().sorted(Comparator.comparingLong(Part::id)).toList();
  }

  public Cell(byte[] key, byte @Nullable [] value, long wake) {
    this(key, value, wake, List.of());
  }

  /** The cell of a key that holds nothing. */
  public static Cell empty(byte[] key) {
    return new Cell(key, null, KeyedState.NO_WAKE);
  }

  /** Joins stored cells to their parts, in {@link Runs#ORDER}. */
  static List<Cell> join(Collection<StoredCell> stored) {
    var owners = new TreeMap<byte[], StoredCell>(Arrays::compareUnsigned);
    var parts = new TreeMap<byte[], List<Part>>(Arrays::compareUnsigned);
    for (StoredCell cell : stored) {
      if (PartKeys.isPart(cell)) {
        byte[] key = PartKeys.owner(cell);
        owners.computeIfAbsent(key, _ -> StoredCell.of(0, key, null, KeyedState.NO_WAKE));
        var part = new Part(PartKeys.id(cell), Objects.requireNonNull(cell.value()));
        parts.computeIfAbsent(key, _ -> new ArrayList<>()).add(part);
      } else {
        owners.put(cell.key(), cell);
      }
    }
    var cells = new ArrayList<Cell>();
    owners.forEach((key, cell) ->
        cells.add(new Cell(key, cell.value(), cell.wake(), parts.getOrDefault(key, List.of()))));
    cells.sort(Runs.ORDER);
    return cells;
  }

  /** Picks one key's cell out of stored cells that may include its neighbours'. */
  static @Nullable Cell join(byte[] key, Collection<StoredCell> stored) {
    return join(stored).stream()
        .filter(cell -> Arrays.equals(cell.key, key))
        .findAny()
        .orElse(null);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Cell cell
        && Arrays.equals(key, cell.key)
        && Arrays.equals(value, cell.value)
        && wake == cell.wake
        && parts.equals(cell.parts);
  }

  @Override
  public int hashCode() {
    return Objects.hash(Arrays.hashCode(key), Arrays.hashCode(value), wake, parts);
  }

  @Override
  public String toString() {
    var hex = HexFormat.of();
    return hex.formatHex(key)
        + (value == null ? " has no value" : " = " + hex.formatHex(value))
        + (wake == KeyedState.NO_WAKE ? "" : ", wakes at " + wake)
        + (parts.isEmpty() ? "" : ", with " + parts.size() + " parts");
  }
}
