package dev.reprise.api;

/**
 * A named list, map, total or set of timers that each key keeps beside its value. Declare it with
 * {@link KeyedFlow#keeping}, and reach it with {@link KeyState#get(StateField)}.
 *
 * @param <V> what the operator's functions see
 */
public sealed interface StateField<V> {
  /** Letters, digits and underscores. Snapshots and bundles refer to it. */
  String name();

  static <E> StateField<ListState<E>> list(String name, Class<E> elementType) {
    return new OfList<>(name, elementType);
  }

  static <K, V> StateField<MapState<K, V>> map(String name, Class<K> keyType, Class<V> valueType) {
    return new OfMap<>(name, keyType, valueType);
  }

  static <K, V> StateField<SortedMapState<K, V>> sortedMap(
      String name, Class<K> keyType, Class<V> valueType) {
    return new OfSortedMap<>(name, keyType, valueType);
  }

  static <T, A> StateField<TotalState<T, A>> total(String name, Aggregate<T, A> aggregate) {
    return new OfTotal<>(name, aggregate);
  }

  static <I> StateField<TimerState<I>> timers(String name, Class<I> idType) {
    return new OfTimers<>(name, idType, false);
  }

  /**
   * Processing-time timers, whose times are those of {@code System.currentTimeMillis()}. What they
   * emit has the event time just after the watermark, or with no watermark that of the event that
   * set them. At the end of input each that is set fires at once. Any that is then set fires only
   * while the key's lists and maps keep shrinking, and is otherwise dropped.
   */
  static <I> StateField<TimerState<I>> clockTimers(String name, Class<I> idType) {
    return new OfTimers<>(name, idType, true);
  }

  record OfTimers<I>(String name, Class<I> idType, boolean onClock)
      implements StateField<TimerState<I>> {}

  record OfList<E>(String name, Class<E> elementType) implements StateField<ListState<E>> {}

  record OfMap<K, V>(String name, Class<K> keyType, Class<V> valueType)
      implements StateField<MapState<K, V>> {}

  record OfSortedMap<K, V>(String name, Class<K> keyType, Class<V> valueType)
      implements StateField<SortedMapState<K, V>> {}

  record OfTotal<T, A>(String name, Aggregate<T, A> aggregate)
      implements StateField<TotalState<T, A>> {}
}
