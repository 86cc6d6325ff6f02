package dev.reprise.bench.peer.flink;

import dev.reprise.bench.peer.Model.Estimate;
import dev.reprise.bench.peer.Model.Lane;
import dev.reprise.bench.peer.Model.LaneWindow;
import dev.reprise.bench.peer.Model.Pace;
import dev.reprise.bench.peer.Model.Progress;
import dev.reprise.bench.peer.Model.Reader;
import dev.reprise.bench.peer.Model.Scan;
import dev.reprise.bench.peer.Model.Stalled;
import dev.reprise.bench.peer.Model.Track;
import dev.reprise.bench.peer.Model.Writer;
import dev.reprise.bench.peer.Text;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.flink.api.common.serialization.SerializerConfig;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.TypeSerializerSchemaCompatibility;
import org.apache.flink.api.common.typeutils.TypeSerializerSnapshot;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;
import org.apache.flink.util.function.SerializableFunction;

/** Hand-written serializers for every type in the job: no Kryo, and no reflection. */
final class Codec<T> extends TypeSerializer<T> {
  private static final Map<String, Codec<?>> BY_NAME = new HashMap<>();

  static final Codec<Text> TEXT = new Codec<>(Text.class, Text::read, Text::write, null);
  static final Codec<Scan> SCAN = new Codec<>(Scan.class, Scan::read, Scan::write, null);
  static final Codec<Progress> PROGRESS =
      new Codec<>(Progress.class, Progress::read, Progress::write, null);
  static final Codec<Lane> LANE = new Codec<>(Lane.class, Lane::read, Lane::write, null);
  static final Codec<LaneWindow> LANE_WINDOW =
      new Codec<>(LaneWindow.class, LaneWindow::read, LaneWindow::write, null);
  static final Codec<Track> TRACK =
      new Codec<>(Track.class, Track::read, Track::write, Track::copy);
  static final Codec<Pace> PACE = new Codec<>(Pace.class, Pace::read, Pace::write, Pace::copy);
  // These two only ever pass to a chained sink, so they are never serialized.
  static final Codec<Estimate> ESTIMATE = new Codec<>(Estimate.class, null, null, null);
  static final Codec<Stalled> STALLED = new Codec<>(Stalled.class, null, null, null);

  private final Class<T> type;
  private final Reader<T> reader;
  private final Writer<T> writer;

  /** Null for an immutable type. */
  private final SerializableFunction<T, T> copier;

  Codec(Class<T> type, Reader<T> reader, Writer<T> writer, SerializableFunction<T, T> copier) {
    this.type = type;
    this.reader = reader;
    this.writer = writer;
    this.copier = copier;
    BY_NAME.put(type.getName(), this);
  }

  TypeInformation<T> info() {
    return new Info<>(this);
  }

  @Override
  public boolean isImmutableType() {
    return copier == null;
  }

  @Override
  public TypeSerializer<T> duplicate() {
    return this;
  }

  @Override
  public T createInstance() {
    return null;
  }

  @Override
  public T copy(T from) {
    return copier == null ? from : copier.apply(from);
  }

  @Override
  public T copy(T from, T reuse) {
    return copy(from);
  }

  @Override
  public int getLength() {
    return -1;
  }

  @Override
  public void serialize(T value, DataOutputView out) throws IOException {
    writer.write(value, out);
  }

  @Override
  public T deserialize(DataInputView in) throws IOException {
    return reader.read(in);
  }

  @Override
  public T deserialize(T reuse, DataInputView in) throws IOException {
    return reader.read(in);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Codec<?> codec && codec.type == type;
  }

  @Override
  public int hashCode() {
    return type.hashCode();
  }

  @Override
  public TypeSerializerSnapshot<T> snapshotConfiguration() {
    return new Snapshot<>(type.getName());
  }

  @Override
  public void copy(DataInputView in, DataOutputView out) throws IOException {
    serialize(deserialize(in), out);
  }

  private static final class Info<T> extends TypeInformation<T> {
    private final Codec<T> codec;

    Info(Codec<T> codec) {
      this.codec = codec;
    }

    @Override
    public boolean isBasicType() {
      return false;
    }

    @Override
    public boolean isTupleType() {
      return false;
    }

    @Override
    public int getArity() {
      return 1;
    }

    @Override
    public int getTotalFields() {
      return 1;
    }

    @Override
    public Class<T> getTypeClass() {
      return codec.type;
    }

    @Override
    public boolean isKeyType() {
      return true;
    }

    @Override
    public TypeSerializer<T> createSerializer(SerializerConfig config) {
      return codec;
    }

    @Override
    public String toString() {
      return codec.type.getSimpleName();
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Info<?> i && i.codec.equals(codec);
    }

    @Override
    public int hashCode() {
      return codec.hashCode();
    }

    @Override
    public boolean canEqual(Object other) {
      return other instanceof Info;
    }
  }

  public static final class Snapshot<T> implements TypeSerializerSnapshot<T> {
    private String name;

    public Snapshot() {}

    Snapshot(String name) {
      this.name = name;
    }

    @Override
    public int getCurrentVersion() {
      return 1;
    }

    @Override
    public void writeSnapshot(DataOutputView out) throws IOException {
      out.writeUTF(name);
    }

    @Override
    public void readSnapshot(int version, DataInputView in, ClassLoader loader) throws IOException {
      name = in.readUTF();
    }

    @Override
    @SuppressWarnings("unchecked")
    public TypeSerializer<T> restoreSerializer() {
      return (TypeSerializer<T>) BY_NAME.get(name);
    }

    @Override
    public TypeSerializerSchemaCompatibility<T> resolveSchemaCompatibility(
        TypeSerializerSnapshot<T> old) {
      return old instanceof Snapshot<T> snapshot && snapshot.name.equals(name)
          ? TypeSerializerSchemaCompatibility.compatibleAsIs()
          : TypeSerializerSchemaCompatibility.incompatible();
    }
  }
}
