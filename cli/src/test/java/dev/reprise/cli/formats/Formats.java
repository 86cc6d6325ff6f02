package dev.reprise.cli.formats;

import dev.reprise.api.Format;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Reads the same record in three formats, and writes it in three. */
public final class Formats implements PipelineDefinition {
  public record Parcel(long parcelId, Instant seenAt, @Nullable String note) {}

  @Override
  public void define(Pipeline pipeline) {
    var registry = Format.avro(pipeline.parameter("registry"));
    var all =
        pipeline
            .read("csv", Parcel.class, Format.csv())
            .deadLettersTo("dead")
            .untimed()
            .union(pipeline.read("avro", Parcel.class, Format.avro()).untimed())
            .union(pipeline.read("wire", Parcel.class, registry).deadLettersTo("dead").untimed())
            .operator("all");
    all.writeTo("to-csv", Format.csv());
    all.writeTo("to-avro", Format.avro());
    all.writeTo("to-wire", registry);
  }
}
