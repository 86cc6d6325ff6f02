package dev.reprise.engine.graph;

import dev.reprise.types.DeepCopy;
import java.util.function.Function;

/**
 * The functions of the steps that keep one branch from seeing what another did to a record. With
 * all of them left out, each branch gets the same object.
 */
public enum OwnCopy implements Function<Object, Object> {
  /** For steps whose record the operator uses again. */
  OF_RECORD,
  /** Comes before a fork, whose branches start with the next two. */
  KEPT,
  ORIGINAL,
  AS_IT_CAME;

  @Override
  public Object apply(Object value) {
    return switch (this) {
      case OF_RECORD -> DeepCopy.of(value);
      case KEPT -> new DeepCopy.Kept(value);
      case ORIGINAL -> ((DeepCopy.Kept) value).original();
      case AS_IT_CAME -> ((DeepCopy.Kept) value).asItCame();
    };
  }
}
