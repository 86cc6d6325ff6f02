package dev.reprise.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.cli.terminal.Terminal;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;

class TerminalTest {
  @Test
  @SuppressWarnings("ClosingStandardOutputStreams") // As a pipeline's code may.
  void codeThatClosesTheStandardStreamsDoesNotEndTheLog() {
    PrintStream out = System.out;
    PrintStream err = System.err;
    var log = new ByteArrayOutputStream();
    try {
      System.setErr(new PrintStream(log, true, UTF_8));
      Terminal.claimStandardOutput();

      System.out.close();
      System.err.close();
      System.err.print("still here");
    } finally {
      System.setOut(out);
      System.setErr(err);
    }
    assertThat(log.toString(UTF_8)).isEqualTo("still here");
  }
}
