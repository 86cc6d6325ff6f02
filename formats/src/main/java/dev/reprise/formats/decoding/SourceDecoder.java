package dev.reprise.formats.decoding;

import dev.reprise.api.Format;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.BadLine;
import dev.reprise.data.json.JsonLines;
import dev.reprise.data.json.LineReader;
import dev.reprise.data.record.Rule;
import dev.reprise.formats.skeleton.LinePacker;
import dev.reprise.formats.skeleton.SkeletonLearner;
import dev.reprise.formats.skeleton.SkeletonReader;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decodes one task's lines, a read at a time, and packs them for its log on the way. */
public final class SourceDecoder<T> {
  private final LinePacker packer;
  private final Decoder<T> decoder;
  private final RecordLines<T> any;
  private final LineReader<T> plain;
  private @Nullable SkeletonReader<?> json;

  /**
   * Refuses a type that the format can't hold.
   *
   * @param rules the version of the {@link Rule}s to read by
   * @param learner gives the source's learner, for the type that it has as JSON
   */
  public SourceDecoder(
      Format<? super T> format,
      Class<T> type,
      int rules,
      Function<Class<?>, SkeletonLearner> learner,
      Decoders others) {
    packer = new LinePacker(format);
    decoder =
        !Rule.FOREIGN_FIELDS.isIn(rules)
            ? others.withJson(format, type, it -> JsonLines.reader(it, rules))
            : others.withJson(
                format,
                type,
                it ->
                    JsonLines.converting(
                        it,
                        known ->
                            json =
                                new SkeletonReader<>(
                                    JsonLines.reader(known, rules), learner.apply(known), packer)));
    any = new RecordLines<>(decoder);
    SkeletonReader<?> made = json;
    if (decoder instanceof JsonDecoder) {
      plain = made == null ? JsonLines.reader(type, rules) : JsonLines.converting(type, _ -> made);
    } else if (decoder instanceof MendingDecoder && made != null) {
      LineReader<T> strict = JsonLines.converting(type, _ -> made);
      plain = line -> readOrMend(strict, line);
    } else {
      plain = any;
    }
  }

  private @Nullable T readOrMend(LineReader<T> strict, ByteReader line) {
    int start = line.position();
    try {
      return strict.read(line);
    } catch (BadLine _) {
      line.position(start);
      return any.read(line);
    }
  }

  /** Reads any line. */
  public LineReader<T> any() {
    return any;
  }

  /** Reads a line for which {@link RecordLines#mayBeWrapped} is false, and may be quicker. */
  public LineReader<T> plain() {
    return plain;
  }

  /** Has an action follow each tombstone that the format passes over. */
  public void onSkippedTombstone(Runnable action) {
    any.onSkippedTombstone = action;
  }

  /** See {@link Decoder#tookShortRow}. */
  public boolean tookShortRow() {
    return decoder.tookShortRow();
  }

  public LinePacker packer() {
    return packer;
  }

  /** Precedes the lines of each read, with what the format needs to decode them. */
  public void begin(Bytes context, Bytes lines) {
    any.context(context);
    packer.begin(lines);
    if (json != null) {
      json.begin(lines);
    }
  }

  /** Follows the lines of each read. */
  public void end() {
    if (json != null) {
      json.end();
    }
  }
}
