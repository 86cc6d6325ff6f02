package dev.reprise.cluster.pipelines;

import dev.reprise.api.Envelope;
import dev.reprise.api.Format;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.connect.Connector;

/** Writes numbers in a way that is hard on files, which the parameter "output" names. */
public final class HardOnFiles implements PipelineDefinition, Connector {
  public record Row(long n) {}

  public record Pair(long k, long n) {}

  @Override
  public void define(Pipeline pipeline) {
    String output = pipeline.parameter("output");
    var rows = pipeline.read("rows", Row.class).untimed();
    switch (output) {
      case "layouts" -> {
        rows.writeTo(output, Format.csv());
        rows.map(Pair.class, it -> new Pair(7, it.n())).writeTo(output, Format.csv());
      }
      case "text" -> rows.map(String.class, it -> it.n() + "\nmore").writeTo(output, Format.text());
      case "tombstones" ->
          rows.writeTo(
              output,
              Format.envelope(
                  Format.json(),
                  (Row row, Envelope to) -> {
                    to.key("row-" + row.n());
                    to.tombstone();
                  }));
      default -> {
        rows.map(Pair.class, it -> new Pair(1, it.n())).writeTo(output);
        rows.map(Pair.class, it -> new Pair(2 + it.n(), it.n())).writeTo(output);
      }
    }
  }

  @Override
  public String scheme() {
    return "table";
  }
}
