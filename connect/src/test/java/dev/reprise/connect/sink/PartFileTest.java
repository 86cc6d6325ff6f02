package dev.reprise.connect.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdInputStream;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.formats.Compression;
import dev.reprise.store.Checked;
import dev.reprise.store.Content;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Encoding;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.zip.GZIPInputStream;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A part makes the same file from memory as from the store, and other programs can read it. */
class PartFileTest {
  private static final String LINES = "{\"n\":1}\n".repeat(40_000);
  private static final String SCHEMA =
      "{\"type\":\"record\",\"name\":\"N\",\"fields\":[{\"name\":\"n\",\"type\":\"int\"}]}";

  private final Store store = new MemoryStore();
  private final Store folder = new MemoryStore();

  @ParameterizedTest
  @EnumSource
  void linesAreCompressedWhole(Compression compression) throws IOException {
    for (Encoding encoding : Arrays.asList(null, new Encoding.Lines())) {
      byte[] file = write(encoding, compression, "part" + compression.extension());
      var bytes = new ByteArrayInputStream(file);
      try (InputStream in =
          switch (compression) {
            case NONE -> bytes;
            case ZSTD -> new ZstdInputStream(bytes);
            case GZIP -> new GZIPInputStream(bytes);
          }) {
        assertThat(in).hasBinaryContent(LINES.getBytes(UTF_8));
      }
      assertThat(file.length < LINES.length() / 10).isEqualTo(compression != Compression.NONE);
      var staged = Checked.describe("part" + compression.extension(), UTF_8.encode(LINES));
      assertThat(StagedOutput.readFile(folder, staged, compression, new ByteWriter()).length())
          .isEqualTo(LINES.length());
    }
  }

  @ParameterizedTest
  @CsvSource({"NONE,", "ZSTD, zstandard", "GZIP, deflate"})
  void avroUsesItsOwnCodecs(Compression compression, String codec) throws IOException {
    var bytes =
        new ByteArrayInputStream(write(new Encoding.Avro(SCHEMA, null), compression, "part"));
    try (var file = new DataFileStream<GenericRecord>(bytes, new GenericDatumReader<>())) {
      assertThat(file.getMetaString("avro.codec")).isEqualTo(codec);
      int sum = 0;
      for (GenericRecord record : file) {
        sum += (int) record.get("n");
      }
      assertThat(sum).isEqualTo(40_000);
    }
  }

  @Test
  @Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void outputsWhoseFoldersStallHoldNoOtherUp() throws Exception {
    ByteBuffer lines = UTF_8.encode(LINES);
    store.put("staged", lines);
    var part =
        new OutgoingPart(
            Checked.describe("staged", lines), "part", 0, 0, 1, "", 0, new Encoding.Lines());
    var stalled = new CountDownLatch(8);
    var answers = new CompletableFuture<Void>();
    var stalling =
        new Content.Target() {
          @Override
          public void put(int crc32c, ByteBuffer... bytes) {
            stalled.countDown();
            answers.join();
          }

          @Override
          public void copy(Store source, StoredObject original) {
            throw new AssertionError();
          }
        };
    try (var node = new NodeOutputs(store, Stores::open, () -> 0);
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < 8; i++) {
        PartFile file = node.fileOf(part, new Destination("p", "out" + i % 2, "stalls"));
        var _ =
            threads.submit(() -> {
              file.writeTo(stalling);
              return true;
            });
      }
      try {
        stalled.await();
        node.fileOf(part, new Destination("q", "out", "well")).writeTo(folder, "file");
      } finally {
        answers.complete(null);
      }
    }
    assertThat(folder.read("file")).hasSize(LINES.length());
  }

  private byte[] write(Encoding encoding, Compression compression, String name) throws IOException {
    ByteBuffer lines = UTF_8.encode(LINES);
    store.put("staged", lines);
    var part =
        new OutgoingPart(Checked.describe("staged", lines), "part", 0, 0, 40_000, "", 0, encoding);
    var file = new PartFile(store, part, compression, new Semaphore(1));
    file.writeTo(folder, file.name());
    file.from(new ByteBuffer[] {lines.slice(0, 13), lines.slice(13, lines.limit() - 13)})
        .writeTo(folder, "own");
    assertThat(folder.read("own")).isEqualTo(folder.read(name));
    return folder.read(name);
  }
}
