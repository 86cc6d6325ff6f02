package dev.reprise.data.batch;

/** How a part of a row becomes canonical bytes. Packed batches hold the ordinal. */
enum Column {
  /** One word, as a zigzag varint. */
  NUMBER,

  /** One word, as its eight bytes. */
  FIXED,

  /** Two words, which hold canonical bytes or say where they are. See {@link InlineBytes}. */
  PIECE,

  /** One word, as its low four bytes. */
  FLOAT;

  int bytes() {
    return this == PIECE ? 2 * Long.BYTES : Long.BYTES;
  }
}
