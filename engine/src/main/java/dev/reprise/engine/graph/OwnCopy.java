package dev.reprise.engine.graph;

import dev.reprise.types.DeepCopy;
import java.util.function.Function;

/** The function of a step that gives the one behind it a record of its own, which it may change. */
public enum OwnCopy implements Function<Object, Object> {
  OF_RECORD;

  @Override
  public Object apply(Object record) {
    return DeepCopy.of(record);
  }
}
