package dev.reprise.data.batch;

import dev.reprise.data.bytes.ByteWriter;

/** Evenly spaced words of an array, such as one column of some rows. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Stripe(byte[] array, long first, long stride, int count) {
  static Stripe of(Rows rows, int column) {
    return new Stripe(rows.words, rows.layout.offsets[column], rows.stride, rows.count);
  }

  static Stripe of(ByteWriter words) {
    return new Stripe(words.array(), 0, Long.BYTES, words.size() / Long.BYTES);
  }

  /** Where the word after the last would be. */
  long end() {
    return first + stride * count;
  }
}
