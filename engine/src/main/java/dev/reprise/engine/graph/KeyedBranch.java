package dev.reprise.engine.graph;

import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.StateField;
import dev.reprise.api.WindowedFlow;
import dev.reprise.api.Windows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;

/** A branch with a key, which becomes an edge once an operator is put behind it. */
record KeyedBranch<K, T>(
    Branch<?> from, Step.Keying<?, K, T> keying, List<StateField<?>> fields, long lifetimeMillis)
    implements KeyedFlow<K, T> {
  private static final Pattern FIELD_NAME = Pattern.compile("[A-Za-z][A-Za-z0-9_]*");

  @Override
  public <R> KeyedFlow<K, R> mapValues(Class<R> type, Function<? super T, ? extends R> function) {
    return new KeyedBranch<>(from, keying.then(type, function), fields, lifetimeMillis);
  }

  @Override
  public KeyedFlow<K, T> keeping(StateField<?>... more) {
    var all = new ArrayList<>(fields);
    for (StateField<?> field : more) {
      if (!FIELD_NAME.matcher(field.name()).matches()) {
        throw new IllegalArgumentException(
            "a field's name is a letter and then letters, digits or _, not '%s'"
                .formatted(field.name()));
      }
      if (all.stream().anyMatch(other -> other.name().equals(field.name()))) {
        throw new IllegalArgumentException("two fields are called " + field.name());
      }
      all.add(field);
    }
    // So that the order in which they are declared does not change the state's bytes.
    all.sort(Comparator.comparing(StateField::name));
    return new KeyedBranch<>(from, keying, List.copyOf(all), lifetimeMillis);
  }

  @Override
  public KeyedFlow<K, T> expireAfter(Duration lifetime) {
    if (lifetime.compareTo(Duration.ofMillis(1)) < 0
        || lifetime.compareTo(Duration.ofMillis(Logic.MAX_TIME)) > 0) {
      throw new IllegalArgumentException("state can't expire after " + lifetime);
    }
    return new KeyedBranch<>(from, keying, fields, lifetime.toMillis());
  }

  @Override
  public <S, R> Flow<R> process(
      String name,
      Class<S> stateType,
      Class<R> resultType,
      OnRecord<T, S, R> onRecord,
      OnTimer<K, S, R> onTimer) {
    return feed(
        name,
        new Logic.Processed<>(
            keying.keyType(), keying.type(), stateType, fields, lifetimeMillis, onRecord, onTimer),
        resultType);
  }

  @Override
  public WindowedFlow<K, T> window(Windows windows) {
    if (!fields.isEmpty() || lifetimeMillis != 0) {
      throw new IllegalArgumentException("keeping and expireAfter are for process, not window");
    }
    if (windows.sizeMillis() > Logic.MAX_TIME) {
      throw new IllegalArgumentException("a window can't be " + windows.sizeMillis() + " ms long");
    }
    return new WindowedBranch<>(this, windows, null);
  }

  <R> Branch<R> feed(String name, Logic logic, Class<R> resultType) {
    from.steps().add(new Step.ToEdge(from.stage().addPort(false, name), keying));
    return from.builder().add(name, logic, resultType);
  }
}
