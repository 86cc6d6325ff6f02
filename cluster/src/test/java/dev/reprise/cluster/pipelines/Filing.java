package dev.reprise.cluster.pipelines;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.ParallelSink;
import dev.reprise.api.connect.Sink;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * As {@link Tabling}, with a parallel sink that writes a file for each part and skips one that is
 * there. Hidden files steer it: ".checks" has it check its newest epoch, ".ahead" has it skip all,
 * and ".mute" has the number of calls that are still to fail once their work is done.
 */
public final class Filing implements PipelineDefinition, Connector {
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
    return new Cabinet(Path.of(address.place()));
  }

  private record Cabinet(Path folder) implements ParallelSink {
    @Override
    public void publishShares(Output shares) throws IOException {
      Path newest = folder.resolve(".newest");
      if (Files.exists(folder.resolve(".checks")) && Files.exists(newest)) {
        List<String> noted = Files.readAllLines(newest);
        shares.commits().check(Long.parseLong(noted.get(0)), Instant.parse(noted.get(1)));
      }
      for (Part part : shares.parts()) {
        Path file = folder.resolve(part.name());
        if (!Files.exists(file) && !Files.exists(folder.resolve(".ahead"))) {
          List<String> rows = new ArrayList<>();
          part.readInto((_, message) -> rows.add(new String(message.value(), UTF_8)));
          Files.write(file, rows);
        }
      }
      Path mute = folder.resolve(".mute");
      int calls = Files.exists(mute) ? Integer.parseInt(Files.readString(mute)) : 0;
      if (calls > 0) {
        Files.writeString(mute, "" + (calls - 1));
        throw new IOException("the cabinet gave no answer");
      }
    }

    @Override
    public void published(Output output) throws IOException {
      Files.write(folder.resolve(".newest"), List.of("" + output.epoch(), "" + output.committed()));
    }
  }
}
