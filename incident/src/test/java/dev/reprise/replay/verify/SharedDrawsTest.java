package dev.reprise.replay.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.replay.bundle.Event;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SharedDrawsTest {
  private static Bytes at(long... times) {
    var all = new ByteWriter();
    for (long time : times) {
      all.write(Event.record(Bytes.EMPTY, time, new byte[0]).toArray());
    }
    return Bytes.of(all);
  }

  /** Events 0 to 2 are records at the times 10, 20 and 20, and events 3 and 4 are their timers. */
  @ParameterizedTest
  @CsvSource({"2,4,true", "2,3,false", "3,4,false"})
  void onlyATimerThatLacksARecordAndDrawsIsShifted(int kept, long drawer, boolean shifted) {
    var draws = new SharedDraws();
    draws.noteInput(at(10, 20, 20), 0, Set.copyOf(LongStream.range(0, kept).boxed().toList()));
    draws.noteDraw(drawer);
    assertThat(draws.areShifted(at(10, 20), 3)).isEqualTo(shifted);
  }
}
