package dev.reprise.cluster.pipelines;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.Sink;
import java.nio.file.Files;
import java.nio.file.Path;

/** A pipeline's own sink, which writes its class's name to a file for each epoch. */
public class Signing implements Connector {
  public static final class Mended extends Signing {}

  @Override
  public String scheme() {
    return "signing";
  }

  @Override
  public Sink sink(Address address) {
    Path folder = Path.of(address.options().get("folder"));
    return output -> {
      output.commits().check(output.epoch(), output.committed());
      Files.writeString(folder.resolve("" + output.epoch()), getClass().getName());
    };
  }
}
