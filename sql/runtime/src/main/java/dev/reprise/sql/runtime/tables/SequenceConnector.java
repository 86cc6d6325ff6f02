package dev.reprise.sql.runtime.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.Source;
import java.util.List;

/**
 * Gives the numbers from 0 as one partition of JSON Lines, such as <code>{"row":0}</code>. The URL
 * {@code sequence://N} ends after N of them, and {@code sequence://endless} never does.
 */
public final class SequenceConnector implements Connector {
  private static final int MOST_A_READ = 1000;

  /** One record of such an input. */
  public record Numbered(long row) {}

  @Override
  public String scheme() {
    return "sequence";
  }

  @Override
  public Source source(Address address) {
    return new Numbers(
        address.place().equals("endless") ? Long.MAX_VALUE : Long.parseLong(address.place()));
  }

  private record Numbers(long count) implements Source {
    @Override
    public boolean bounded() {
      return count != Long.MAX_VALUE;
    }

    @Override
    public List<Partition> plan() {
      return List.of(new Partition("rows", Cursor.START, count));
    }

    @Override
    public Reader open(Partition partition, Cursor from) {
      return new Reader() {
        private long next = from.offset();

        @Override
        public Status read(int limit, Receiver into) {
          var lines = new StringBuilder();
          for (int i = 0; i < Math.min(limit, MOST_A_READ) && next < count; i++) {
            lines.append("{\"row\":").append(next++).append("}\n");
          }
          byte[] bytes = lines.toString().getBytes(UTF_8);
          into.lines(bytes, 0, bytes.length);
          return next < count ? Status.MORE : Status.ENDED;
        }

        @Override
        public Cursor cursor() {
          return new Cursor(next, "");
        }
      };
    }
  }
}
