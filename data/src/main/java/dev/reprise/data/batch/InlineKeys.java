package dev.reprise.data.batch;

import static dev.reprise.data.codec.ClassMaker.call;

import dev.reprise.data.codec.ClassMaker;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Shape;
import dev.reprise.types.StandIn;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.Iterator;
import java.util.List;

/** Encodes the usual keys without touching memory, so that hashing one never waits for a store. */
public final class InlineKeys {
  /** Appends a key's canonical bytes, or overflows the piece. */
  public interface Encoder {
    void append(Object key, InlineBytes to);
  }

  private static final List<Class<?>> COMPONENTS = List.of(String.class, long.class, int.class);
  private static final List<Class<?>> NULLABLE = List.of(String.class, Long.class, Integer.class);

  private static final ClassValue<Encoder> ENCODERS =
      new ClassValue<>() {
        @Override
        protected Encoder computeValue(Class<?> type) {
          if (type == String.class) {
            return new Strings();
          }
          if (type == Long.class || type == Integer.class) {
            return new Numbers();
          }
          return isFlat(type) ? generate(type) : new Never();
        }
      };

  private InlineKeys() {}

  public static Encoder of(Class<?> keyType) {
    return ENCODERS.get(keyType);
  }

  private static boolean isFlat(Class<?> type) {
    if (!type.isRecord() || StandIn.of(type) != null) {
      return false;
    }
    Shape shape = Shape.of(Codecs.of(type).schema());
    RecordComponent[] components = type.getRecordComponents();
    for (int i = 0; i < components.length; i++) {
      boolean direct = ClassMaker.isDirect(components[i], shape.member(i).shape());
      boolean nullable = shape.member(i).shape().kind() == Kind.NULLABLE;
      Class<?> held = components[i].getType();
      if (!(direct && COMPONENTS.contains(held)) && !(nullable && NULLABLE.contains(held))) {
        return false;
      }
    }
    return true;
  }

  private static Encoder generate(Class<?> type) {
    var maker = new ClassMaker(MethodHandles.lookup(), type);
    maker.implement(
        Encoder.class,
        "append",
        code -> {
          Iterator<Shape.Member> members = Shape.of(Codecs.of(type).schema()).members().iterator();
          for (RecordComponent component : type.getRecordComponents()) {
            if (ClassMaker.isDirect(component, members.next().shape())) {
              maker.getDirect(code.aload(2), component, 1);
              call(code, InlineBytes.class, ClassMaker.directName("append", component));
            } else {
              maker.getBoxed(code.aload(2), component, 1);
              call(code, InlineBytes.class, ClassMaker.directName("appendNullable", component));
            }
          }
          code.return_();
        });
    return (Encoder) maker.make(Encoder.class);
  }

  private record Strings() implements Encoder {
    @Override
    public void append(Object key, InlineBytes to) {
      to.appendString((String) key);
    }
  }

  private record Numbers() implements Encoder {
    @Override
    public void append(Object key, InlineBytes to) {
      to.appendLong(key instanceof Long number ? number : (Integer) key);
    }
  }

  private record Never() implements Encoder {
    @Override
    public void append(Object key, InlineBytes to) {
      to.overflow();
    }
  }
}
