package dev.reprise.cluster.pipelines;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.BatchSink;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.Sink;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Like {@link Tabling}, but its sink takes batches, and keeps only their last epoch, in the file
 * "epoch".
 */
public final class Batching implements PipelineDefinition, Connector {
  public record Row(long n) {}

  @Override
  public void define(Pipeline pipeline) {
    pipeline.read("rows", Row.class).untimed().writeTo(pipeline.parameter("output"));
  }

  @Override
  public String scheme() {
    return "table";
  }

  @Override
  public Sink sink(Address address) {
    return new Table(Path.of(address.place(), "epoch"));
  }

  private record Table(Path file) implements BatchSink {
    @Override
    public @Nullable PublishedEpoch lastPublished(String publisher) throws IOException {
      if (Files.exists(file.resolveSibling("fails"))) {
        throw new IOException("the table is locked");
      }
      List<String> lines = Files.exists(file) ? Files.readAllLines(file) : List.of();
      return lines.isEmpty()
          ? null
          : new PublishedEpoch(Long.parseLong(lines.get(0)), Instant.parse(lines.get(1)));
    }

    @Override
    public void publishAll(@Nullable PublishedEpoch after, List<Output> outputs)
        throws IOException {
      Files.writeString(file, outputs.getLast().epoch() + "\n" + outputs.getLast().committed());
    }
  }
}
