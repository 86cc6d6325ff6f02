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
  FLOAT,

  /** No word. It stands for the index of a union's first case, which every row has. */
  FIRST_CASE,

  SECOND_CASE;

  int bytes() {
    return switch (this) {
      case NUMBER, FIXED, FLOAT -> Long.BYTES;
      case PIECE -> 2 * Long.BYTES;
      case FIRST_CASE, SECOND_CASE -> 0;
    };
  }
}
