package dev.reprise.flink;

import static dev.reprise.flink.HostingTest.hosting;
import static dev.reprise.flink.HostingTest.keyed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.esotericsoftware.kryo.DefaultSerializer;
import com.esotericsoftware.kryo.Kryo;
import com.esotericsoftware.kryo.KryoSerializable;
import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.serialization.SerializerConfigImpl;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;
import org.apache.flink.types.Value;
import org.junit.jupiter.api.Test;

/** A value comes back with all that it held and did, or else its event fails. */
@SuppressWarnings({"NullAway", "serial", "JdkObsolete"})
public class KeptWholeTest {
  private static final FlinkType<String> TEXT = FlinkType.of(String.class);

  /** Stores a value, and looks at it in the next call. */
  static final class Keep<T> extends RichMapFunction<String, String> {
    private final transient ValueStateDescriptor<T> descriptor;
    private final transient Supplier<T> make;
    private final transient Function<T, ?> look;
    private transient ValueState<T> kept;

    Keep(ValueStateDescriptor<T> descriptor, Supplier<T> make, Function<T, ?> look) {
      this.descriptor = descriptor;
      this.make = make;
      this.look = look;
    }

    @Override
    public void open(OpenContext context) {
      kept = getRuntimeContext().getState(descriptor);
    }

    @Override
    public String map(String record) throws IOException {
      T found = kept.value();
      kept.update(make.get());
      return found == null ? "none" : "" + look.apply(found);
    }
  }

  static String last(Function<FlinkStream<String>, FlinkStream<String>> wiring) {
    try (var test = hosting(wiring)) {
      return test.send("in", "a").run().send("in", "a").finish().lines("out").getLast();
    }
  }

  private static <T> String fromState(Class<T> type, Supplier<T> make, Function<T, ?> look) {
    return fromState(new ValueStateDescriptor<>("kept", type), make, look);
  }

  static <T> String fromState(
      ValueStateDescriptor<T> descriptor, Supplier<T> make, Function<T, ?> look) {
    return last(in -> keyed(in).map("op", TEXT, new Keep<>(descriptor, make, look)));
  }

  /** Holds a number where its fields don't show it. */
  public static class Hidden {
    transient int number;
  }

  public static final class ByKryo implements KryoSerializable {
    private Hidden inner = new Hidden();

    @Override
    public void write(Kryo kryo, Output out) {
      out.writeInt(inner.number);
    }

    @Override
    public void read(Kryo kryo, Input in) {
      inner = holding(new Hidden(), in.readInt());
    }
  }

  @DefaultSerializer(ForHidden.class)
  public static final class Annotated extends Hidden {}

  public static final class AsValue extends Hidden implements Value {
    @Override
    public void write(DataOutputView out) throws IOException {
      out.writeInt(number);
    }

    @Override
    public void read(DataInputView in) throws IOException {
      number = in.readInt();
    }
  }

  /** Serves both Kryo 2 and Kryo 5, whose methods have the same erasures. */
  public static final class ForHidden extends com.esotericsoftware.kryo.Serializer<Hidden> {
    @Override
    public void write(Kryo kryo, Output out, Hidden hidden) {
      out.writeInt(hidden.number);
    }

    @Override
    public Hidden read(Kryo kryo, Input in, Class<? extends Hidden> type) {
      return holding(kryo.newInstance(type), in.readInt());
    }
  }

  private static <H extends Hidden> H holding(H hidden, int number) {
    hidden.number = number;
    return hidden;
  }

  private static <T> void assertKeepsSeven(Class<T> type, Supplier<T> make, Function<T, ?> look) {
    FlinkType<T> declared = FlinkType.of(type);
    assertThat(
            List.of(
                fromState(type, make, look),
                last(in -> in.map(declared, _ -> make.get()).map(TEXT, it -> "" + look.apply(it))),
                last(in ->
                    in.map(declared, _ -> make.get())
                        .keyBy(TEXT, _ -> "")
                        .map("op", TEXT, it -> "" + look.apply(it)))))
        .as(type.getName())
        .containsOnly("7");
  }

  @Test
  void aClassesOwnSerializerKeepsWhatItsFieldsDoNot() {
    assertKeepsSeven(Annotated.class, () -> holding(new Annotated(), 7), it -> it.number);
    assertKeepsSeven(AsValue.class, () -> holding(new AsValue(), 7), it -> it.number);
    assertKeepsSeven(
        ByKryo.class,
        () -> {
          var made = new ByKryo();
          made.inner.number = 7;
          return made;
        },
        it -> it.inner.number);
  }

