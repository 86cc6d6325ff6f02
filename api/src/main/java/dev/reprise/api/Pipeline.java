package dev.reprise.api;

/** Where a dataflow starts. Deployment binds the names of its inputs and outputs to folders. */
public interface Pipeline {
  /** Adds a source operator called {@code name}, which reads the input of that name as JSON. */
  default <T> Input<T> read(String name, Class<T> type) {
    return read(name, type, Format.json());
  }

  <T> Input<T> read(String name, Class<T> type, Format<? super T> format);

  /** The value given with {@code --set key=value}. Submitting without it fails. */
  String parameter(String key);

  /** The value given with {@code --set key=value}, or {@code fallback}. */
  String parameter(String key, String fallback);
}
