package dev.reprise.connect.source;

import static dev.reprise.api.connect.Source.Status.CAUGHT_UP;
import static dev.reprise.api.connect.Source.Status.MORE;
import static dev.reprise.api.connect.Source.Status.WAITING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.connect.Source;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One partition of a user's source, which is idle after 3 s. */
class QuietTimeTest {
  private enum Gives {
    NOTHING,
    TOMBSTONE,
    RECORD
  }

  private Gives gives;
  private Source.Status status;
  private SourceIntake intake;

  private final class Scripted implements Source {
    @Override
    public boolean bounded() {
      return false;
    }

    @Override
    public List<Partition> plan() {
      return List.of(new Partition("only", Cursor.START, 0));
    }

    @Override
    public Reader open(Partition partition, Cursor from) {
      return new Reader() {
        @Override
        public Cursor cursor() {
          return from;
        }

        @Override
        public Status read(int limit, Receiver into) {
          if (gives != Gives.NOTHING) {
            into.lines(new byte[] {'\n'}, 0, 1);
          }
          return status;
        }
      };
    }
  }

  @BeforeEach
  void open() throws IOException {
    List<Plan.Partition> partitions = List.of(new Plan.Partition("only", 0));
    var operator =
        new Plan.Operator("in", Plan.Kind.SOURCE, 1, "", null, null, List.of(), partitions);
    var task = new Plan.Task(0, operator, 0);
    intake = new SourceIntake(new Scripted(), task, List.of(), Duration.ofSeconds(3), _ -> {});
  }

  private boolean idleAfter(long second, Gives what, Source.Status then) throws IOException {
    gives = what;
    status = then;
    intake.read(0, 1, second * 1_000_000_000, () -> what == Gives.TOMBSTONE);
    return intake.idle();
  }

  @Test
  void quietTimeAddsUpBetweenTombstones() throws IOException {
    for (int second = 0; second < 6; second++) {
      assertThat(idleAfter(second, Gives.TOMBSTONE, MORE)).isFalse();
      assertThat(idleAfter(second, Gives.NOTHING, CAUGHT_UP)).isEqualTo(second >= 3);
    }
  }

  @Test
  void soItDoesIfEveryReadHasOne() throws IOException {
    for (int second = 0; second < 6; second++) {
      assertThat(idleAfter(second, Gives.TOMBSTONE, CAUGHT_UP)).isEqualTo(second >= 3);
    }
  }

  @Test
  void neitherABacklogNorAnOutageIsQuietTime() throws IOException {
    idleAfter(0, Gives.NOTHING, CAUGHT_UP);
    idleAfter(1, Gives.TOMBSTONE, MORE);
    assertThat(idleAfter(50, Gives.NOTHING, CAUGHT_UP)).isFalse();
    idleAfter(90, Gives.NOTHING, WAITING);
    assertThat(idleAfter(100, Gives.NOTHING, CAUGHT_UP)).isFalse();
    assertThat(idleAfter(102, Gives.NOTHING, CAUGHT_UP)).isTrue();
  }

  @Test
  void aRecordStartsItAgain() throws IOException {
    idleAfter(0, Gives.NOTHING, CAUGHT_UP);
    idleAfter(2, Gives.RECORD, CAUGHT_UP);
    idleAfter(2, Gives.NOTHING, CAUGHT_UP);
    assertThat(idleAfter(4, Gives.NOTHING, CAUGHT_UP)).isFalse();
    assertThat(idleAfter(5, Gives.NOTHING, CAUGHT_UP)).isTrue();
  }
}
