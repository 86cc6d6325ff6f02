package dev.reprise.data.batch;

import dev.reprise.data.codec.Codec;
import dev.reprise.data.codec.Codecs;
import dev.reprise.types.OwnForm;
import dev.reprise.types.StandIn;

/** Puts values in {@link Rows}, and takes them out. Row codecs are thread-safe. */
public interface RowCodec<T> {
  /** Gives each component of a record a column, with generated code, and any other value one. */
  static <T> RowCodec<T> of(Class<T> type, Class<?> keyType) {
    StandIn standIn = StandIn.of(type);
    if (standIn != null) {
      Class<?> key = StandIn.of(keyType) == null ? keyType : Void.class;
      RowCodec<T> converting = new StandInRows<>(standIn, of(standIn.type(), key));
      OwnForm form = standIn.ownForm();
      if (form == null) {
        return converting;
      }
      RowCodec<?> own = SplitRows.of(type, standIn.type(), key, form);
      return own == null ? whole(Codecs.of(type)) : new StraightRows<>(own, converting);
    }
    if (NumberRows.TYPES.contains(type)) {
      return new NumberRows<>(type, Codecs.of(type), "A " + type.getSimpleName());
    }
    RowCodec<T> split = SplitRows.of(type, keyType);
    return split != null ? split : whole(Codecs.of(type));
  }

  /** Keeps each value in one piece, and reads rows of any layout. */
  static <T> RowCodec<T> whole(Codec<T> codec) {
    return new WholeRows<>(codec);
  }

  RowLayout layout();

  /** Fills in the row that has begun. A component that is this very key is not written again. */
  void write(T value, Object key, RowWriter to);

  /** Reads the row at the cursor, whose value is one piece or else has this codec's layout. */
  T read(Rows from);
}
