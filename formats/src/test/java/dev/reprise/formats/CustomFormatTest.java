package dev.reprise.formats;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Format;
import dev.reprise.api.LookupFailed;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.BadLine;
import dev.reprise.data.record.Rule;
import dev.reprise.formats.protobuf.InputUse;
import java.io.IOException;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.Test;

class CustomFormatTest {
  private final LookupFailed outage = new LookupFailed("the service is away", false);

  @Test
  void aLookupThatFailsIsNoFaultOfTheRecord() {
    assertThatThrownBy(() -> decode(outage, Rule.CURRENT)).isSameAs(outage);
    assertThatThrownBy(() -> decode(new ExecutionException(outage), Rule.CURRENT)).isSameAs(outage);
    assertThatThrownBy(() -> decode(new IOException("too short"), Rule.CURRENT))
        .isInstanceOf(BadLine.class);
  }

  @Test
  void inACaptureOfAnEarlierReleaseItStillMakesABadRecord() {
    assertThatThrownBy(() -> decode(outage, 3)).isInstanceOf(BadLine.class);
  }

  private static void decode(Exception thrown, int rules) {
    var format =
        new Format.Custom<String>() {
          @Override
          public String decode(byte[] bytes) throws Exception {
            throw thrown;
          }

          @Override
          public byte[] encode(String record) throws Exception {
            throw thrown;
          }
        };
    new InputFormats(rules, InputUse.UNKNOWN).of(format, String.class).decode(Bytes.EMPTY);
  }
}
