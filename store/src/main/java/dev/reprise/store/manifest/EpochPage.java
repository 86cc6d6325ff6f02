package dev.reprise.store.manifest;

import static java.util.Objects.requireNonNull;

import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of an {@link EpochTable}. Once it is packed, it keeps its rows only while they are in
 * use.
 */
final class EpochPage {
  final EpochDigest digest;
  private @Nullable List<Epoch> neverPacked;
  private @Nullable PackedEpochs packed;
  private Reference<List<Epoch>> unpacked = new WeakReference<>(null);

  EpochPage(List<Epoch> rows) {
    digest = EpochDigest.of(rows);
    neverPacked = rows;
  }

  EpochPage(PackedEpochs packed) {
    digest = packed.digest();
    this.packed = packed;
  }

  synchronized List<Epoch> rows() {
    List<Epoch> rows = neverPacked != null ? neverPacked : unpacked.get();
    if (rows == null) {
      rows = requireNonNull(packed).unpack();
      unpacked = new WeakReference<>(rows);
    }
    return rows;
  }

  synchronized PackedEpochs pack() {
    if (packed == null) {
      packed = PackedEpochs.of(digest, rows());
      neverPacked = null;
    }
    return packed;
  }
}
