package dev.reprise.data.json;

import dev.reprise.api.internal.PlainJson;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.codec.Coders;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Shape;
import dev.reprise.types.StandIn;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Derives JSON Lines readers and writers for any type that has a codec. */
public final class JsonLines {
  /** The field that names the case of a sealed type. */
  public static final String CASE_FIELD = "@type";

  /** How many fields a line may leave out. Each takes memory, though it takes no text. */
  public static final int MOST_ABSENT = 16_000_000;

  static final ClassValue<RecordReader.Parser> PARSERS =
      new ClassValue<>() {
        @Override
        protected RecordReader.Parser computeValue(Class<?> type) {
          Shape shape = Shape.of(Codecs.of(type).schema());
          if (shape.kind() == Kind.SEALED) {
            return SealedLines.parser(type, shape, viaAvro(type, shape));
          }
          return RecordReader.suits(shape)
              ? RecordReader.generate(type, shape)
              : viaAvro(type, shape)::read;
        }
      };

  static final ClassValue<RecordWriter.Printer> PRINTERS =
      new ClassValue<>() {
        @Override
        protected RecordWriter.Printer computeValue(Class<?> type) {
          Shape shape = Shape.of(Codecs.of(type).schema());
          if (shape.kind() == Kind.SEALED) {
            return SealedLines.printer(type, shape, viaAvro(type, shape));
          }
          return RecordWriter.suits(shape)
              ? RecordWriter.generate(type, shape, new byte[] {'{'})
              : viaAvro(type, shape)::write;
        }
      };

  private JsonLines() {}

  /** Returns a new reader, or refuses the type as {@link Codecs#of} does. */
  public static <T> LineReader<T> reader(Class<T> type) {
    return reader(type, JsonRule.ALL);
  }

  /** Reads by that version of the rules, so that old captures replay. */
  public static <T> LineReader<T> reader(Class<T> type, int rules) {
    return newReader(type, rules, false);
  }

  /** Reads what a {@link #writer} wrote, to which the limits of input don't apply. */
  public static <T> LineReader<T> readerOfOwnLines(Class<T> type, int rules) {
    return newReader(type, rules, true);
  }

  private static <T> LineReader<T> newReader(Class<T> type, int rules, boolean isOwn) {
    return converting(
        type,
        it ->
            new Reader<>(
                parser(it, FieldDefaults.of(it, rules)),
                rules,
                it.isAnnotationPresent(PlainJson.class),
                isOwn));
  }

  private static RecordReader.Parser parser(Class<?> type, FieldDefaults defaults) {
    if (defaults.isEmpty()) {
      return PARSERS.get(type);
    }
    Shape shape = Shape.of(Codecs.of(type).schema());
    return new ViaAvro(shape, viaAvro(type, shape).coder(), JsonToAvro.of(shape, defaults), 0)
        ::read;
  }

  /** Reads a type by way of a reader of its {@link StandIn}, if it has one. */
  @SuppressWarnings("unchecked")
  public static <T> LineReader<T> converting(
      Class<T> type, Function<Class<?>, LineReader<?>> readers) {
    StandIn standIn = StandIn.of(type);
    if (standIn == null) {
      return (LineReader<T>) readers.apply(type);
    }
    LineReader<?> reader = readers.apply(standIn.type());
    return in -> {
      Object value = reader.read(in);
      try {
        return value == null ? null : (T) standIn.from(value);
      } catch (RuntimeException e) {
        throw new BadLine("its class refused it: " + e, e);
      }
    };
  }

  /** Returns a new writer, or refuses the type as {@link Codecs#of} does. */
  public static <T> LineWriter<T> writer(Class<T> type) {
    StandIn standIn = StandIn.of(type);
    if (standIn != null) {
      @SuppressWarnings("unchecked")
      LineWriter<Object> writer = writer((Class<Object>) standIn.type());
      return (value, out) -> writer.write(standIn.toOutput(value), out);
    }
    RecordWriter.Printer printer = PRINTERS.get(type);
    var scratch = new ByteWriter();
    return (value, out) -> {
      int start = out.size();
      try {
        printer.print(value, out, scratch);
      } catch (RuntimeException e) {
        out.size(start);
        throw e;
      }
      out.writeByte('\n');
    };
  }

  /** What a writer puts before the value of a record's field. */
  public static byte[] prefix(Shape record, int field) {
    return RecordWriter.prefix(record, field, new byte[] {'{'});
  }

  private static ViaAvro viaAvro(Class<?> type, Shape shape) {
    return new ViaAvro(shape, Coders.of(type, shape, "A " + type.getSimpleName()), 0);
  }

  private static final class Reader<T> implements LineReader<T> {
    private final RecordReader.Parser parser;
    private final JsonInput json;
    private final ByteWriter scratch = new ByteWriter();

    /** Where the input's last line feed with padding after it was. Checked before each use. */
    private int lastFeed = -1;

    Reader(RecordReader.Parser parser, int rules, boolean plainOnly, boolean isOwn) {
      this.json = new JsonInput(rules);
      json.plainOnly = plainOnly;
      json.isOwn = isOwn;
      this.parser = parser;
    }

    @Override
    public @Nullable T read(ByteReader in) {
      byte[] array = in.array();
      int start = in.position();
      int bound = Math.min(in.limit(), array.length - JsonInput.PADDING);
      if (lastFeed < start || lastFeed >= bound || array[lastFeed] != '\n') {
        lastFeed = bound - 1;
        while (lastFeed >= start && array[lastFeed] != '\n') {
          lastFeed--;
        }
        if (lastFeed < start) {
          json.resetToCopy(array, start, skipLine(in));
          return parse();
        }
      }
      json.reset(array, start);
      try {
        T value = parse();
        in.position(json.position());
        return value;
      } catch (BadLine e) {
        skipLine(in);
        throw e;
      }
    }

    /** Moves past the line, and returns where its text ends. */
    private static int skipLine(ByteReader in) {
      int end = in.position();
      while (end < in.limit() && in.array()[end] != '\n') {
        end++;
      }
      in.position(Math.min(end + 1, in.limit()));
      return end;
    }

    @SuppressWarnings("unchecked")
    private @Nullable T parse() {
      if (json.peek() != '{') {
        json.skipByteOrderMark();
        if (json.take('\n')) {
          return null;
        }
      }
      Object value;
      try {
        value = parser.parse(json, scratch);
      } catch (BadLine e) {
        throw e;
      } catch (RuntimeException e) {
        throw new BadLine("a record's constructor refused it: " + e, e);
      }
      json.expect('\n', "the end of the line (each value needs its own, ended by a line feed)");
      return (T) value;
    }
  }
}
