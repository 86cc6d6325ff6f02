package dev.reprise.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

class SurveysTest {
  @Test
  void anotherNodeAnswersIfOneIsLostHalfWay() throws IOException {
    assertThat(Surveys.firstReply(List.of("lost", "well"), SurveysTest::reply))
        .asString(UTF_8)
        .isEqualTo("well");
  }

  @Test
  void aFailureOfSeveralNodesIsPassedOn() {
    var nodes = List.of("lost 1", "lost 2", "lost 3", "well");
    assertThatIOException()
        .isThrownBy(() -> Surveys.firstReply(nodes, SurveysTest::reply))
        .withMessage("lost 3");
  }

  private static InputStream reply(String node) {
    var end =
        new InputStream() {
          @Override
          public int read(byte[] into, int from, int length) throws IOException {
            return read();
          }

          @Override
          public int read() throws IOException {
            if (node.startsWith("lost")) {
              throw new IOException(node);
            }
            return -1;
          }
        };
    return new SequenceInputStream(new ByteArrayInputStream(node.getBytes(UTF_8)), end);
  }
}
