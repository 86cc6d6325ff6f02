package dev.reprise.cli.notifying;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import java.io.FileWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Reads a greeting from a file, through temporary ones. If it has a file to tell, it adds a line
 * there for each scan.
 */
public final class Notifying implements PipelineDefinition {
  public record Scan(String depot, String parcel) {}

  @Override
  public void define(Pipeline pipeline) {
    String greeting = pipeline.parameter("greeting");
    String sent = pipeline.parameter("sent");
    pipeline
        .read("in", Scan.class)
        .untimed()
        .keyBy(Scan::depot)
        .process(
            "notify",
            Long.class,
            Scan.class,
            (scan, state, out) -> {
              state.set(state.orElse(0L) + 1);
              out.emit(new Scan(greet(greeting, sent, scan), scan.parcel()));
            })
        .writeTo("out");
  }

  private static String greet(String greeting, String sent, Scan scan) {
    try {
      String text = byWayOfTemporaryFiles(Files.readString(Path.of(greeting)));
      if (!sent.equals("nowhere")) {
        try (var file = new FileWriter(sent, StandardCharsets.UTF_8, true)) {
          file.write(scan.parcel() + "\n");
        }
      }
      return text;
    } catch (IOException | Error e) { // As code does that carries on without its other system.
      return "failed";
    }
  }

  private static String byWayOfTemporaryFiles(String text) throws IOException {
    Path first = Files.writeString(Files.createTempFile("greeting", ""), text);
    Path second = Files.move(first, Path.of(System.getProperty("java.io.tmpdir"), "greeting"));
    try (var file = new FileWriter(second.toString(), StandardCharsets.UTF_8, true)) {
      file.write("!");
    }
    String read = Files.readString(second);
    return second.toFile().delete() ? read : "";
  }
}
