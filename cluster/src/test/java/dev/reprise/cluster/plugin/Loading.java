package dev.reprise.cluster.plugin;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.Sink;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Loads Tabling's sink from the URL that is in the file "plugin" beside its folder. It has a
 * package to itself, so that its jar has no code that reads output.
 */
public final class Loading implements PipelineDefinition, Connector {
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
    try {
      URL code =
          URI.create(Files.readString(Path.of(address.place()).resolveSibling("plugin"))).toURL();
      return new URLClassLoader(new URL[] {code}, Loading.class.getClassLoader())
          .loadClass("dev.reprise.cluster.pipelines.Tabling")
          .asSubclass(Connector.class)
          .getConstructor()
          .newInstance()
          .sink(address);
    } catch (IOException | ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
