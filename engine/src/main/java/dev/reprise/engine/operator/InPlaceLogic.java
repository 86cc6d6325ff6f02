package dev.reprise.engine.operator;

import dev.reprise.data.batch.Rows;
import dev.reprise.state.memory.OpenValue;

/**
 * Logic whose usual record changes a few bytes of its key's value, and emits nothing. Whether a
 * value can be opened in place depends on the memory that it is in, so both ways must leave the
 * same bytes, and call the pipeline's functions the same number of times.
 */
public interface InPlaceLogic extends KeyedLogic {
  /** What came of trying a record in place. */
  enum Outcome {
    /** Nothing has been called or changed, so the record needs {@link #onRecord}. */
    DECLINED,
    DONE,
    /** The value is as it was, since the change takes other widths. It needs {@link #resize}. */
    RESIZES
  }

  /** Whether any record could be handled in place. */
  boolean worksInPlace();

  /** Changes nothing if the pipeline's code throws. */
  Outcome tryInPlace(Rows row, OpenValue value);

  /** Makes the change that the last try worked out, now that the key is open in the slot. */
  void resize();
}
