package dev.reprise.engine.graph;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Format;
import dev.reprise.api.StateField;
import dev.reprise.data.record.Rule;
import dev.reprise.formats.ForeignAnnotations;
import dev.reprise.formats.Innermost;
import dev.reprise.types.NewTypeCheck;
import dev.reprise.types.ProtobufClasses;
import dev.reprise.types.TypeGraph;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Refuses the types of a stage that new code may not have. */
final class TypeChecks {
  private TypeChecks() {}

  static void check(Stage stage) {
    for (FusedStep.ToSink<?> it : stage.sinks()) {
      ForeignAnnotations.refuse(it.format(), it.type(), true, stage.target(it.port()));
      checkEncoded(it.format(), it.type());
    }
    if (stage.logic() instanceof Logic.Source<?> source) {
      ForeignAnnotations.refuse(source.format(), source.inputType(), false, stage.name());
      checkDecoded(source.format(), source.inputType());
    } else if (stage.logic() instanceof Logic.Keyed keyed) {
      NewTypeCheck.asStored(keyed.keyType());
      keyed.input().classes().forEach(NewTypeCheck::asStored);
      stateTypes(keyed).forEach(NewTypeCheck::asState);
      if (keyed instanceof Logic.Processed<?, ?, ?, ?> process) {
        process.fields().forEach(SortedKeyCheck::checkAsNew);
      }
    }
  }

  /** Whether it reads, carries, stores or writes a date of the JDK's old classes. */
  static boolean hasDates(Stage stage) {
    List<Class<?>> types = new ArrayList<>(stage.logic().input().classes());
    stage.sinks().forEach(it -> types.add(it.type()));
    if (stage.logic() instanceof Logic.Keyed keyed) {
      types.addAll(storedIn(keyed).values());
    }
    return types.stream()
        .anyMatch(it -> {
          try {
            return new TypeGraph(it).hasDates();
          } catch (IllegalArgumentException _) {
            return false; // Only a format of the pipeline's own can take it.
          }
        });
  }

  /** A codec both writes and reads. */
  static void checkCodec(Format<?> format, Class<?> type) {
    ForeignAnnotations.refuse(format, type, true, "of pipeline.codec");
    ForeignAnnotations.refuse(format, type, false, "of pipeline.codec");
    checkEncoded(format, type);
    checkDecoded(format, type);
  }

  private static void checkEncoded(Format<?> format, Class<?> type) {
    var written = Innermost.of(format, type, Rule.CURRENT);
    if (!(written.format() instanceof Format.Custom)) {
      NewTypeCheck.asEncoded(written.type());
    }
  }

  static void checkDecoded(Format<?> format, Class<?> type) {
    switch (format) {
      case Format.Messages<?, ?> it -> checkDecoded(it.value(), it.valueType());
      case Format.Mended<?> it -> checkDecoded(it.format(), type);
      case Format.Json _, Format.Csv _, Format.Avro _, Format.RegistryAvro _ ->
          NewTypeCheck.asDecoded(type);
      default -> {}
    }
  }

  /** As {@code Plan.Operator} has them. */
  static @Nullable List<String> unsignedIn(Logic.Keyed logic) {
    List<String> places =
        Stream.of(
                Stream.of(logic.keyType()),
                logic.input().classes().stream(),
                stateTypes(logic),
                keysOfFields(logic))
            .<Class<?>>flatMap(types -> types)
            .flatMap(ProtobufClasses::unsignedIn)
            .distinct()
            .toList();
    return places.isEmpty() ? null : places;
  }

  /**
   * The types of all that a snapshot may hold, records that wait included, each under a name that
   * an upgrade does not change.
   */
  static Map<String, Class<?>> storedIn(Logic.Keyed logic) {
    Map<String, Class<?>> types = new HashMap<>();
    types.put("key", logic.keyType());
    if (logic instanceof Joined
        || (logic instanceof Logic.Processed<?, ?, ?, ?> it && it.outOfOrder() != null)) {
      putNumbered("input ", logic.input().classes(), types);
    }
    if (logic instanceof Logic.Processed<?, ?, ?, ?> it) {
      types.put("value", it.stateType());
      for (StateField<?> field : it.fields()) {
        types.put("field " + field.name(), typeOf(field));
        keyOf(field).forEach(key -> types.put("keys of " + field.name(), key));
      }
    } else {
      putNumbered("state ", stateTypes(logic).toList(), types);
    }
    return types;
  }

  private static void putNumbered(String prefix, List<Class<?>> some, Map<String, Class<?>> types) {
    for (int i = 0; i < some.size(); i++) {
      types.put(prefix + i, some.get(i));
    }
  }

  private static Stream<Class<?>> keysOfFields(Logic.Keyed logic) {
    return logic instanceof Logic.Processed<?, ?, ?, ?> it
        ? it.fields().stream().flatMap(TypeChecks::keyOf)
        : Stream.empty();
  }

  private static Stream<Class<?>> keyOf(StateField<?> field) {
    return switch (field) {
      case StateField.OfMap<?, ?> it -> Stream.of(it.keyType());
      case StateField.OfSortedMap<?, ?> it -> Stream.of(it.keyType());
      default -> Stream.empty();
    };
  }

  private static Stream<Class<?>> stateTypes(Logic.Keyed logic) {
    return switch (logic) {
      case Logic.Processed<?, ?, ?, ?> it ->
          Stream.concat(Stream.of(it.stateType()), it.fields().stream().map(TypeChecks::typeOf));
      case Logic.Windowed<?, ?, ?> it -> typesOf(it.aggregates());
      case Sessions<?, ?, ?> it -> typesOf(it.aggregates());
      case BroadcastTable<?, ?, ?> it -> Stream.of(it.valueType());
      case Joined<?, ?, ?, ?> _ -> Stream.empty();
    };
  }

  private static Stream<Class<?>> typesOf(List<? extends Aggregate<?, ?>> aggregates) {
    return aggregates.stream().map(Aggregate::type);
  }

  private static Class<?> typeOf(StateField<?> field) {
    return switch (field) {
      case StateField.OfList<?> it -> it.elementType();
      case StateField.OfMap<?, ?> it -> it.valueType();
      case StateField.OfSortedMap<?, ?> it -> it.valueType();
      case StateField.OfTotal<?, ?> it -> it.aggregate().type();
      case StateField.OfTimers<?> it -> it.idType();
    };
  }
}