  @Test
  void soDoesADescriptors() {
    var config = new SerializerConfigImpl();
    config.registerTypeWithKryoSerializer(Hidden.class, ForHidden.class);
    var serializer = Types.GENERIC(Hidden.class).createSerializer(config);
    assertThat(
            fromState(
                new ValueStateDescriptor<>("kept", serializer),
                () -> holding(new Hidden(), 7),
                it -> it.number))
        .isEqualTo("7");
  }

  /** Its serializer leaves its cache out too. */
  public static final class Caching implements KryoSerializable {
    private int id;
    transient int cache = 1;

    @Override
    public void write(Kryo kryo, Output out) {
      out.writeInt(id);
    }

    @Override
    public void read(Kryo kryo, Input in) {
      id = in.readInt();
    }
  }

  @Test
  void whatWasStoredByItsFieldsIsStillFoundAndRead() {
    String old = Caching.class.getName() + "{id:0}";
    assertThat(ObjectTextWriter.keyOf(new Caching())).isEqualTo(old);
    assertThat(ObjectTextReader.read(old, getClass().getClassLoader())).isInstanceOf(Caching.class);
  }

  public static class LastThree extends ArrayList<Long> {
    @Override
    public boolean add(Long item) {
      if (size() == 3) {
        remove(0);
      }
      return super.add(item);
    }
  }

  /** Is stored as Reprise's types. */
  public static class History {
    public List<Long> all = new ArrayList<>(List.of(1L, 2L));
    public List<Long> shown;
  }

  /** Is stored as text. */
  public static class Noted extends History {
    public Map<String, String> notes = new HashMap<>();
    public Long[] array = {5L, 6L};
  }

  private static <H extends History> String showing(
      Class<H> type, Supplier<H> blank, Function<H, List<Long>> list) {
    return fromState(
        type,
        () -> {
          H history = blank.get();
          history.shown = list.apply(history);
          return history;
        },
        it -> it.shown);
  }

  @Test
  void aListThatWouldComeBackToBehaveOtherwiseIsRefused() {
    for (List<Long> list : List.<List<Long>>of(new LastThree(), new CopyOnWriteArrayList<>())) {
      assertThatThrownBy(() -> showing(History.class, History::new, _ -> list))
          .hasStackTraceContaining(
              "a %s in the field shown of %s"
                  .formatted(list.getClass().getName(), History.class.getName()))
          .hasStackTraceContaining("asText()");
    }
  }

  @Test
  void aViewOfAnotherPartOfTheValueIsRefused() {
    for (UnaryOperator<List<Long>> view :
        List.<UnaryOperator<List<Long>>>of(
            Collections::unmodifiableList, it -> it.subList(1, 2), List::reversed)) {
      assertThatThrownBy(() -> showing(History.class, History::new, it -> view.apply(it.all)))
          .hasStackTraceContaining("a view of a collection");
      assertThatThrownBy(() -> showing(Noted.class, Noted::new, it -> view.apply(it.all)))
          .hasStackTraceContaining("a view of a collection");
    }
    assertThatThrownBy(() -> showing(Noted.class, Noted::new, it -> Arrays.asList(it.array)))
        .hasStackTraceContaining("in the field shown");
  }

  @Test
  void aListThatShowsNothingElseIsStored() {
    Stream.of(
            List.of(9L),
            Arrays.asList(9L),
            new LinkedList<>(List.of(9L)),
            Collections.singletonList(9L),
            Collections.unmodifiableList(new ArrayList<>(List.of(9L))))
        .forEach(
            list -> assertThat(showing(History.class, History::new, _ -> list)).isEqualTo("[9]"));
    assertThat(showing(Noted.class, Noted::new, _ -> Arrays.asList(9L, 8L))).isEqualTo("[9, 8]");
  }

  @Test
  void aWrapperIsJudgedByWhatItWrapsAndNotByItsElements() {
    for (UnaryOperator<List<Long>> wrap :
        List.<UnaryOperator<List<Long>>>of(
            Collections::unmodifiableList,
            it -> Collections.unmodifiableList(Collections.synchronizedList(it)))) {
      UnaryOperator<History> emptied =
          it -> {
            it.all.clear();
            return it;
          };
      assertThat(
              showing(
                  History.class,
                  () -> emptied.apply(new History()),
                  _ -> wrap.apply(new ArrayList<>())))
          .isEqualTo("[]");
      assertThatThrownBy(() ->
              showing(History.class, () -> emptied.apply(new History()), it -> wrap.apply(it.all)))
          .hasStackTraceContaining("a view of a collection");
    }
  }
}
