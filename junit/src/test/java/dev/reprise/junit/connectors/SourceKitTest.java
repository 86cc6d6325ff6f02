package dev.reprise.junit.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Message;
import dev.reprise.api.connect.Source;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SourceKitTest {
  private static final List<String> NUMBERS =
      IntStream.range(0, 100).mapToObj(Integer::toString).toList();

  /** Its cursors are {@code slip} records off. */
  private record Counter(int slip) implements Source {
    @Override
    public boolean bounded() {
      return true;
    }

    @Override
    public List<Partition> plan() {
      return List.of(new Partition("all", Cursor.START, NUMBERS.size()));
    }

    @Override
    public Reader open(Partition partition, Cursor from) {
      return new Reader() {
        private long next = from.offset();

        @Override
        public Status read(int limit, Receiver into) {
          for (long end = Math.min(next + limit, partition.end()); next < end; next++) {
            into.message(next, Message.of(Long.toString(next).getBytes(UTF_8)));
          }
          return next < partition.end() ? Status.MORE : Status.ENDED;
        }

        @Override
        public Cursor cursor() {
          return new Cursor(next + slip, "");
        }
      };
    }
  }

  @Test
  void onlyASourceWithExactCursorsPasses() throws Exception {
    SourceKit.assertReadsOnce(() -> new Counter(0), NUMBERS, 1);
    assertThatThrownBy(() -> SourceKit.assertReadsOnce(() -> new Counter(1), NUMBERS, 1))
        .hasMessageMatching(".*lost \\[\\d.*given \\[]");
    assertThatThrownBy(() -> SourceKit.assertReadsOnce(() -> new Counter(-1), NUMBERS, 1))
        .hasMessageMatching(".*given \\[\\d.*");
  }
}
