package dev.reprise.flink;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.StateDescriptor;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.java.typeutils.ListTypeInfo;
import org.apache.flink.api.java.typeutils.MapTypeInfo;

/**
 * What a job's wiring says of the next function's state.
 *
 * @param types by the state's name: its values' type, after its keys' if it is a map
 * @param descriptors of the state that the function does not ask for in {@code open}
 */
record DeclaredStates(
    Map<String, List<FlinkType<?>>> types, List<StateDescriptor<?, ?>> descriptors) {
  static final DeclaredStates NONE = new DeclaredStates(Map.of(), List.of());

  DeclaredStates storing(String name, List<FlinkType<?>> given) {
    var all = new TreeMap<>(types);
    all.put(name, given);
    return new DeclaredStates(all, descriptors);
  }

  DeclaredStates keeping(StateDescriptor<?, ?> descriptor) {
    return new DeclaredStates(
        types, Stream.concat(descriptors.stream(), Stream.of(descriptor)).toList());
  }

  /** The types of a state, as in {@link #types}. The wiring's come before the descriptor's own. */
  List<FlinkType<?>> typesOf(StateDescriptor<?, ?> descriptor) {
    boolean isMap = descriptor instanceof MapStateDescriptor;
    List<FlinkType<?>> given = types.get(descriptor.getName());
    if (given == null) {
      return described(descriptor);
    }
    if (given.size() != (isMap ? 2 : 1)) {
      throw new IllegalArgumentException(
          "storing needs %s for '%s'"
              .formatted(
                  isMap ? "the keys' type and the values'" : "one type", descriptor.getName()));
    }
    return given;
  }

  /** The types that the descriptor itself gives. */
  static List<FlinkType<?>> described(StateDescriptor<?, ?> descriptor) {
    // The public way to it initializes the descriptor, which tasks may share, and works only once.
    Object information = UserCode.field(StateDescriptor.class, "typeInfo", descriptor);
    return switch (information) {
      case null -> serializersOf(descriptor).<FlinkType<?>>map(FlinkType::writtenBy).toList();
      case MapTypeInfo<?, ?> map when descriptor instanceof MapStateDescriptor ->
          List.of(FlinkType.of(map.getKeyTypeInfo()), FlinkType.of(map.getValueTypeInfo()));
      case ListTypeInfo<?> list when descriptor instanceof ListStateDescriptor ->
          List.of(FlinkType.of(list.getElementTypeInfo()));
      default -> List.of(FlinkType.of((TypeInformation<?>) information));
    };
  }

  private static Stream<TypeSerializer<?>> serializersOf(StateDescriptor<?, ?> descriptor) {
    return switch (descriptor) {
      case MapStateDescriptor<?, ?> map ->
          Stream.of(map.getKeySerializer(), map.getValueSerializer());
      case ListStateDescriptor<?> list -> Stream.of(list.getElementSerializer());
      default -> Stream.of(descriptor.getSerializer());
    };
  }
}
