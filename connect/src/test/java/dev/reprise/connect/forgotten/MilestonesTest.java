package dev.reprise.connect.forgotten;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.formats.framing.Framing;
import dev.reprise.store.manifest.Encoding;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class MilestonesTest {
  @Test
  void theChecksumsOfRecordsBeginOnlyAtTheStartOfAFile() throws IOException {
    Framing framing = Framing.of(new Encoding.Delimited());
    Bytes record = Bytes.of(new byte[] {2, 'a', 'b'});
    var without = new Milestones(100, "", "");

    assertThat(without.plusRecords(0, 0, record, framing).records()).isNotEmpty();
    assertThat(without.plusRecords(3, 7, record, framing).records()).isEmpty();
  }
}
