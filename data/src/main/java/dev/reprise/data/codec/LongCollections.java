package dev.reprise.data.codec;

import static java.util.Objects.requireNonNull;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Utf8;
import dev.reprise.types.EditedItems;
import dev.reprise.types.OwnForm;
import dev.reprise.types.RulesInForce;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one field's lists, sets or maps as {@link EditedItems} if they are long, and writes those
 * back by copying the bytes that nothing has touched. Generated code calls it before its own loop.
 */
final class LongCollections {
  /** Fewer items are decoded as quickly as they are searched. */
  private static final int LEAST_ITEMS = 32;

  /** A string has no surrogate if its bytes are all lower. */
  private static final int FIRST_OF_SURROGATES = 0xED;

  private final Type type;
  private final Shape shape;
  private final String where;
  private final OwnForm form;
  private final OwnForm held;
  private final Function<EditedItems.Stored, Object> wrap;
  private final boolean keyed;
  private final boolean hasValues;
  private @Nullable Parts parts; // Racy, but its fields are final.

  private record Parts(Coder key, Coder value, ShapeSkip skipKey, ShapeSkip skipValue) {}

  private LongCollections(Type type, Shape shape, String where, OwnForm.Holder form) {
    this.type = type;
    this.shape = shape;
    this.where = where;
    this.form = form;
    this.held = form.held();
    this.wrap = requireNonNull(form.encoded());
    this.keyed = shape.kind() != Kind.LIST;
    this.hasValues = shape.kind() != Kind.SET;
  }

  /** Null if the collections must always be decoded. */
  static @Nullable LongCollections of(Type type, Shape shape, String where, OwnForm.Holder form) {
    return form.encoded() != null && isInert(shape.element(), form.held())
        ? new LongCollections(type, shape, where, form)
        : null;
  }

  /**
   * Whether decoding a value runs none of the pipeline's code, and encoding that gives the same
   * bytes, so that nobody can tell whether either was done.
   */
  private static boolean isInert(Shape shape, OwnForm form) {
    return switch (shape.kind()) {
      case NULLABLE -> isInert(shape.element(), form);
      case RECORD ->
          form instanceof OwnForm.Fields it
              && !it.type().isRecord()
              && IntStream.range(0, shape.memberCount())
                  .allMatch(i -> isInert(shape.member(i).shape(), it.forms().get(i)));
      case LIST, SET, MAP ->
          form instanceof OwnForm.Holder it
              ? isInert(shape.element(), it.held())
              : shape.kind() == Kind.LIST && isInert(shape.element(), OwnForm.SAME);
      case SEALED -> false;
      default -> true;
    };
  }

  /** They are made at the first long collection, which most fields never have. */
  private Parts parts() {
    Parts made = parts;
    if (made == null) {
      Type element = Coders.argument(type, shape.kind() == Kind.MAP ? 1 : 0);
      Coder value = Coders.generated(element, shape.element(), where, held);
      Coder key = keyed ? Coders.of(Coders.argument(type, 0), shape.key(), where) : value;
      made = new Parts(key, value, new ShapeSkip(shape.key()), new ShapeSkip(shape.element()));
      parts = made;
    }
    return made;
  }

  /** Returns null, and leaves the cursor alone, if the collection is to be decoded. */
  @Nullable Object read(ByteReader in) {
    int start = in.position();
    long zigzag = in.readVarint();
    Object made = zigzag < 2 * LEAST_ITEMS ? null : readLong(zigzag, in);
    if (made == null) {
      in.position(start);
    }
    return made;
  }

  private @Nullable Object readLong(long zigzag, ByteReader in) {
    if (zigzag % 2 != 0 || zigzag / 2 > in.remaining() || !RulesInForce.allowEncoded()) {
      return null;
    }
    int count = (int) (zigzag / 2);
    ItemBytes items = ItemBytes.recall(this, count, in);
    if (items != null) {
      in.skip(items.length());
    } else {
      items = scan(count, in);
    }
    return items != null && in.readVarint() == 0 ? wrap.apply(items) : null;
  }

