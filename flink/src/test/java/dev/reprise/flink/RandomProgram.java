package dev.reprise.flink;

import com.esotericsoftware.kryo.Kryo;
import com.esotericsoftware.kryo.KryoSerializable;
import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Date;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.StateDescriptor;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.types.Row;

/**
 * Makes random calls of state whose types are drawn at random, and prints all that it finds. It
 * reuses one key object, and changes the keys that it is given. It puts back each value that it
 * changes, as a job on RocksDB must.
 */
@SuppressWarnings({"NullAway", "JavaUtilDate", "unchecked", "serial"})
public final class RandomProgram extends RichMapFunction<String, String> {
  private static final int KEYS = 5;

  /**
   * A type, each of whose values stands for a small number.
   *
   * @param refill gives a value another number, in place if it can
   */
  private record Kind<T>(
      TypeInformation<T> type,
      IntFunction<T> make,
      ToIntFunction<T> number,
      BiFunction<T, Integer, T> refill) {}

  /** It has no {@code equals}. */
  public static class Box {
    public int number;
  }

  /** It caches its hash, which the program never asks for. */
  public static final class Hashed {
    private final int number;
    private int hash;

    Hashed(int number) {
      this.number = number;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Hashed it && it.number == number;
    }

    @Override
    public int hashCode() {
      hash = number + 1;
      return hash;
    }
  }

  /** Only its own methods store what it holds. */
  public static final class Sketch implements KryoSerializable {
    private transient BitSet bits = new BitSet();

    @Override
    public void write(Kryo kryo, Output out) {
      out.writeInt(bits.length() - 1);
    }

    @Override
    public void read(Kryo kryo, Input in) {
      bits = new BitSet();
      bits.set(in.readInt());
    }
  }

  private static final List<Kind<?>> LEAVES =
      List.of(
          new Kind<>(Types.STRING, n -> "" + n, Integer::parseInt, (_, n) -> "" + n),
          changing(
              (TypeInformation<byte[]>) Types.PRIMITIVE_ARRAY(Types.BYTE),
              () -> new byte[1],
              it -> it[0],
              (it, n) -> it[0] = (byte) n),
          changing(
              (TypeInformation<long[]>) Types.PRIMITIVE_ARRAY(Types.LONG),
              () -> new long[1],
              it -> (int) it[0],
              (it, n) -> it[0] = n),
          changing(
              TypeInformation.of(Date.class), Date::new, it -> (int) it.getTime(), Date::setTime),
          changing(Types.POJO(Box.class), Box::new, it -> it.number, (it, n) -> it.number = n),
          new Kind<>(
              Types.GENERIC(Hashed.class), Hashed::new, it -> it.number, (_, n) -> new Hashed(n)),
          changing(
              Types.GENERIC(Sketch.class),
              Sketch::new,
              it -> it.bits.length() - 1,
              (it, n) -> {
                it.bits.clear();
                it.bits.set(n);
              }));

  private static <T> Kind<T> changing(
      TypeInformation<T> type, Supplier<T> blank, ToIntFunction<T> number, ObjIntConsumer<T> set) {
    BiFunction<T, Integer, T> refill =
        (it, n) -> {
          set.accept(it, n);
          return it;
        };
    return new Kind<>(type, n -> refill.apply(blank.get(), n), number, refill);
  }

  /** The leaf, inside up to two tuples, lists or rows. */
  private static Kind<Object> drawn(int leaf, Random random) {
    var kind = (Kind<Object>) LEAVES.get(leaf % LEAVES.size());
    for (int depth = random.nextInt(3); depth > 0; depth--) {
      kind = (Kind<Object>) around(kind, random.nextInt(3));
    }
    return kind;
  }

