package dev.reprise.cluster.quoting;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.Message;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.Sender;
import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.Sink;
import java.io.IOException;
import java.util.List;

/** Its outputs refuse each record and quote it, and do so again as they are closed. */
public final class Quoting implements PipelineDefinition, Connector {
  @Override
  public void define(Pipeline pipeline) {
    var lines = pipeline.read("in", String.class).untimed();
    if (pipeline.parameter("url").startsWith("send:")) {
      lines.sendTo("out", (_, _) -> new Refusing());
    } else {
      lines.writeTo("out");
    }
  }

  @Override
  public String scheme() {
    return "service";
  }

  @Override
  public Sink sink(Address address) {
    return new Refusing();
  }

  private static final class Refusing implements Sender<String>, Sink, Sink.Writer {
    private volatile String last = "";

    @Override
    public void send(List<Item<String>> batch) throws IOException {
      last = batch.getFirst().json();
      close();
    }

    @Override
    public void publish(Output output) throws IOException {
      for (var part : output.parts()) {
        part.readInto(this);
      }
    }

    @Override
    public Writer writer() {
      return this;
    }

    @Override
    public void accept(String id, Message message) throws IOException {
      last = new String(message.value(), UTF_8);
      close();
    }

    @Override
    public void flush() {}

    @Override
    public void close() throws IOException {
      if (!last.isEmpty()) {
        throw new IOException("refused " + last);
      }
    }
  }
}
