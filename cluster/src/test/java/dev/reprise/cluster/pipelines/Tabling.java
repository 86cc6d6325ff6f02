package dev.reprise.cluster.pipelines;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.reprise.api.Envelope;
import dev.reprise.api.Format;
import dev.reprise.api.Message;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.Sink;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;

/**
 * Copies numbers to the outputs that the parameter "output" names. As a connector, it appends them
 * to the file "rows" of a folder, skips the epochs that it has, and checks nothing. Other files in
 * that folder make {@code publish} misbehave: "fails", "hangs", "mute", "ahead", "dry" and
 * "discards".
 */
public final class Tabling implements PipelineDefinition, Connector {
  public record Row(long n) {}

  @Override
  public void define(Pipeline pipeline) {
    String output = pipeline.parameter("output");
    var rows = pipeline.read("rows", Row.class).untimed();
    if (output.equals("keyed")) {
      rows.writeTo(
          output,
          Format.envelope(Format.avro(), (Row row, Envelope to) -> to.key("row-" + row.n())));
    } else if (output.equals("unsigned")) {
      rows.filter(row -> row.n() >= 0).writeTo(output);
    } else {
      for (String each : output.split(",", -1)) {
        rows.writeTo(each);
      }
    }
  }

  @Override
  public String scheme() {
    return "table";
  }

  @Override
  public Sink sink(Address address) {
    return new Table(Path.of(address.place()));
  }

  private record Table(Path folder) implements Sink, Sink.Writer {
    @Override
    public void publish(Output output) throws IOException {
      if (Files.exists(folder.resolve("fails"))) {
        throw new IOException("the table is locked");
      }
      if (Files.exists(folder.resolve("hangs"))) {
        hang();
      }
      if (Files.exists(folder.resolve("dry"))) {
        Files.writeString(folder.resolve("dry"), output.epoch() + "\n", APPEND);
        return;
      }
      Path newest = folder.resolve("." + output.publisher());
      if (Files.exists(folder.resolve("discards"))
          || (Files.exists(folder.resolve("ahead")) && output.epoch() < 1_000_000)
          || (Files.exists(newest) && Long.parseLong(Files.readString(newest)) >= output.epoch())) {
        answer();
        return;
      }
      for (Part part : output.parts()) {
        part.readInto(this);
      }
      Files.writeString(newest, "" + output.epoch());
      answer();
    }

    @Override
    public void close() throws IOException {
      if (Files.deleteIfExists(folder.resolve("hangs-in-close"))) {
        Files.writeString(folder.resolve("closing"), "");
        while (Files.exists(folder.resolve("closing"))) {
          LockSupport.parkNanos(50_000_000);
        }
      }
    }

    private void answer() throws IOException {
      if (Files.exists(folder.resolve("mute"))) {
        throw new IOException("the table gave no answer");
      }
    }

    private void hang() throws IOException {
      Files.writeString(folder.resolve("hanging"), "");
      try {
        new CountDownLatch(1).await();
      } catch (InterruptedException _) {
        Files.delete(folder.resolve("hanging"));
        throw new InterruptedIOException();
      }
    }

    @Override
    public Writer writer() {
      return this;
    }

    @Override
    public void accept(String id, Message message) throws IOException {
      Files.writeString(
          folder.resolve("rows"), new String(message.value(), UTF_8) + "\n", CREATE, APPEND);
    }

    @Override
    public void flush() {}
  }
}
