package dev.reprise.types;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A view may hide a comparator, so its copy asks it for a key that is spelt otherwise. */
@SuppressWarnings("serial")
final class CopyOfView extends LinkedHashMap<@Nullable Object, @Nullable Object> {
  private final Map<?, ?> view;
  private final UnaryOperator<@Nullable Object> copyOf;

  CopyOfView(Map<?, ?> view, UnaryOperator<@Nullable Object> copyOf) {
    this.view = view;
    this.copyOf = copyOf;
  }

  /** The pipeline's code could not read this class back. */
  private Object writeReplace() {
    return new LinkedHashMap<>(this);
  }

  /** Not one that the view has been given since, or that the copy has lost. */
  private boolean isAlias(@Nullable Object key) {
    return key != null
        && !super.containsKey(key)
        && view.containsKey(key)
        && view.keySet().stream().noneMatch(key::equals);
  }

  @Override
  public boolean containsKey(@Nullable Object key) {
    return super.containsKey(key) || isAlias(key);
  }

  @Override
  public @Nullable Object get(@Nullable Object key) {
    return getOrDefault(key, null);
  }

  @Override
  public @Nullable Object getOrDefault(@Nullable Object key, @Nullable Object otherwise) {
    return isAlias(key) ? copyOf.apply(view.get(key)) : super.getOrDefault(key, otherwise);
  }
}