  /** Returns null unless the keys are seen to rise. */
  private @Nullable ItemBytes scan(int count, ByteReader in) {
    Parts all = parts();
    boolean strings = keyed && shape.key().kind() == Kind.STRING;
    byte[] array = in.array();
    int from = in.position();
    var starts = new int[count + 1];
    long lastNumber = 0;
    int lastText = 0;
    for (int i = 0; i < count; i++) {
      if (strings) {
        int length = (int) in.readZigzag();
        int text = in.skip(length);
        int lastEnd = lastText + (int) lastNumber;
        if (mayHaveSurrogate(array, text, text + length)
            || (i > 0
                && Arrays.compareUnsigned(array, lastText, lastEnd, array, text, text + length)
                    >= 0)) {
          return null;
        }
        lastText = text;
        lastNumber = length;
      } else if (keyed) {
        long number = in.readZigzag();
        if (i > 0 && number <= lastNumber) {
          return null;
        }
        lastNumber = number;
        in.position(from + starts[i]);
        all.skipKey.skip(in);
      }
      if (hasValues) {
        all.skipValue.skip(in);
      }
      starts[i + 1] = in.position() - from;
    }
    return new ItemBytes(this, array, from, starts);
  }

  private static void addToAll(int shift, int[] numbers, int from, int to) {
    for (int i = from; i < to; i++) {
      numbers[i] += shift;
    }
  }

  private static boolean mayHaveSurrogate(byte[] array, int from, int to) {
    if (Utf8.isAscii(array, from, to)) {
      return false;
    }
    for (int i = from; i < to; i++) {
      if ((array[i] & 0xFF) >= FIRST_OF_SURROGATES) {
        return true;
      }
    }
    return false;
  }

  Object readKey(ByteReader item) {
    return requireNonNull(parts().key.read(item, 1));
  }

  @Nullable Object readValue(ByteReader item) {
    if (!hasValues) {
      return null;
    }
    if (keyed) {
      parts().skipKey.skip(item);
    }
    return parts().value.read(item, 1);
  }

  /** Whether two read and write the same field. */
  @SuppressWarnings("ReferenceEquality")
  boolean isLike(LongCollections other) {
    return form == other.form;
  }

  /** Returns false, and writes nothing, unless the collection is still as this field encodes it. */
  boolean write(Object collection, ByteWriter out) {
    EditedItems edited = EditedItems.of(collection);
    if (edited == null || !(edited.stored() instanceof ItemBytes old && isLike(old.coder))) {
      return false;
    }
    if (edited.size() > 0) {
      out.writeZigzag(edited.size());
      var splice = new Splice(old, new int[edited.size() + 1], out);
      edited.visit(splice);
      if (edited.size() >= LEAST_ITEMS && splice.isScannable) {
        new ItemBytes(old.coder, out.array(), splice.origin, splice.starts).remember();
      }
    }
    out.writeByte(0);
    return true;
  }

  private final class Splice implements EditedItems.Visitor {
    private final ItemBytes old;
    private final int[] starts;
    private final ByteWriter out;
    private final int origin;
    private int count;

    /** Whether {@link #scan} would take the result, as it must if that is to be recalled. */
    private boolean isScannable = true;

    Splice(ItemBytes old, int[] starts, ByteWriter out) {
      this.old = old;
      this.starts = starts;
      this.out = out;
      this.origin = out.size();
    }

    @Override
    public void untouched(int from, int to) {
      int shift = out.size() - origin - old.starts[from];
      out.write(old.bytes, old.starts[from], old.starts[to] - old.starts[from]);
      int first = count + 1;
      count += to - from;
      System.arraycopy(old.starts, from + 1, starts, first, to - from);
      if (shift != 0) {
        addToAll(shift, starts, first, count + 1);
      }
    }

    @Override
    public void touched(@Nullable Object key, @Nullable Object value) {
      if (keyed && shape.key().kind() == Kind.STRING) {
        int start = out.size();
        OwnParts.writeKey((String) Coder.present(key, where), out);
        isScannable &= !mayHaveSurrogate(out.array(), start, out.size());
      } else if (keyed) {
        parts().key.write(key, out, 1);
        isScannable &= shape.key().kind() != Kind.INSTANT; // A scan compares only seconds.
      }
      if (hasValues) {
        old.coder.parts().value.write(value, out, 1);
      }
      starts[++count] = out.size() - origin;
    }
  }
}