  private static Kind<?> around(Kind<Object> inner, int choice) {
    return switch (choice) {
      case 0 ->
          changing(
              Types.<Tuple2<String, Object>>TUPLE(Types.STRING, inner.type),
              () -> Tuple2.of("a", inner.make.apply(0)),
              it -> inner.number.applyAsInt(it.f1),
              (it, n) -> it.f1 = inner.refill.apply(it.f1, n));
      case 1 ->
          changing(
              Types.LIST(inner.type),
              () -> new ArrayList<>(List.of(inner.make.apply(0))),
              it -> inner.number.applyAsInt(it.getFirst()),
              (it, n) -> it.set(0, inner.refill.apply(it.getFirst(), n)));
      default ->
          changing(
              Types.ROW(inner.type),
              () -> Row.of(inner.make.apply(0)),
              it -> inner.number.applyAsInt(it.getField(0)),
              (it, n) -> it.setField(0, inner.refill.apply(it.getField(0), n)));
    };
  }

  private final int program;
  private transient boolean takesNull;
  private transient Kind<Object> keys;
  private transient Kind<Object> values;
  private transient MapState<Object, Object> map;
  private transient ValueState<Object> value;
  private transient ListState<Object> list;

  RandomProgram(int program) {
    this.program = program;
  }

  @Override
  public void open(OpenContext context) {
    var random = new Random(program * 1_000_003L);
    keys = drawn(program, random);
    values = drawn(random.nextInt(LEAVES.size()), random);
    var ofMap = new MapStateDescriptor<>("map", keys.type, values.type);
    var ofValue = new ValueStateDescriptor<>("value", values.type);
    var ofList = new ListStateDescriptor<>("list", values.type);
    boolean expires = random.nextInt(3) == 0;
    // On RocksDB, the serializers of the other types fail on null.
    takesNull = !expires && List.of(String.class, Box.class).contains(values.type.getTypeClass());
    if (expires) {
      var day = StateTtlConfig.newBuilder(Duration.ofDays(1)).build();
      List.<StateDescriptor<?, ?>>of(ofMap, ofValue, ofList)
          .forEach(it -> it.enableTimeToLive(day));
    }
    map = getRuntimeContext().getMapState(ofMap);
    value = getRuntimeContext().getState(ofValue);
    list = getRuntimeContext().getListState(ofList);
  }

  @Override
  public String map(String seed) throws Exception {
    var random = new Random(Long.parseLong(seed));
    List<Object> seen = new ArrayList<>(List.of(seed, keys.type, values.type));
    Object reused = keys.make.apply(0);
    for (int i = 0; i < 8; i++) {
      int wanted = random.nextInt(KEYS);
      reused = random.nextBoolean() ? keys.refill.apply(reused, wanted) : keys.make.apply(wanted);
      call(random.nextInt(12), reused, random.nextInt(100), seen);
    }
    Map<Integer, Integer> all = new TreeMap<>();
    for (Map.Entry<Object, Object> entry : map.entries()) {
      all.put(keys.number.applyAsInt(entry.getKey()), numberOf(entry.getValue()));
      var _ = keys.refill.apply(entry.getKey(), KEYS);
    }
    seen.add(all);
    return seen.toString();
  }

  private void call(int choice, Object key, int number, List<Object> seen) throws Exception {
    switch (choice) {
      case 0, 1 -> map.put(key, values.make.apply(number));
      case 2 -> map.put(key, takesNull ? null : values.make.apply(0));
      case 3, 4 -> seen.add(numberOf(map.get(key)));
      case 5 -> seen.add(map.contains(key));
      case 6 -> map.remove(key);
      case 7 -> {
        Object found = map.get(key);
        if (found != null) {
          map.put(key, values.refill.apply(found, number));
        }
      }
      case 8 -> {
        for (Iterator<Map.Entry<Object, Object>> each = map.iterator(); each.hasNext(); ) {
          Object found = each.next().getKey();
          if (keys.number.applyAsInt(found) == number % KEYS) {
            var _ = keys.refill.apply(found, KEYS);
            each.remove();
          }
        }
      }
      case 9 -> {
        seen.add(numberOf(value.value()));
        value.update(values.make.apply(number));
      }
      case 10 -> list.add(values.make.apply(number));
      default -> {
        list.get().forEach(it -> seen.add(numberOf(it)));
        list.clear();
      }
    }
  }

  private int numberOf(Object found) {
    return found == null ? -1 : values.number.applyAsInt(found);
  }
}
