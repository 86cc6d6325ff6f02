package dev.reprise.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.codec.AvroCopier;
import dev.reprise.data.codec.AvroSkip;
import dev.reprise.data.codec.Codec;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.codec.Shape;
import dev.reprise.data.json.BadLine;
import dev.reprise.data.json.FieldDefaults;
import dev.reprise.data.record.Rule;
import dev.reprise.formats.decoding.Decoder;
import dev.reprise.formats.decoding.SchemaId;
import dev.reprise.formats.skeleton.Constructors;
import dev.reprise.types.AvroClasses;
import dev.reprise.types.StandIn;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Reads an Avro value. Its context is its file's schema, or nothing if it has the type's own; or,
 * with a registry, a line for each schema in use: its id, a space, and its JSON.
 */
final class AvroDecoder<T> implements Decoder<T> {
  /** In a context, this and the reason take the place of a schema that can't be parsed. */
  static final String NOT_VALID = "!";

  /** Stands for the one schema of an input that has no registry. */
  private static final SchemaId NO_ID = new SchemaId(0, null);

  private final Codec<T> codec;
  private final @Nullable StandIn standIn;

  /** Reads the type or its stand-in. Null if a constructor could tell that it had run in vain. */
  private final @Nullable Codec<?> direct;

  private final Schema own;
  private final Shape shape;
  private final FieldDefaults initial;
  private final AvroDefaults defaults;
  private final boolean registry;
  private final int rules;
  private final ByteReader in = new ByteReader();
  private final ByteWriter encoded = new ByteWriter();
  private final Map<String, ForeignAvro.Reading> bySchema = new HashMap<>();
  private final Map<SchemaId, ForeignAvro.Reading> byId = new HashMap<>();
  private final Function<SchemaId, ForeignAvro.Reading> newReading = this::reading;
  private Bytes context = Bytes.EMPTY;

  AvroDecoder(Class<T> type, boolean registry, int rules) {
    this.rules = rules;
    this.codec = Codecs.of(type);
    String generatedFrom = AvroClasses.schemaOf(type);
    this.own = generatedFrom == null ? codec.schema() : lenientParser().parse(generatedFrom);
    this.shape = Shape.of(codec.schema());
    this.defaults = new AvroDefaults(type, shape, rules);
    this.standIn = StandIn.of(type);
    Class<?> stored = StandIn.typeFor(type);
    this.direct = Constructors.areRepeatable(stored, shape) ? Codecs.of(stored) : null;
    this.registry = registry;
    this.initial = FieldDefaults.of(type, rules);
  }

  /** As Avro's own file reader does, it takes any name, and defaults that don't fit. */
  static Schema.Parser lenientParser() {
    return new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
  }

  /** The id that a registry's message starts with. */
  static SchemaId schemaId(Bytes bytes, int rules, String sort) {
    SchemaId id = SchemaId.of(bytes);
    if (id == null || (id.guid() != null && !Rule.SCHEMA_IDS.isIn(rules))) {
      throw new BadLine(
          "it does not start with a zero and a schema's id, as a registry's " + sort + " does");
    }
    return id;
  }

  @Override
  public boolean takesIdFromHeader() {
    return registry && Rule.SCHEMA_IDS.isIn(rules);
  }

  @Override
  public void context(Bytes next) {
    if (!next.equals(context)) {
      context = Bytes.of(next.toArray());
      byId.clear();
    }
  }

  @Override
  public T decode(Bytes bytes) {
    SchemaId id = registry ? schemaId(bytes, rules, "Avro") : NO_ID;
    ForeignAvro.Reading reading = byId.computeIfAbsent(id, newReading);
    in.reset(bytes.array(), bytes.from() + (registry ? id.length() : 0), bytes.to());
    T value = reading.verbatim() && direct != null ? readInPlace(direct) : null;
    return value != null ? value : readRewritten(reading.copier());
  }

  /** Returns null and leaves the cursor if the bytes are wrong, so that the copier says why. */
  @SuppressWarnings("unchecked")
  private @Nullable T readInPlace(Codec<?> stored) {
    int start = in.position();
    Object value;
    try {
      value = stored.read(in);
    } catch (RuntimeException _) {
      value = null;
    }
    if (value == null || in.remaining() > 0) {
      in.position(start);
      return null;
    }
    try {
      return (T) (standIn == null ? value : standIn.from(value));
    } catch (RuntimeException e) {
      throw Canonical.refusal(e);
    }
  }

  private T readRewritten(AvroCopier step) {
    encoded.clear();
    try {
      step.copy(in, encoded, 0);
    } catch (Malformed e) {
      throw new BadLine("it is not Avro of its schema: " + e.getMessage(), e);
    }
    if (in.remaining() > 0) {
      throw new BadLine("it is not Avro of its schema: " + in.remaining() + " bytes are left over");
    }
    return Canonical.read(codec, encoded);
  }

  private ForeignAvro.Reading reading(SchemaId id) {
    String text = new String(context.array(), UTF_8);
    String schema = registry ? schemaIn(text, id, "Avro") : text;
    if (schema.startsWith(NOT_VALID)) {
      throw new BadLine("its schema is not valid Avro: " + schema.substring(NOT_VALID.length()));
    }
    try {
      return bySchema.computeIfAbsent(schema, this::reading);
    } catch (AvroRuntimeException e) {
      throw new BadLine("its schema is not valid Avro: " + e.getMessage(), e);
    }
  }

  private ForeignAvro.Reading reading(String schema) {
    Schema.Parser parser = Rule.FOREIGN_FIELDS.isIn(rules) ? lenientParser() : new Schema.Parser();
    Schema written = schema.isEmpty() ? own : AvroSkip.checked(parser.parse(schema));
    boolean exact = Rule.DECODING.isIn(rules);
    ForeignAvro.Reading reading = ForeignAvro.of(written, shape, rules, defaults, initial);
    return exact && registry && isBare(written)
        ? new ForeignAvro.Reading(withLength(reading.copier()), false)
        : reading;
  }

  /** Whether a registry's message has a value of this schema as it is, with no length. */
  static boolean isBare(Schema schema) {
    return schema.getType() == Schema.Type.BYTES;
  }

  private static AvroCopier withLength(AvroCopier step) {
    return (in, out, depth) -> {
      var sized = new ByteWriter();
      int length = in.remaining();
      sized.writeZigzag(length);
      sized.write(in.array(), in.skip(length), length);
      step.copy(new ByteReader(sized.toArray()), out, depth);
    };
  }

  /** Finds what the registry said of an id. */
  static String schemaIn(String context, SchemaId id, String sort) {
    return context
        .lines()
        .filter(line -> line.startsWith(id + " "))
        .map(line -> line.substring(line.indexOf(' ') + 1))
        .findFirst()
        .orElseThrow(() -> missing(id, sort));
  }

  private static BadLine missing(SchemaId id, String sort) {
    return BadLine.missingSchema(
        id.toString(),
        "the registry has no %s schema with the id %s. It may lag, or be the wrong one, so such records go to deadLettersTo only after `reprise upgrade --set %s=%s`"
            .formatted(sort, id, SetAside.MISSING_SCHEMAS, id));
  }
}
