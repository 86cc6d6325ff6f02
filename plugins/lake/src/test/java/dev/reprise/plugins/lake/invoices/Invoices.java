package dev.reprise.plugins.lake.invoices;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import java.util.List;
import java.util.Map;

/** Copies records that have text at several depths, and bytes. */
public final class Invoices implements PipelineDefinition {
  public record Line(String sku) {}

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  public record Invoice(String payState, List<Line> lines, Map<String, String> tags, byte[] seal) {}

  @Override
  public void define(Pipeline pipeline) {
    pipeline.read("in", Invoice.class).untimed().writeTo("out");
  }
}
