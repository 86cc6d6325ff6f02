package dev.reprise.bench.referee;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/** The reference pipelines, each of which has a generator and a checker. */
public enum Reference {
  PARCEL_ETA("scans", "estimates", "stalled", "lanes"),
  ORDER_LEDGER("events", "statements", "unpaid", "sales");

  private final String input;

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<String> outputs;

  Reference(String input, String... outputs) {
    this.input = input;
    this.outputs = List.of(outputs);
  }

  public static Reference named(String name) {
    for (Reference pipeline : values()) {
      if (pipeline.toString().equals(name)) {
        return pipeline;
      }
    }
    throw new IllegalArgumentException("the pipelines are " + List.of(values()));
  }

  /** The pipeline that an input folder was made for. */
  public static Reference of(Path input) throws IOException {
    Path meta = Folders.meta(input);
    return Files.exists(meta) && Files.readString(meta).contains("\"" + ORDER_LEDGER + "\"")
        ? ORDER_LEDGER
        : PARCEL_ETA;
  }

  public String input() {
    return input;
  }

  public List<String> outputs() {
    return outputs;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
