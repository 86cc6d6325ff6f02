package dev.reprise.cli.notifying;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Starts a report as it is defined, as a hosted function may in {@code open}. */
public final class Reporting implements PipelineDefinition {
  @Override
  public void define(Pipeline pipeline) {
    try {
      Files.writeString(Path.of(pipeline.parameter("report")), "started");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    pipeline.read("in", Notifying.Scan.class).untimed().writeTo("out");
  }
}
