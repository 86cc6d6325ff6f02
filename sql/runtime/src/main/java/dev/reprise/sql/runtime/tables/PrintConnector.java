package dev.reprise.sql.runtime.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.reprise.api.Message;
import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.Sink;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/** Prints each record as it is made, on {@code print://out} or {@code print://err} of its node. */
public final class PrintConnector implements Connector {
  private static final Pattern CONTROLS =
      Pattern.compile("[\\p{Cc}\\u202a-\\u202e\\u2066-\\u2069]");

  /** Control characters are spelt out, so that a row is one line and can't command a terminal. */
  public static String line(String prefix, int weight, List<String> values) {
    return CONTROLS
        .matcher(prefix + (weight > 0 ? "+I" : "-D") + values)
        .replaceAll(it -> "\\\\u" + HexFormat.of().toHexDigits(it.group().charAt(0)));
  }

  @Override
  public String scheme() {
    return "print";
  }

  @Override
  public Sink sink(Address address) {
    return new Printing(
        new FileOutputStream(
            address.place().equals("err") ? FileDescriptor.err : FileDescriptor.out));
  }

  private record Printing(OutputStream out) implements Sink, Sink.Writer {

    @Override
    public void accept(String id, Message message) throws IOException {
      String line = new String(requireNonNull(message.value()), UTF_8);
      synchronized (Printing.class) {
        out.write((line + "\n").getBytes(UTF_8));
      }
    }

    @Override
    public void publish(Output output) throws IOException {
      for (Part part : output.parts()) {
        part.readInto(this);
      }
    }

    @Override
    public Sink.Writer writer() {
      return this;
    }

    @Override
    public void flush() {}
  }
}
