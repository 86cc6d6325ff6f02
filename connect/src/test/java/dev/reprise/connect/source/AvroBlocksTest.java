package dev.reprise.connect.source;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.connect.Source;
import dev.reprise.connect.Connectors;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.MessageLines;
import dev.reprise.data.record.SourceLines;
import dev.reprise.formats.decoding.UnreadableLine;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Encoding;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.zip.CRC32;
import java.util.zip.GZIPOutputStream;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A read keeps to its limit though a block has more, and the next may be another attempt's. */
class AvroBlocksTest {
  private static final Schema LONG = Schema.create(Schema.Type.LONG);
  private static final Encoding AVRO = new Encoding.Avro(LONG.toString(), null);
  private static final List<Long> ALL = LongStream.range(0, 90).boxed().toList();

  @TempDir Path in;

  private void write(String name) throws IOException {
    OutputStream file = Files.newOutputStream(in.resolve(name));
    try (var blocks = new DataFileWriter<Long>(new GenericDatumWriter<>(LONG))) {
      blocks.create(LONG, name.endsWith(".gz") ? new GZIPOutputStream(file) : file);
      for (long n : ALL) {
        blocks.append(n);
        if (n % 30 == 29) {
          blocks.sync();
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.avro", "a.avro.gz"})
  void inABoundedFile(String name) throws IOException {
    write(name);
    List<Long> read = new ArrayList<>();
    Source.Cursor at = Source.Cursor.START;
    for (Source.Status status = null; status != Source.Status.ENDED; ) {
      try (var source =
          new Connectors("p", Connectors.class.getClassLoader())
              .source("in", in.toString(), AVRO)) {
        Source.Reader reader = source.open(source.plan().getFirst(), at);
        for (int before = read.size();
            read.size() - before < 10 && status != Source.Status.ENDED; ) {
          int limit = read.size() < 50 ? 7 : Integer.MAX_VALUE;
          var chunk = new Chunk();
          status = reader.read(limit, chunk);
          assertThat(SourceLines.split(chunk.lines())).hasSizeLessThanOrEqualTo(limit);
          SourceLines.split(chunk.lines()).forEach(line -> read.add(number(line)));
        }
        at = reader.cursor();
      }
    }
    assertThat(read).isEqualTo(ALL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBlockIsNotFetchedAgainForEachRead(boolean follow) throws IOException {
    write("a.avro");
    var bucket = new MemoryStore();
    bucket.put("a.avro", ByteBuffer.wrap(Files.readAllBytes(in.resolve("a.avro"))));
    var reads = new AtomicInteger();
    Store counting =
        (Store)
            Proxy.newProxyInstance(
                Store.class.getClassLoader(),
                new Class<?>[] {Store.class},
                (_, method, arguments) -> {
                  reads.addAndGet(method.getName().equals("read") ? 1 : 0);
                  return method.getName().equals("version")
                      ? "1"
                      : method.invoke(bucket, arguments);
                });
    try (var run = new Followers(in + "?follow=true");
        var bounded =
            new FolderSource(counting, false, Set.of(), _ -> true, AVRO, FileChoices.NONE)) {
      if (follow) {
        run.encoding = AVRO;
        run.objects = () -> counting;
        Followers.Task task = run.start(1).tasks.getFirst();
        task.look();
        while (task.read(task.partitions().iterator().next(), 1) == Source.Status.MORE) {}
        assertThat(run.commit().committed).hasSameSizeAs(ALL).doesNotHaveDuplicates();
      } else {
        Source.Reader reader = bounded.open(bounded.plan().getFirst(), Source.Cursor.START);
        List<Long> read = new ArrayList<>();
        for (Source.Status status = null; status != Source.Status.ENDED; ) {
          var chunk = new Chunk();
          status = reader.read(1, chunk);
          SourceLines.split(chunk.lines()).forEach(line -> read.add(number(line)));
        }
        assertThat(read).isEqualTo(ALL);
      }
    }
    assertThat(reads).hasValueLessThan(ALL.size() / 3);
  }

  /** A small block comes before and after the large one. Every ninth read is a new attempt's. */
  @ParameterizedTest
  @CsvSource({
    "null, a.avro, 2147483647",
    "deflate, a.avro, 2147483647",
    "deflate, a.avro.gz, 1000",
    "snappy, a.avro, 3",
    "zstandard, a.avro, 1000",
    "bzip2, a.avro, 1000",
    "xz, a.avro, 1000"
  })
  void aLargeBlockIsGivenInParts(String codec, String name, int limit) throws IOException {
    Schema text = Schema.create(Schema.Type.STRING);
    String padding = "x".repeat(100_000);
    OutputStream file = Files.newOutputStream(in.resolve(name));
    try (var blocks = new DataFileWriter<String>(new GenericDatumWriter<>(text))) {
      blocks.setCodec(CodecFactory.fromString(codec)).setSyncInterval(1 << 24);
      blocks.create(text, name.endsWith(".gz") ? new GZIPOutputStream(file) : file);
      for (long n : ALL) {
        blocks.append(padding + n);
        if (n == 0 || n == 88) {
          blocks.sync();
        }
      }
    }
    List<Long> read = new ArrayList<>();
    Source.Cursor at = Source.Cursor.START;
    for (Source.Status status = null; status != Source.Status.ENDED; ) {
      try (var source =
          new Connectors("p", Connectors.class.getClassLoader())
              .source("in", in.toString(), new Encoding.Avro(text.toString(), null))) {
        Source.Reader reader = source.open(source.plan().getFirst(), at);
        for (int reads = 0; reads < 9 && status != Source.Status.ENDED; reads++) {
          var chunk = new Chunk();
          status = reader.read(limit, chunk);
          assertThat(chunk.lines().length()).isLessThan(1 << 20);
          for (Bytes line : SourceLines.split(chunk.lines())) {
            byte[] value = valueOf(line).toArray();
            int digits = 3 + padding.length();
            read.add(Long.valueOf(new String(value, digits, value.length - digits, US_ASCII)));
          }
        }
        at = reader.cursor();
      }
    }
    assertThat(read).isEqualTo(ALL);
  }

  /** Each open block of xz counts as over 8 MB, so three fit. */
  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void largeBlocksTakeTurnsOnlyWhileAllFit(int files) throws IOException {
    Schema text = Schema.create(Schema.Type.STRING);
    for (int n = 0; n < files; n++) {
      try (var blocks = new DataFileWriter<String>(new GenericDatumWriter<>(text))) {
        blocks.setCodec(CodecFactory.xzCodec(0)).setSyncInterval(1 << 24);
        blocks.create(text, in.resolve(n + ".avro").toFile());
        for (long each : ALL) {
          blocks.append("x".repeat(50_000) + each);
        }
      }
    }
    try (var run = new Followers(in + "?follow=true")) {
      run.encoding = new Encoding.Avro(text.toString(), null);
      Followers.Task task = run.start(1).tasks.getFirst();
      task.look();
      var waiting = new ArrayDeque<>(task.partitions());
      int redirected = 0;
      while (!waiting.isEmpty()) {
        int asked = waiting.remove();
        waiting.add(asked);
        int turn = task.intake.turnOf(asked);
        if (task.read(turn, Integer.MAX_VALUE) != Source.Status.MORE) {
          waiting.remove(turn);
        }
        redirected += turn == asked ? 0 : 1;
      }
      assertThat(run.commit().committed).hasSize(files * ALL.size());
      assertThat(task.source.blocks.largeBlocksOpened).isBetween(files, 3 * files);
      assertThat(redirected > 0).isEqualTo(files > 3);
    }
  }

  @Test
  void anXzDictionaryBeyondTheHighestLevelMakesABadRecord() throws IOException {
    var file = new ByteArrayOutputStream();
    int block;
    try (var blocks = new DataFileWriter<Long>(new GenericDatumWriter<>(LONG))) {
      block = (int) blocks.setCodec(CodecFactory.xzCodec(0)).create(LONG, file).sync();
      blocks.append(1L);
    }
    // The block's count and length take a byte each, and the header of xz's stream takes 12.
    var header = ByteBuffer.wrap(file.toByteArray()).order(ByteOrder.LITTLE_ENDIAN);
    int at = block + 2 + 12;
    header.put(at + 4, (byte) 29); // 96 MiB
    var crc = new CRC32();
    crc.update(header.array(), at, 8);
    Files.write(in.resolve("a.avro"), header.putInt(at + 8, (int) crc.getValue()).array());

    try (var source =
        new Connectors("p", Connectors.class.getClassLoader()).source("in", in.toString(), AVRO)) {
      var chunk = new Chunk();
      Source.Reader reader = source.open(source.plan().getFirst(), Source.Cursor.START);
      while (chunk.lines().length() == 0) {
        chunk = new Chunk();
        reader.read(Integer.MAX_VALUE, chunk);
      }
      var line = new ByteReader(chunk.lines().toArray());
      assertThat(UnreadableLine.enter(line)).isTrue();
      assertThat(UnreadableLine.problem(line)).hasMessageContaining("memory");
    }
  }

  private static Bytes valueOf(Bytes line) {
    return new MessageLines.Reader().read(new ByteReader(line.toArray())).value();
  }

  private static long number(Bytes line) {
    return new ByteReader(valueOf(line).toArray()).readZigzag();
  }

  @ParameterizedTest
  @CsvSource({
    "6000, 0, 2, 1000",
    "6000, 1, 2, 1000",
    "6000, 1, 2, 1",
    "90000, 1, 2, 1000",
    "6000, 0, 1, 1000",
    "100, 0, 1, 1000"
  })
  void aDailyFileWithFewRecordsOrNoneMayComeAndGo(int padding, int records, int marker, int limit)
      throws IOException {
    try (var run = new Followers(in + "?follow=true")) {
      run.encoding = AVRO;
      comeAndGo(run, daily(padding, 90, 1), limit);
      comeAndGo(run, daily(padding, records, marker), limit);
      comeAndGo(run, daily(padding, 60, 3), limit);
      assertThat(run.committed).hasSize(150 + records);
      assertThat(run.problem()).isEmpty();
    }
  }

  @Test
  void aCopyWithALongHeaderIsNotReadAgainWhereverItPauses() throws IOException {
    byte[] whole = daily(6000, 90, 1);
    int header = daily(6000, 0, 1).length;
    try (var run = new Followers(in + "?follow=true")) {
      run.encoding = AVRO;
      comeAndGo(run, whole, 1000);
      for (int length : List.of(2, 100, 4096, header - 1, header, header + 1, whole.length)) {
        Files.write(in.resolve("daily"), Arrays.copyOf(whole, length));
        run.readAll().commit().start(1);
      }
      assertThat(run.committed).hasSize(90);
    }
  }

  @ParameterizedTest
  @CsvSource({"6000, 0", "6000, 1", "90000, 1", "100, 0", "100, 1"})
  void aFileThatRelease030BeganIsToldFromItsCopyAndFromTheNext(int padding, int records)
      throws IOException {
    byte[] whole = daily(padding, 90, 1);
    Path file = Files.write(in.resolve("daily"), whole);
    try (var run = new Followers(in + "?follow=true")) {
      run.encoding = AVRO;
      run.start(1).readAll().commit().asOfRelease030().start(1).commit();
      Files.delete(file);
      run.commit();
      for (int length : List.of(2, 100, whole.length - 1, whole.length)) {
        Files.write(file, Arrays.copyOf(whole, length));
        run.readAll().commit().start(1);
      }
      run.commit().answer("daily", false).commit();
      Files.delete(file);
      run.commit();
      comeAndGo(run, daily(padding, records, 2), 1000);
      assertThat(run.committed).hasSize(90 + records);
    }
  }

  private static byte[] daily(int padding, int records, int marker) throws IOException {
    var file = new ByteArrayOutputStream();
    byte[] sync = new byte[16];
    Arrays.fill(sync, (byte) ('a' + marker));
    try (var blocks = new DataFileWriter<Long>(new GenericDatumWriter<>(LONG))) {
      blocks.setMeta("padding", "x".repeat(padding)).create(LONG, file, sync);
      for (long n : ALL.subList(0, records)) {
        blocks.append(n);
      }
    }
    return file.toByteArray();
  }

  private void comeAndGo(Followers run, byte[] bytes, int limit) throws IOException {
    Path file = Files.write(in.resolve("daily"), bytes);
    Followers.Task task = run.start(1).tasks.getFirst();
    task.look();
    for (int partition : task.partitions()) {
      while (task.read(partition, limit) == Source.Status.MORE) {}
    }
    run.commit();
    Files.delete(file);
    run.commit();
  }

  @Test
  void inAFollowedFile() throws IOException {
    write("a.avro");
    try (var run = new Followers(in + "?follow=true")) {
      run.encoding = AVRO;
      for (Source.Status status = null; status != Source.Status.CAUGHT_UP; ) {
        Followers.Task task = run.start(1).tasks.getFirst();
        task.look();
        int before = run.committed.size();
        status = task.read(task.partitions().iterator().next(), 7);
        assertThat(run.commit().committed.size() - before).isLessThanOrEqualTo(7);
      }
      assertThat(run.committed).hasSameSizeAs(ALL).doesNotHaveDuplicates();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEditOfWhatWasTakenOfABlockStopsTheReading(boolean restarted) throws IOException {
    write("a.avro");
    try (var source =
            new Connectors("p", Connectors.class.getClassLoader())
                .source("in", in.toString(), AVRO);
        var next =
            new Connectors("p", Connectors.class.getClassLoader())
                .source("in", in.toString(), AVRO)) {
      Source.Partition file = source.plan().getFirst();
      Source.Reader first = source.open(file, Source.Cursor.START);
      for (int i = 0; i < 3; i++) {
        first.read(7, new Chunk());
      }
      byte[] bytes = Files.readAllBytes(in.resolve("a.avro"));
      // The block's count and length take a byte each, and so does each record.
      bytes[(int) first.cursor().offset() + 2 + 9] = 0;
      Files.write(in.resolve("a.avro"), bytes);

      Source.Reader reader = restarted ? next.open(file, first.cursor()) : first;
      assertThatThrownBy(
              () -> {
                while (reader.read(7, new Chunk()) != Source.Status.ENDED) {}
              })
          .hasMessageContainingAll("a.avro", "has changed", "lost=");
    }
  }
}
