package dev.reprise.capture.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.record.Records;
import dev.reprise.fixtures.Fuzz;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A damaged trace is refused as malformed, or is one that can be counted. */
class TraceFuzzTest {
  private static final int ROUTES = 5;

  private static Trace trace(int events, int outputs) {
    var trace = new Trace.Builder();
    for (int event = 0; event < events; event++) {
      for (int output = 0; output < outputs; output++) {
        trace.output((event + output) % ROUTES);
      }
      trace.end(new Fingerprint(event * 0x2500_0000_0000_0001L, Long.SIZE));
    }
    return trace.build();
  }

  /** The fourth trace is of one timer, and the fifth of five. */
  private static Bytes fired(int trace) {
    var timers = new ByteWriter();
    for (int left = List.of(0, 0, 0, 1, 5).get(trace); left > 0; left--) {
      Records.begin(timers, new byte[] {(byte) left}, 0, 1, 0);
    }
    return Bytes.of(timers);
  }

  @Test
  void damageToOneTraceOfASegment() {
    List<Trace> traces = List.of(trace(3, 1), trace(4, 1), trace(2, 2), trace(1, 0), trace(5, 2));
    var writer = new TraceCodec();
    var reader = new TraceCodec();
    List<byte[]> packed = new ArrayList<>();
    for (Trace trace : traces) {
      var out = new ByteWriter();
      writer.write(trace, TimerHashes.ofKeys(fired(packed.size())), new ByteWriter(), out);
      assertThat(reader.read(Bytes.of(out.toArray()), fired(packed.size()))).isEqualTo(trace);
      packed.add(out.toArray());
    }
    Fuzz.run(
        2000,
        fuzz -> {
          int damaged = fuzz.oneOf(List.of(0, 1, 2, 3, 4));
          var codec = new TraceCodec();
          try {
            for (int i = 0; i < packed.size(); i++) {
              byte[] bytes = i == damaged ? fuzz.damage(packed.get(i)) : packed.get(i);
              Trace trace = codec.read(Bytes.of(bytes), fired(i));
              int events = trace.count(new long[ROUTES]);
              assertThat(trace.outputs(events)).isNotNegative();
            }
          } catch (Malformed refusal) {
            assertThat(refusal).message().isNotBlank();
          }
        });
  }
}
