package dev.reprise.cluster.dryrun;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.Sink;

/** Its sink only logs. It has a package to itself, so that its jar has no other sink. */
public final class Logging implements PipelineDefinition, Connector {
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
    return output -> System.err.println("dry run: dropping epoch " + output.epoch());
  }
}
