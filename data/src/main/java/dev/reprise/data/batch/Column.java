package dev.reprise.data.batch;

/** How a row's word becomes canonical bytes. Packed batches hold the ordinal. */
enum Column {
  /** As a zigzag varint. */
  NUMBER,

  /** As its eight bytes. */
  FIXED,

  /**
   * It gives the offset, in its high half, and the length of those bytes among the rows' pieces.
   */
  PIECE,

  /** As its low four bytes. */
  FLOAT;

  static long piece(int offset, int length) {
    return (long) offset << 32 | length;
  }

  static int offset(long piece) {
    return (int) (piece >>> 32);
  }

  static int length(long piece) {
    return (int) piece;
  }
}
