package dev.reprise.replay.verify;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Records;
import dev.reprise.data.record.SourceLines;
import dev.reprise.formats.decoding.RecordLines;
import dev.reprise.formats.framing.FileText;
import dev.reprise.formats.framing.Framing;
import dev.reprise.replay.CannotVerify;
import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads one recorded file for code that cuts files in another way than production's did. The log
 * gives the file's bytes back, and the {@link Framing} that a node would use cuts them.
 */
public final class Reframing {
  /** An offset for a file that is met somewhere after its header. */
  private static final long PAST_THE_HEADER = Integer.MAX_VALUE;

  private final Plan.Operator source;
  private final String name;

  /** Null for JSON Lines. */
  private final @Nullable Framing framing;

  private final FileText uncut = new FileText();
  private long offset;

  /** Whether the next lines may lack those that production read together with them. */
  private boolean startsAnExcerpt;

  /**
   * Starts at the first lines of the file that there are.
   *
   * @throws CannotVerify if the code needs a header, and neither these lines nor production have it
   */
  public Reframing(Plan.Operator source, String name, LogEntry.Lines first) throws CannotVerify {
    this.source = source;
    this.name = name;
    Encoding encoding = source.encoding();
    this.framing = encoding == null ? null : Framing.of(encoding);
    if (framing != null && first.firstLine() > 1) {
      offset = PAST_THE_HEADER;
      var header = new ByteWriter();
      header.write(first.context().toArray());
      header.writeByte('\n');
      if (!framing.readHeader(Bytes.of(header), false)) {
        throw refusal(
            "it needs the file's header, which is not among these lines. Use `try` or a whole"
                + " task's bundle, from the epoch that read the file's first line, or read"
                + " the input again with `reprise fork --from-epoch`");
      }
    }
  }

  /** The same for a bundle, which may have only some of a read's lines. */
  static Reframing ofExcerpt(Plan.Operator source, String name, LogEntry.Lines first)
      throws CannotVerify {
    var file = new Reframing(source, name, first);
    file.startsAnExcerpt = true;
    return file;
  }

  /**
   * Whether the code would not have been given the lines that production was.
   *
   * @throws CannotVerify if so, and either of them reads files that are not text
   */
  public static boolean isNeeded(Plan.Operator was, Plan.Operator is) throws CannotVerify {
    Encoding before = cutting(was.encoding());
    Encoding now = cutting(is.encoding());
    if (Objects.equals(before, now)) {
      return false;
    } else if (isText(before) && isText(now)) {
      return true;
    }
    throw new CannotVerify(
        "the files of %s would be cut into records in another way, and only production's records were recorded. Read the input again with `reprise fork --from-epoch`"
            .formatted(is.name()));
  }

  /** As much of an encoding as decides how a file is cut. */
  private static @Nullable Encoding cutting(@Nullable Encoding encoding) {
    return switch (encoding) {
      case null -> null;
      case Encoding.Lines lines -> lines;
      case Encoding.Csv csv ->
          new Encoding.Csv(csv.separator(), csv.header() == null ? null : "", csv.columns());
      case Encoding.Avro _ -> new Encoding.Avro("", null);
      case Encoding.Delimited _, Encoding.Protobuf _, Encoding.Registered _ ->
          new Encoding.Delimited();
    };
  }

  private static boolean isText(@Nullable Encoding encoding) {
    return encoding == null || Framing.of(encoding).isLines();
  }

  /**
   * What the code's reader would give once it had the bytes of production's next read. Each line
   * keeps its number. A row that is not yet whole is held back, and comes with a later read.
   */
  public LogEntry.Lines cut(LogEntry.Lines read, boolean framed) throws IOException, CannotVerify {
    long firstLine = read.firstLine() - uncut.lines();
    var out = new ByteWriter();
    var recorded = new FileText.Recorded(read.lines(), framed ? read.returns() : Bytes.EMPTY);
    for (Bytes tooLong; (tooLong = uncut.append(recorded)) != null; ) {
      cutRows(false, out);
      if (holdsLines() || (framing != null && !framing.readHeader(Bytes.EMPTY, false))) {
        throw refusal("it needs a line that was too long to be recorded");
      }
      out.write(tooLong.array(), tooLong.from(), tooLong.length());
    }
    if (startsAnExcerpt && framing != null && framing.needsNeighbours(uncut.bytes(), firstLine)) {
      throw refusal(
          "only the lines around line %d show whether it is a title or a header. Use `try`"
              .formatted(firstLine));
    }
    startsAnExcerpt = false;
    cutRows(read.then() == LogEntry.Lines.Then.ENDED || uncut.endsInsideALine(), out);
    return new LogEntry.Lines(
        read.partition(),
        read.name(),
        read.offset(),
        firstLine,
        read.then(),
        header(),
        Bytes.of(out));
  }

  private void cutRows(boolean last, ByteWriter out) throws IOException, CannotVerify {
    Bytes text = uncut.bytes();
    if (framing == null) {
      out.write(RecordLines.escaped(text).toArray());
      uncut.drop(text.length());
      return;
    }
    int from = 0;
    while (from < text.length() && framing.readHeader(text, last)) {
      var seen = new Bytes(text.array(), from, Math.min(text.to(), from + Records.MAX_BYTES));
      int used = framing.cut(seen, offset, last && seen.to() == text.to(), 1, out);
      if (used == 0) {
        break;
      } else if (uncut.hasUnknownLineEnd(from, from + used - 1)) {
        throw refusal(
            "a cell would hold a line end that the capture does not record exactly. Read the input"
                + " again with `reprise fork --from-epoch`");
      }
      from += used;
      offset += used;
    }
    uncut.drop(from);
  }

  /** Empty if the format has none, or if it is yet to come. */
  public Bytes header() {
    return framing == null ? Bytes.EMPTY : Bytes.of(framing.context());
  }

  public boolean holdsLines() {
    return uncut.bytes().length() > 0;
  }

  /** Call it where the recorded lines end, or leave some out. */
  public void checkWhole() throws CannotVerify {
    if (holdsLines()) {
      throw refusal(
          "the recorded lines end inside a row's quotes. Use `try` or `repair` up to an epoch that"
              + " has the row's end, or read the input again with `reprise fork --from-epoch`");
    }
  }

  /** The first so many lines. */
  public static Bytes first(long count, Bytes lines) {
    var cursor = new SourceLines(lines);
    cursor.skip(count);
    return new Bytes(lines.array(), lines.from(), cursor.position());
  }

  CannotVerify refusal(String why) {
    return new CannotVerify(
        "with this code, %s of %s would be cut into records in another way, and %s"
            .formatted(name, source.name(), why));
  }
}
