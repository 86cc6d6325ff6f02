package dev.reprise.faults.kafka;

import dev.reprise.api.Message;
import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Source;
import dev.reprise.kafka.KafkaConnector;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/** A topic's only partition, read from a cursor to its end with no pipeline. */
final class Tail implements Source.Receiver {
  final List<Long> offsets = new ArrayList<>();
  final Source.Cursor end;
  final Optional<String> holdUp;

  Tail(String place, Map<String, String> options, Source.Cursor from) throws IOException {
    try (Source source = new KafkaConnector().source(new Address(place, options, "test", "in"))) {
      Source.Reader reader = source.open(source.plan().getFirst(), from);
      while (reader.read(100, this) != Source.Status.CAUGHT_UP) {
        LockSupport.parkNanos(1_000_000);
      }
      end = reader.cursor();
      holdUp = source.holdUp();
    }
  }

  @Override
  public void message(long offset, Message message) {
    offsets.add(offset);
  }

  @Override
  public void lines(byte[] array, int from, int to) {
    throw new AssertionError();
  }

  @Override
  public void context(byte[] context) {
    throw new AssertionError();
  }

  @Override
  public long recordsBefore() {
    return offsets.size();
  }
}
