package dev.reprise.engine.state.run;

import dev.reprise.engine.state.KeyedState;

/** A cell copied out of a run: its key and then its value, whose length is -1 if it has none. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record StoredCell(long hash, byte[] bytes, int keyLength, int valueLength, long wake) {
  public boolean isEmpty() {
    return valueLength < 0 && wake == KeyedState.NO_WAKE;
  }
}
