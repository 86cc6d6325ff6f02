package dev.reprise.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.cli.terminal.FormatOption;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.cluster.protocol.PipelineStatus;
import dev.reprise.store.manifest.Crash;
import dev.reprise.store.manifest.Setbacks;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class TerminalTest {
  private static final String FORGERY = "\u001b[2J\u009b\r\u202e\nother: running";

  @Test
  @SuppressWarnings("ClosingStandardOutputStreams") // As a pipeline's code may.
  void codeThatClosesTheStandardStreamsDoesNotEndTheLog() {
    String log =
        logOf(() -> {
          System.out.close();
          System.err.close();
          System.err.print("still here");
        });
    assertThat(log).isEqualTo("still here");
  }

  @Test
  void aRecordCannotForgeTheLog() {
    assertHarmless(logOf(() -> LoggerFactory.getLogger("any").error("failed on {}", FORGERY)));
    assertHarmless(logOf(() -> new Exception(FORGERY).printStackTrace(System.err)));
  }

  @Test
  void aRecordCannotForgeStatus() {
    var crash = new Crash(1, 1, 0, "read", 0, FORGERY, FORGERY, null);
    var status =
        new PipelineStatus(
            "p",
            PipelineStatus.State.RESTARTING,
            "node",
            List.of(),
            1,
            1,
            0,
            0,
            0,
            List.of(),
            0,
            0,
            0,
            0,
            0,
            0,
            0,
            List.of(),
            0,
            null,
            List.of(),
            List.of(),
            null,
            Setbacks.NONE,
            FORGERY,
            crash);
    assertHarmless(new FormatOption().of(status));
  }

  @Test
  void notesAndResultsKeepTheirLinesButNoEscape() {
    assertThat(logOf(() -> Terminal.note("a\u001b\nb"))).isEqualTo("a\\u001b\nb\n");
    assertThat(new FormatOption().of("a\u001b\t,\r\nb")).isEqualTo("a\\u001b\t,\r\nb");
  }

  private static void assertHarmless(String text) {
    assertThat(text)
        .contains("other: running")
        .doesNotContain("\u001b", "\u009b", "\r", "\u202e", "\nother");
  }

  private static String logOf(Runnable work) {
    PrintStream out = System.out;
    PrintStream err = System.err;
    var log = new ByteArrayOutputStream();
    try {
      System.setErr(new PrintStream(log, true, UTF_8));
      Terminal.claimStandardOutput();
      work.run();
    } finally {
      System.setOut(out);
      System.setErr(err);
    }
    return log.toString(UTF_8);
  }
}
