package dev.reprise.flink;

import dev.reprise.api.KeyState;
import dev.reprise.api.StateField;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.apache.flink.api.common.state.AggregatingStateDescriptor;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.ReducingStateDescriptor;
import org.apache.flink.api.common.state.State;
import org.apache.flink.api.common.state.StateDescriptor;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.jspecify.annotations.Nullable;

/** The keyed states of one function, each of which is kept in some fields of its operator. */
final class HostedStates {
  private record Known(
      StateDescriptor<?, ?> descriptor,
      State view,
      HeldState held,
      @Nullable TimeToLive lifetime) {}

  private final KeyedCall<?, ?> call;
  private final DeclaredStates declared;
  private final Map<String, Known> byName = new HashMap<>();
  private final List<HeldState> all = new ArrayList<>();
  private final KeyValues values;

  /** The class of a key's value, which is known once the function is open. */
  private @Nullable Class<Object> valueType;

  private boolean anyExpires;

  HostedStates(KeyedCall<?, ?> call, DeclaredStates declared) {
    this.call = call;
    this.declared = declared;
    this.values = new KeyValues(call);
  }

  /** Follows {@code open}, after which the operator's fields are fixed. */
  void seal() {
    declared.descriptors().forEach(this::find);
    for (String name : declared.types().keySet()) {
      if (!byName.containsKey(name)) {
        throw new IllegalArgumentException(
            "storing names '%s', but the function's states are %s"
                .formatted(name, new TreeSet<>(byName.keySet())));
      }
    }
    valueType = values.seal();
  }

  Class<Object> valueType() {
    return Objects.requireNonNull(valueType);
  }

  @SuppressWarnings("ReferenceEquality") // A broadcast state may have the name of a keyed one.
  boolean has(StateDescriptor<?, ?> descriptor) {
    Known known = byName.get(descriptor.getName());
    return known != null && known.descriptor == descriptor;
  }

  State find(StateDescriptor<?, ?> descriptor) {
    Known known = byName.computeIfAbsent(descriptor.getName(), _ -> add(descriptor));
    if (known.descriptor.getType() != descriptor.getType()
        || !lifetimeOf(known.descriptor).equals(lifetimeOf(descriptor))) {
      throw new IllegalArgumentException(
          "two descriptors of the state '%s' differ in kind or in time to live"
              .formatted(descriptor.getName()));
    }
    return known.view;
  }

  private static List<Object> lifetimeOf(StateDescriptor<?, ?> descriptor) {
    StateTtlConfig config = descriptor.getTtlConfig();
    return config.isEnabled() ? List.of(config.getTimeToLive(), config.getUpdateType()) : List.of();
  }

  @SuppressWarnings({"unchecked", "deprecation"}) // Jobs still call setQueryable.
  private Known add(StateDescriptor<?, ?> descriptor) {
    String name = descriptor.getName();
    if (valueType != null) {
      throw new IllegalArgumentException(
          "%s did not ask for the state '%s' in open, so the wiring must declare it: add keeping(descriptor) after keyBy"
              .formatted(call.function.getName(), name));
    }
    if (descriptor.isQueryable()) {
      throw NotHosted.because("the queryable state '" + name + "'", "read it with reprise state");
    }
    TimeToLive lifetime =
        descriptor.getTtlConfig().isEnabled() ? new TimeToLive(call, descriptor) : null;
    anyExpires |= lifetime != null;
    String field = name.replaceAll("[^A-Za-z0-9_]", "_").replaceFirst("^(?![A-Za-z])", "state_");
    List<FlinkType<?>> types = declared.typesOf(descriptor);
    StoredForm<Object> form = call.job.formOf((FlinkType<Object>) types.getLast());
    if (descriptor instanceof MapStateDescriptor) {
      var map = new HostedMap<>(call, field, call.job.formOf(types.getFirst()), form, lifetime);
      all.add(map);
      return new Known(descriptor, map, map, lifetime);
    }
    if (descriptor instanceof ListStateDescriptor) {
      var list = new HostedList<>(call, field, form, lifetime);
      all.add(list);
      return new Known(descriptor, list, list, lifetime);
    }
    var value = new HostedValue<>(call, values, field, form, lifetime);
    all.add(value);
    return new Known(descriptor, SingleValueStates.viewOf(descriptor, value), value, lifetime);
  }

  /** A time to live may change, since what is stored is the time of writing. */
  void tell(Meaning.Settings settings) {
    byName.forEach((name, known) -> {
      BiConsumer<String, Object> set =
          (setting, value) -> settings.all().setting("state " + name, setting, value);
      set.accept("kind", known.descriptor.getType().name().toLowerCase(Locale.ROOT));
      set.accept("time to live", known.lifetime == null ? "none" : "set");
      List<FlinkType<?>> types = declared.typesOf(known.descriptor);
      call.job.formOf(types.getLast()).nameIn(type -> set.accept("type", type));
      if (types.size() > 1) {
        call.job.formOf(types.getFirst()).nameIn(type -> set.accept("type of keys", type));
      }
      if (known.descriptor instanceof ReducingStateDescriptor<?> it) {
        set.accept("function", Meaning.nameOf(it.getReduceFunction()));
      } else if (known.descriptor instanceof AggregatingStateDescriptor<?, ?, ?> it) {
        set.accept("function", Meaning.nameOf(it.getAggregateFunction()));
      }
    });
  }

  List<StateField<?>> fields() {
    List<StateField<?>> fields = new ArrayList<>();
    all.forEach(state -> fields.addAll(state.fields()));
    if (anyExpires) {
      fields.add(TimeToLive.SWEEPS);
    }
    return fields;
  }

  /** Handles the timer that is firing, and returns true, if it is a state's own. */
  boolean sweep() {
    String name = anyExpires ? call.get(TimeToLive.SWEEPS).firing() : null;
    Known known = name == null ? null : byName.get(name);
    if (known != null && known.lifetime != null) {
      known.lifetime.sweep(known.held);
    }
    return name != null;
  }

  void store(KeyState<Object> state) {
    all.forEach(HeldState::store);
    values.store(state);
  }

  void forget() {
    all.forEach(HeldState::forget);
    values.forget();
  }
}
