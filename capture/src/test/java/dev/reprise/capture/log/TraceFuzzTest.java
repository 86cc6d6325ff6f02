package dev.reprise.capture.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.fixtures.Fuzz;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A damaged trace is refused as malformed, or is one that can be counted. */
class TraceFuzzTest {
  private static final int ROUTES = 5;

  private static Trace trace(int events, int outputs) {
    var symbols =
        ByteBuffer.allocate(events * (outputs + 1) * Trace.SYMBOL_BYTES)
            .order(ByteOrder.LITTLE_ENDIAN);
    for (int event = 0; event < events; event++) {
      for (int output = 0; output < outputs; output++) {
        symbols.putShort((short) ((event + output) % ROUTES));
      }
      symbols.putShort((short) (Trace.END + event * 37 % 256));
    }
    return new Trace(
        Bytes.of(symbols.array()), Long.BYTES, Bytes.of(new byte[events * Long.BYTES]));
  }

  @Test
  void damageToOneTraceOfASegment() {
    List<Trace> traces = List.of(trace(3, 1), trace(4, 1), trace(2, 2), trace(1, 0), trace(5, 2));
    var writer = new TraceCodec();
    var reader = new TraceCodec();
    List<byte[]> packed = new ArrayList<>();
    for (Trace trace : traces) {
      var out = new ByteWriter();
      writer.write(trace, packed.size() > 2, out);
      packed.add(out.toArray());
      assertThat(reader.read(Bytes.of(out.toArray()))).isEqualTo(trace);
    }
    Fuzz.run(
        2000,
        fuzz -> {
          int damaged = fuzz.oneOf(List.of(0, 1, 2, 3, 4));
          var codec = new TraceCodec();
          try {
            for (int i = 0; i < packed.size(); i++) {
              byte[] bytes = i == damaged ? fuzz.damage(packed.get(i)) : packed.get(i);
              Trace trace = codec.read(Bytes.of(bytes));
              int events = trace.count(new long[ROUTES]);
              assertThat(trace.outputs(events)).isNotNegative();
            }
          } catch (Malformed refusal) {
            assertThat(refusal).message().isNotBlank();
          }
        });
  }
}
