package dev.reprise.data.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import org.junit.jupiter.api.Test;

class LargeRowsTest {
  @Test
  void neitherEndOfARouteKeepsRoomForItsLargestRecord() {
    var key = new ByteWriter();
    key.writeZigzag(1);
    var route = new RowWriter(RowLayout.WHOLE);
    route.begin(0, key);
    route.beginPiece().write(new byte[2_000_000]);
    route.endPiece(Rows.VALUE);
    route.end(64 << 10);
    var consumer = new Rows();

    consumer.load(new RowPacker().pack(route));
    consumer.moveTo(0);
    assertThat(consumer.value().remaining()).isEqualTo(2_000_000);
    consumer.load(Bytes.EMPTY);

    assertThat(route.pieces.array().length).isLessThan(64 << 10);
    assertThat(consumer.pieces.array().length).isLessThan(64 << 10);
  }
}
