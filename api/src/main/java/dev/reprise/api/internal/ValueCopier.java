package dev.reprise.api.internal;

/** A key's state, which can copy any value of its type by storing it and reading it back. */
public interface ValueCopier<S> {
  S copy(S value);
}
