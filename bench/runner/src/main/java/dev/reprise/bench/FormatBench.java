package dev.reprise.bench;

import dev.reprise.api.Format;
import dev.reprise.api.connect.Sink;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.JsonLines;
import dev.reprise.data.json.LineReader;
import dev.reprise.data.json.LineWriter;
import dev.reprise.data.record.MessageLines;
import dev.reprise.examples.parceleta.Scan;
import dev.reprise.formats.Compression;
import dev.reprise.formats.Formats;
import dev.reprise.formats.OutgoingValues;
import dev.reprise.formats.OutputFile;
import dev.reprise.formats.decoding.RecordLines;
import dev.reprise.formats.framing.Framing;
import dev.reprise.store.manifest.Encoding;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Takes scans through each format, as a sink, a publisher and a source would, on one thread. */
@Command(
    name = "bench/formats",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Print each format's CPU time for a record, in ns. What is read back is checked.")
public final class FormatBench implements Callable<Integer> {
  private static final int READ_BYTES = 256 << 10;

  @Parameters(paramLabel = "SCANS.jsonl", description = "One file of the reference input.")
  Path input = Path.of("");

  @Option(names = "--rounds", description = "The median of the later half is printed.")
  int rounds = 60;

  public static void main(String[] args) {
    System.exit(new CommandLine(new FormatBench()).execute(args));
  }

  @Override
  public Integer call() throws Exception {
    List<Scan> scans = new ArrayList<>();
    read(Files.readAllBytes(input), Format.json(), Scan.class, scans::add);
    System.out.println("| Format | Bytes | Reading | Writing | Publishing |");
    time("JSON Lines", scans, Format.json(), Scan.class);
    time("CSV", scans, Format.csv(), Scan.class);
    time("Avro container", scans, Format.avro(), Scan.class);
    List<String> lines = Files.readAllLines(input);
    time("Text", lines, Format.text(), String.class);
    List<byte[]> raw =
        lines.stream()
            .map(line -> ByteBuffer.allocate(48).putInt(line.hashCode()).array())
            .toList();
    time("Bytes", raw, Format.bytes(), byte[].class);
    return 0;
  }

  private <T> void time(String name, List<T> records, Format<? super T> format, Class<T> type)
      throws Exception {
    Encoding encoding = Formats.describe(format, type, "out");
    LineWriter<T> writer = Formats.writer(format, type);
    var staged = new ByteWriter();
    Callable<ByteWriter> write =
        () -> {
          staged.clear();
          records.forEach(record -> writer.write(record, staged));
          return staged;
        };
    long writing = nanos(write);
    byte[] file = encoding == null ? staged.toArray() : publish(staged, encoding);
    long publishing = encoding == null ? 0 : nanos(() -> publish(staged, encoding));
    List<T> back = new ArrayList<>();
    long reading =
        nanos(() -> {
          back.clear();
          read(file, format, type, back::add);
          return back;
        });
    if (!Arrays.deepEquals(back.toArray(), records.toArray())) {
      throw new IllegalStateException(name + " read back other records");
    }
    int count = records.size();
    System.out.printf(
        "| %s | %d | %d | %d | %d |%n",
        name, file.length / count, reading / count, writing / count, publishing / count);
  }

  private long nanos(Callable<?> work) throws Exception {
    var threads = ManagementFactory.getThreadMXBean();
    long[] taken = new long[rounds];
    for (int round = 0; round < rounds; round++) {
      long start = threads.getCurrentThreadCpuTime();
      var _ = work.call();
      taken[round] = threads.getCurrentThreadCpuTime() - start;
    }
    Arrays.sort(taken, rounds / 2, rounds);
    return taken[rounds * 3 / 4];
  }

  private static byte[] publish(ByteWriter staged, Encoding encoding) throws IOException {
    var file = new OutputFile(encoding, "part", Compression.NONE);
    Sink.Receiver receiver = OutgoingValues.before(file, encoding);
    var line = new MessageLines.Reader();
    for (var in = new ByteReader().reset(staged.array(), 0, staged.size()); in.remaining() > 0; ) {
      receiver.accept("", line.read(in).message());
    }
    ByteBuffer bytes = file.finish();
    byte[] whole = new byte[bytes.remaining()];
    bytes.get(whole);
    return whole;
  }

  private static <T> void read(
      byte[] file, Format<? super T> format, Class<T> type, Consumer<T> into) throws IOException {
    Encoding encoding = Formats.describe(format, type, "in");
    if (encoding == null) {
      decode(new ByteReader(file), JsonLines.reader(type), into);
      return;
    }
    var decoder = new RecordLines<>(Formats.decoder(format, type));
    Framing framing = Framing.of(encoding);
    framing.readHeader(Bytes.of(file), true);
    decoder.context(Bytes.of(framing.context()));
    var lines = new ByteWriter();
    for (int at = 0; at < file.length; lines.clear()) {
      int end = Math.min(file.length, at + READ_BYTES);
      at += framing.cut(new Bytes(file, at, end), at, end == file.length, Integer.MAX_VALUE, lines);
      decode(new ByteReader().reset(lines.array(), 0, lines.size()), decoder, into);
    }
  }

  private static <T> void decode(ByteReader lines, LineReader<T> reader, Consumer<T> into) {
    while (lines.remaining() > 0) {
      T record = reader.read(lines);
      if (record != null) {
        into.accept(record);
      }
    }
  }
}
