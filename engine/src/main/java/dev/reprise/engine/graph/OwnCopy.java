package dev.reprise.engine.graph;

import dev.reprise.types.DeepCopy;
import dev.reprise.types.forks.HeldByCode;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * The functions of the steps that keep one branch from seeing what another did to a record. With
 * all of them left out, each branch gets the same object.
 */
public record OwnCopy(UnaryOperator<Object> step) implements Function<Object, Object> {
  /** For steps whose record the operator uses again. */
  static final OwnCopy OF_RECORD = new OwnCopy(DeepCopy::of);

  static final OwnCopy ORIGINAL = new OwnCopy(it -> ((DeepCopy.Kept) it).original());
  static final OwnCopy AS_IT_CAME = new OwnCopy(it -> ((DeepCopy.Kept) it).asItCame());

  /** Comes before one fork, whose branches start with the two above. */
  static OwnCopy kept(Stage stage) {
    HeldByCode code = DeepCopy.heldBy(List.of(stage.logic(), stage.steps()));
    return new OwnCopy(it -> new DeepCopy.Kept(it, code));
  }

  @Override
  public Object apply(Object value) {
    return step.apply(value);
  }
}
