package dev.reprise.api;

/** A record of one of two flows, which {@link KeyedFlow#connect} has brought together. */
public sealed interface Either<A, B> {
  /** From the flow that {@code connect} was called on. */
  record Left<A, B>(A value) implements Either<A, B> {}

  /** From the flow that was passed to {@code connect}. */
  record Right<A, B>(B value) implements Either<A, B> {}
}
