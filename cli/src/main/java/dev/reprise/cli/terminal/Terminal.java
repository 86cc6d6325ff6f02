package dev.reprise.cli.terminal;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.store.Json;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Standard output carries a command's results and nothing else; notes go to standard error. */
public final class Terminal {
  /** Unlike {@code System.out}, this throws when a write fails. */
  public static final OutputStream RESULTS =
      new FileOutputStream(FileDescriptor.out) {
        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          try {
            super.write(bytes, offset, length);
          } catch (IOException e) {
            if ("Broken pipe".equals(e.getMessage())) {
              System.exit(Exit.READER_GONE);
            }
            throw e;
          }
        }
      };

  private Terminal() {}

  /**
   * Sends whatever a pipeline's own code prints to standard error, which that code can't close. The
   * log and stack traces go there an entry at a time, and without secrets.
   */
  public static void claimStandardOutput() {
    var shared =
        new PrintStream(new RedactedLines(System.err), false, System.err.charset()) {
          @Override
          public void print(@Nullable String text) {
            super.print(text);
            flush();
          }

          @Override
          public void close() {
            flush();
          }

          @Override
          public void println(@Nullable String line) {
            super.println(Harmless.entry(String.valueOf(line)));
          }

          @Override
          public void println(@Nullable Object line) {
            println(String.valueOf(line));
          }
        };
    System.setErr(shared);
    System.setOut(shared);
  }

  public static PrintWriter writer() {
    return new PrintWriter(RESULTS, true, UTF_8);
  }

  /** Any result may quote a record. In JSON, what is spelt out means the same. */
  public static synchronized void print(Object line) {
    try {
      byte[] bytes = (Harmless.lines(String.valueOf(line)) + "\n").getBytes(UTF_8);
      RESULTS.write(bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void note(Object line) {
    System.err.print(Harmless.lines(String.valueOf(line)) + "\n");
  }

  public static String json(Object value) {
    return new String(Json.bytes(value), UTF_8);
  }

  /** A word of a command that is offered for pasting into a shell. */
  public static String quoted(String word) {
    return word.matches("[\\w./:=@+,-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
  }
}
