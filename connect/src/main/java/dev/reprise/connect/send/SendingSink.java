package dev.reprise.connect.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.databind.util.RawValue;
import dev.reprise.api.Sender;
import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.ParallelSink;
import dev.reprise.connect.send.TimedClient.Line;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.host.Secrets;
import dev.reprise.store.Json;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Layout;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * Gives committed records to the pipeline's own clients. Shares go side by side, and within one a
 * batch is sent only once the batch before it has been taken, which keeps each task's order.
 */
final class SendingSink implements ParallelSink {
  /** Pauses double no further, unless the first is longer. */
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(10);

  private static final long BEAT_MILLIS = 1_000;

  private record RefusedRecord(String id, String reason, RawValue record) {}

  private final Address address;
  private final SendOptions options;
  private final Supplier<Dataflow> code;
  private final SentCounts sent;
  private final Queue<TimedClient> idle = new ConcurrentLinkedQueue<>();

  SendingSink(Address address, SendOptions options, Supplier<Dataflow> code, SentCounts sent) {
    this.address = address;
    this.options = options;
    this.code = code;
    this.sent = sent;
  }

  @Override
  public void check() throws IOException {
    if (options.refusedTo() != null) {
      Stores.open(options.refusedTo()).close();
    }
  }

  @Override
  public void publishShares(Output shares) throws IOException {
    Parallel.forEach(
        Thread::startVirtualThread,
        List.copyOf(shares.parts().stream().collect(groupingBy(Part::share)).values()),
        share -> {
          for (Part part : share) {
            new PartSending(shares, part).run();
          }
        });
  }

  @Override
  public Writer writer() {
    throw new IllegalArgumentException(
        "a client is given only committed records, so send:// takes no delivery option");
  }

  @Override
  public void close() {
    for (TimedClient each; (each = idle.poll()) != null; ) {
      each.close();
    }
  }

  /** One try at one part, from where this node last got to. */
  private final class PartSending {
    private final Part part;
    private final String publisher;
    private final SentCounts.PartAt key;
    private final List<Line> batch = new ArrayList<>();
    private long read;
    private long taken;

    PartSending(Output output, Part part) {
      this.part = part;
      publisher = output.publisher();
      String place = address.name() + " " + address.place() + " " + options.forClient();
      key = new SentCounts.PartAt(place, publisher, output.committed(), part.name());
      taken = sent.of(key);
    }

    void run() throws IOException {
      String end = Layout.endOfSentIds(part.name());
      part.readInto((id, message) -> {
        if (read++ >= taken) {
          byte[] value = message.value();
          batch.add(new Line(id + end, value == null ? "null" : new String(value, UTF_8)));
        }
        if (batch.size() == options.batch()) {
          flush();
        }
      });
      flush();
    }

    private void flush() throws IOException {
      if (!batch.isEmpty()) {
        deliver(List.copyOf(batch));
        batch.clear();
      }
    }

    private void deliver(List<Line> lines) throws IOException {
      try {
        sendWithRetries(lines);
      } catch (Sender.Refused refusal) {
        if (lines.size() > 1) {
          deliver(lines.subList(0, lines.size() / 2));
          deliver(lines.subList(lines.size() / 2, lines.size()));
          return;
        }
        setAside(lines.getFirst(), Secrets.redact(String.valueOf(refusal.getMessage())));
      }
      taken += lines.size();
      sent.reach(key, taken);
    }

    private void sendWithRetries(List<Line> lines) throws IOException, Sender.Refused {
      long pause = options.pause().toMillis();
      for (int retries = 0; ; retries++) {
        try {
          sendOnce(lines);
          return;
        } catch (InterruptedIOException e) {
          throw e;
        } catch (IOException e) {
          if (retries == options.retries()) {
            throw new IOException(
                "'%s' did not take the records from %s: %s"
                    .formatted(address.name(), lines.getFirst().id(), e.getMessage()));
          }
        }
        rest(pause);
        pause = Math.max(pause, Math.min(2 * pause, LONGEST_PAUSE.toMillis()));
      }
    }

    private void sendOnce(List<Line> lines) throws IOException, Sender.Refused {
      TimedClient client = idle.poll();
      if (client == null) {
        client = new TimedClient(code, address.name(), address.place(), options.forClient());
      }
      try {
        client.send(lines, options.timeout(), part::stillWorking);
      } catch (Sender.Refused refusal) {
        idle.add(client);
        throw refusal;
      } catch (IOException | RuntimeException e) {
        client.close();
        throw e;
      }
      idle.add(client);
    }

    private void rest(long millis) throws InterruptedIOException {
      try {
        for (long left = millis; left > 0; left -= BEAT_MILLIS) {
          part.stillWorking();
          Thread.sleep(Math.min(left, BEAT_MILLIS));
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
    }

    private void setAside(Line line, String reason) throws IOException {
      if (options.refusedTo() == null) {
        throw new IOException(
            "'%s' refused the record %s: %s. To set such records aside, run `reprise upgrade %s --out '%1$s=URL' --redirect %1$s` with refused-to=FOLDER in the URL"
                .formatted(address.name(), line.id(), reason, address.pipeline()));
      }
      var record = new RefusedRecord(line.id(), reason, new RawValue(line.json()));
      try (Store folder = Stores.open(requireNonNull(options.refusedTo()))) {
        folder.put(
            "%s-%s-%s.json".formatted(publisher, address.name(), line.id()),
            ByteBuffer.wrap(Json.bytes(record)),
            ByteBuffer.wrap(new byte[] {'\n'}));
      }
      LoggerFactory.getLogger(SendingSink.class)
          .warn("The output {} refused {}, which is set aside", address, line.id());
    }
  }
}
