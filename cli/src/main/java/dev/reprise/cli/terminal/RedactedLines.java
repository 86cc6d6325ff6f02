package dev.reprise.cli.terminal;

import dev.reprise.host.Secrets;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;

/**
 * Hides secrets in what passes. Text waits for a line's end or a flush, since writers cut it
 * anywhere.
 */
final class RedactedLines extends OutputStream {
  private static final int LONGEST_LINE_BYTES = 1 << 20;

  private final PrintStream target;
  private final ByteArrayOutputStream waiting = new ByteArrayOutputStream();

  RedactedLines(PrintStream target) {
    this.target = target;
  }

  @Override
  public void write(int one) {
    write(new byte[] {(byte) one}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    waiting.write(bytes, offset, length);
    if ((length > 0 && bytes[offset + length - 1] == '\n') || waiting.size() > LONGEST_LINE_BYTES) {
      flush();
    }
  }

  @Override
  public synchronized void flush() {
    String text = waiting.toString(target.charset());
    String shown = Secrets.redact(text);
    target.writeBytes(
        shown.equals(text) ? waiting.toByteArray() : shown.getBytes(target.charset()));
    waiting.reset();
    target.flush();
  }
}
