package dev.reprise.connect.rolling;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.reprise.api.Message;
import dev.reprise.api.connect.FileFormat;
import dev.reprise.api.connect.RollingFiles;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.TableRow;
import dev.reprise.connect.rolling.CommitLog.Draft;
import dev.reprise.formats.table.PartitionPath;
import dev.reprise.store.manifest.Encoding;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Sorts some parts' records into partitions, and writes them as drafts. */
final class DraftWriter {
  /**
   * A file has only one of each. In another attempt a key may have been on another node, whose
   * files must be able to come between.
   */
  private record Layout(@Nullable RowSchema schema, @Nullable Encoding encoding, long attempt) {}

  private final RollingOptions options;
  private final @Nullable FileFormat format;
  private final Map<Sink.Part, DraftFile.Place> places;
  private final List<Draft> drafts = Collections.synchronizedList(new ArrayList<>());

  DraftWriter(
      RollingOptions options, @Nullable FileFormat format, Map<Sink.Part, DraftFile.Place> places) {
    this.options = options;
    this.format = format;
    this.places = places;
  }

  /** Refuses records that could not be written. */
  static void check(RollingOptions options, @Nullable FileFormat format, @Nullable RowSchema schema)
      throws IOException {
    if (schema != null && !schema.key().isEmpty()) {
      throw new IllegalArgumentException(
          "its rows replace each other by a key, and files can only be added; write them to an"
              + " Iceberg table");
    }
    RowSplitter rows = schema == null ? null : new RowSplitter(schema, options);
    if (format == null) {
      var _ = MessageFile.compression(options.compression());
    } else if (rows == null) {
      throw new IllegalArgumentException(
          "format=%s needs rows: write records with writeTo(NAME) or Format.rows()"
              .formatted(format.name()));
    } else {
      format.writer(OutputStream.nullOutputStream(), rows.stored, options.compression()).close();
    }
  }

  List<Draft> write(List<Sink.Part> parts) throws IOException {
    Map<Layout, List<Sink.Part>> alike = new LinkedHashMap<>();
    for (Sink.Part part : parts) {
      var layout =
          part instanceof EncodedPart it
              ? new Layout(part.schema(), it.encoding(), it.attempt())
              : new Layout(part.schema(), null, 0);
      alike.computeIfAbsent(layout, _ -> new ArrayList<>()).add(part);
    }
    for (var each : alike.entrySet()) {
      Layout layout = each.getKey();
      check(options, format, layout.schema);
      RowSplitter rows = layout.schema == null ? null : new RowSplitter(layout.schema, options);
      if (format == null) {
        writeMessages(each.getValue(), rows, layout.encoding);
      } else {
        writeRows(each.getValue(), requireNonNull(rows), format);
      }
    }
    return drafts;
  }

  private RollingFiles<List<@Nullable Object>, DraftFile> files(
      Sink.Part first,
      String extension,
      RollingFiles.Maker<OutputStream, FileFormat.Writer> writer) {
    DraftFile.Place place = requireNonNull(places.get(first));
    var begun = new AtomicInteger();
    return new RollingFiles<>(
        options.fileBytes(),
        values ->
            new DraftFile(
                place,
                PartitionPath.of(
                        options.partitionBy(), values, place.newName(begun.getAndIncrement()))
                    + extension,
                writer,
                drafts::add));
  }

  private void writeRows(List<Sink.Part> parts, RowSplitter rows, FileFormat as)
      throws IOException {
    try (var files =
        files(
            parts.getFirst(),
            "." + as.name(),
            out -> as.writer(out, rows.stored, options.compression()))) {
      files.write(() -> {
        for (Sink.Part part : parts) {
          part.readRows(row -> writeRow(row, rows, files));
        }
      });
    }
  }

  private static void writeRow(
      TableRow row, RowSplitter rows, RollingFiles<List<@Nullable Object>, DraftFile> files)
      throws IOException {
    try {
      DraftFile file = files.next(rows.partitionOf(row));
      if (file != null) {
        file.writer.write(rows.storedOf(row));
      }
    } catch (IllegalArgumentException | ArithmeticException e) {
      throw new IOException("the record " + row.id() + " can't be written", e);
    }
  }

  private void writeMessages(
      List<Sink.Part> parts, @Nullable RowSplitter rows, @Nullable Encoding encoding)
      throws IOException {
    var compression = MessageFile.compression(options.compression());
    try (var files =
        files(
            parts.getFirst(),
            MessageFile.extension(encoding, compression),
            out -> new MessageFile(out, encoding, compression))) {
      files.write(() -> {
        for (Sink.Part part : parts) {
          writeMessagesOf(part, rows, files);
        }
      });
    }
  }

  private void writeMessagesOf(
      Sink.Part part,
      @Nullable RowSplitter rows,
      RollingFiles<List<@Nullable Object>, DraftFile> files)
      throws IOException {
    Queue<List<@Nullable Object>> partitions = new ArrayDeque<>();
    if (rows != null && !options.partitionBy().isEmpty()) {
      part.readRows(row -> partitions.add(rows.partitionOf(row)));
    }
    part.readInto((_, message) -> {
      DraftFile file =
          files.next(partitions.isEmpty() ? partitionOf(message) : partitions.remove());
      if (file != null) {
        file.writer.write(List.of(message));
      }
    });
  }

  /** A record that is no row has its partition's values in its headers. */
  private List<@Nullable Object> partitionOf(Message message) {
    List<@Nullable Object> values = new ArrayList<>();
    for (String column : options.partitionBy()) {
      byte[] value = message.headerBytes(column);
      values.add(value == null ? null : new String(value, UTF_8));
    }
    return values;
  }
}
