package dev.reprise.bench;

import dev.reprise.api.Format;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.JsonLines;
import dev.reprise.data.json.LineReader;
import dev.reprise.data.json.LineWriter;
import dev.reprise.data.record.Rule;
import dev.reprise.formats.decoding.Decoders;
import dev.reprise.formats.decoding.SourceDecoder;
import dev.reprise.formats.skeleton.LineUnpacker;
import dev.reprise.formats.skeleton.SkeletonLearner;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Reads a folder's lines as a source does, in each way by turns, on one thread. */
@Command(
    name = "bench/lines",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Print a line's bytes, and its CPU time in ns. Records and unpacking are checked.")
public final class LinesBench implements Callable<Integer> {
  private static final int READ_BYTES = 64 << 10;
  private static final int READS_OF_A_FILE = 12;
  private static final int SEGMENT_BYTES = 256 << 10;
  private static final List<String> WAYS =
      List.of("General parser", "By skeleton", "And packing", "Unpacking", "Writing");

  @Parameters(index = "0", paramLabel = "DIR", description = "From `bench/yardstick gen`.")
  Path input = Path.of("");

  @Parameters(index = "1", paramLabel = "CLASS", arity = "0..1", description = "A line's type.")
  String type = "dev.reprise.examples.parceleta.Scan";

  @Option(names = "--rounds", description = "The median of the later half is printed.")
  int rounds = 20;

  private final byte[] buffer = new byte[2 * READ_BYTES];
  private final ByteReader in = new ByteReader();
  private final List<Object> records = new ArrayList<>();
  private final long[] nanos = new long[WAYS.size()];
  private long lines;
  private long packedBytes;

  public static void main(String[] args) {
    System.exit(new CommandLine(new LinesBench()).execute(args));
  }

  @Override
  public Integer call() throws IOException, ClassNotFoundException {
    List<byte[]> reads = reads();
    long[][] times = new long[WAYS.size()][rounds];
    for (int round = 0; round < rounds; round++) {
      round(Class.forName(type), reads, round == 0);
      for (int way = 0; way < nanos.length; way++) {
        times[way][round] = nanos[way] / lines;
      }
    }
    System.out.println("| Bytes | Packed | " + String.join(" | ", WAYS) + " |");
    long bytes = reads.stream().mapToLong(read -> read.length).sum();
    System.out.printf("| %.1f | %.1f |", bytes / (double) lines, packedBytes / (double) lines);
    for (long[] way : times) {
      Arrays.sort(way, rounds / 2, rounds);
      System.out.printf(" %d |", way[rounds * 3 / 4]);
    }
    System.out.println();
    return 0;
  }

  /** Whole lines from the start of each file, with the files taking turns. */
  private List<byte[]> reads() throws IOException {
    List<byte[]> files = new ArrayList<>();
    try (Stream<Path> all = Files.list(input)) {
      for (Path file : all.filter(it -> it.toString().endsWith(".jsonl")).sorted().toList()) {
        try (InputStream stream = Files.newInputStream(file)) {
          files.add(stream.readNBytes(READS_OF_A_FILE * READ_BYTES));
        }
      }
    }
    List<byte[]> reads = new ArrayList<>();
    int[] at = new int[files.size()];
    for (int i = 0; i < READS_OF_A_FILE * at.length; i++) {
      byte[] file = files.get(i % at.length);
      int from = at[i % at.length];
      int to = Math.min(from + READ_BYTES, file.length);
      while (to > from && file[to - 1] != '\n') {
        to--;
      }
      reads.add(Arrays.copyOfRange(file, from, to));
      at[i % at.length] = to;
    }
    return reads;
  }

  private <T> void round(Class<T> as, List<byte[]> reads, boolean checked) {
    LineReader<T> general = JsonLines.reader(as);
    LineWriter<T> writer = JsonLines.writer(as);
    SourceDecoder<T> plain = decoder(as);
    SourceDecoder<T> packing = decoder(as);
    packing.packer().turn(true);
    var unpacker = new LineUnpacker();
    var head = new ByteWriter();
    var out = new ByteWriter();
    Arrays.fill(nanos, 0);
    lines = 0;
    packedBytes = 0;
    long segmentEnd = SEGMENT_BYTES;
    for (byte[] read : reads) {
      System.arraycopy(read, 0, buffer, 0, read.length);
      var text = new Bytes(buffer, 0, read.length);
      long start = now();
      parse(general, text);
      start = lap(0, start);
      List<Object> expected = checked ? List.copyOf(records) : records;
      parse(plain, text);
      start = lap(1, start);
      check(!checked || records.equals(expected));
      parse(packing, text);
      head.clear();
      Bytes rows = packing.packer().finish(text, head);
      start = lap(2, start);
      Bytes back = rows == null ? text : unpacker.unpack(new ByteReader(head.toArray()), rows);
      start = lap(3, start);
      out.clear();
      records.forEach(record -> writer.write(as.cast(record), out));
      lap(4, start);
      check(back.equals(text) && (!checked || records.equals(expected)));
      lines += records.size();
      packedBytes += head.size() + Objects.requireNonNullElse(rows, text).length();
      if (packedBytes >= segmentEnd) {
        segmentEnd += SEGMENT_BYTES;
        packing.packer().restart();
        unpacker = new LineUnpacker();
      }
    }
  }

  private static <T> SourceDecoder<T> decoder(Class<T> as) {
    return new SourceDecoder<>(
        Format.json(),
        as,
        Rule.CURRENT,
        it -> SkeletonLearner.of(as, "bench", "in", it),
        Decoders.NONE);
  }

  private void parse(SourceDecoder<?> decoder, Bytes text) {
    decoder.begin(Bytes.EMPTY, text);
    parse(decoder.plain(), text);
    decoder.end();
  }

  private void parse(LineReader<?> reader, Bytes text) {
    records.clear();
    for (in.reset(buffer, 0, text.to()); in.remaining() > 0; ) {
      records.add(Objects.requireNonNull(reader.read(in)));
    }
  }

  private long lap(int way, long start) {
    long now = now();
    nanos[way] += now - start;
    return now;
  }

  private static long now() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static void check(boolean same) {
    if (!same) {
      throw new IllegalStateException("a line did not come back as it was");
    }
  }
}
