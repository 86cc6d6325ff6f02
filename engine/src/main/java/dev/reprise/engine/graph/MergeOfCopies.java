package dev.reprise.engine.graph;

import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;

/** Merges two totals, which stay as they are. */
public record MergeOfCopies<A>(BinaryOperator<A> merge, UnaryOperator<A> copier)
    implements BinaryOperator<A> {
  @Override
  public A apply(A earlier, A later) {
    return intoDecoded(copier.apply(earlier), later);
  }

  /** The same for an earlier total that nothing else refers to, and that may be changed. */
  public A intoDecoded(A earlier, A later) {
    return merge.apply(earlier, copier.apply(later));
  }
}
