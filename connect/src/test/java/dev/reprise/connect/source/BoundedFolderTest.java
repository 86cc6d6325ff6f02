package dev.reprise.connect.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.connect.Source;
import dev.reprise.api.connect.Source.Status;
import dev.reprise.connect.Connectors;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.record.Records;
import dev.reprise.formats.Compression;
import dev.reprise.store.manifest.Encoding;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A bounded input that ends has given all its records. */
class BoundedFolderTest {
  @TempDir Path root;
  private Path in;
  private String options = "";
  private Encoding encoding;
  private final List<String> given = new ArrayList<>();

  @BeforeEach
  void makeFolder() throws IOException {
    in = Files.createDirectory(root.resolve("in"));
  }

  private Source source() throws IOException {
    return new Connectors("p", Connectors.class.getClassLoader())
        .source("in", in + options, encoding);
  }

  private List<Source.Partition> plan() throws IOException {
    try (Source source = source()) {
      return source.plan();
    }
  }

  private List<String> read(List<Source.Partition> plan) throws IOException {
    given.clear();
    try (Source source = source()) {
      for (Source.Partition file : plan) {
        Source.Reader reader = source.open(file, file.start());
        for (Status status = Status.MORE; status != Status.ENDED; ) {
          var chunk = new Chunk();
          status = reader.read(Integer.MAX_VALUE, chunk);
          given.addAll(new String(chunk.lines().toArray(), UTF_8).lines().toList());
        }
      }
    }
    return given;
  }

  private static String text(int first, int count) {
    return IntStream.range(first, first + count)
        .mapToObj(n -> n + "\n")
        .collect(Collectors.joining());
  }

  private static byte[] compressed(Compression compression, byte[] bytes) throws IOException {
    ByteBuffer file = compression.apply(ByteBuffer.wrap(bytes));
    return Arrays.copyOf(file.array(), file.limit());
  }

  private static byte[] compressed(Compression compression, String text) throws IOException {
    return compressed(compression, text.getBytes(UTF_8));
  }

  @ParameterizedTest
  @EnumSource(names = {"GZIP", "ZSTD"})
  void everyCutInsideAFrameIsRefused(Compression compression) throws IOException {
    byte[] first = compressed(compression, text(0, 50));
    byte[] second = compressed(compression, text(50, 50));
    byte[] both = ByteBuffer.allocate(first.length + second.length).put(first).put(second).array();
    Path file = in.resolve("a" + compression.extension());
    for (int length = 0; length <= both.length; length++) {
      Files.write(file, Arrays.copyOf(both, length));
      if (length == first.length || length == both.length) {
        assertThat(read(plan())).hasSize(length == first.length ? 50 : 100);
      } else {
        assertThatThrownBy(() -> read(plan())).hasMessageContaining("a" + compression.extension());
      }
    }
  }

  @Test
  void noRecordOfADamagedArchiveIsGivenAndItMayBeReplacedOrGivenUp() throws IOException {
    byte[] sound = compressed(Compression.GZIP, text(0, 100_000));
    byte[] damaged = sound.clone();
    damaged[damaged.length - 6] ^= 1;
    Path file = Files.write(in.resolve("a.gz"), damaged);
    var plan = plan();
    assertThatThrownBy(() -> read(plan)).hasMessageContaining("lost=a.gz");
    assertThat(given).isEmpty();
    options = "?lost=a.gz";
    assertThat(read(plan)).isEmpty();
    options = "";
    Files.write(file, sound);
    assertThat(read(plan)).hasSize(100_000);
  }

  @Test
  void anArchiveThatWasStillBeingCopiedIsReadOnceItIsWhole() throws IOException {
    byte[] whole = compressed(Compression.GZIP, text(0, 1_000));
    Path file = Files.write(in.resolve("a.gz"), Arrays.copyOf(whole, whole.length / 2));
    var plan = plan();
    Files.write(file, whole);
    assertThat(read(plan)).hasSize(1_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"5", "55555\n5"})
  void aFileThatAnEditHasMadeLongerIsReadToItsNewEnd(String more) throws IOException {
    Path file = Files.writeString(in.resolve("a"), text(100_000, 100));
    var plan = plan();
    String mended = text(100_000, 100).replace("100050", "100050" + more);
    Files.writeString(file, mended);
    assertThat(read(plan)).isEqualTo(mended.lines().toList());

    Files.writeString(file, text(100_000, 99));
    assertThatThrownBy(() -> read(plan)).hasMessageContaining("is shorter");
    options = "?lost=a";
    assertThat(read(plan)).hasSize(99);
  }

  @Test
  void aFileThatIsCutBeforeThePositionMayBeGivenUp() throws IOException {
    Path file = Files.writeString(in.resolve("a"), text(0, 100_000));
    options = "?lost=a";
    try (Source source = source()) {
      Source.Partition planned = source.plan().getFirst();
      Source.Reader reader = source.open(planned, planned.start());
      reader.read(10, new Chunk());
      Files.writeString(file, "");
      assertThat(reader.read(10, new Chunk())).isEqualTo(Status.ENDED);
    }
  }

  @Test
  void aHalfWrittenLastLineHidesNothingBehindAStrayQuote() throws IOException {
    encoding = new Encoding.Csv(',', null);
    Path file = Files.writeString(in.resolve("a"), "1\n\"open\n3\n4\nla");
    var plan = plan();
    Files.writeString(file, "st\n", APPEND);
    assertThat(read(plan)).containsExactly("1", "\"open", "3", "4", "last");
  }

  @Test
  void aLastLineThatIsStillBeingWrittenIsWaitedForUnlessItIsGivenUp() throws IOException {
    Path file = Files.writeString(in.resolve("a"), "1\n2");
    var plan = plan();
    Files.writeString(file, "3", APPEND);
    try (Source source = source()) {
      Source.Reader reader = source.open(plan.getFirst(), plan.getFirst().start());
      assertThat(reader.read(10, new Chunk())).isEqualTo(Status.WAITING);
      assertThat(source.holdUp().orElseThrow()).contains("lost=a");
    }
    options = "?lost=a";
    assertThat(read(plan)).containsExactly("1");
    options = "";
    String rest = "4".repeat(100_000);
    Files.writeString(file, rest + "\n5\n", APPEND);
    assertThat(read(plan)).containsExactly("1", "23" + rest);
  }

  @Test
  void aQuotedCellThatWasBeingWrittenIsNotTakenForRows() throws IOException {
    encoding = new Encoding.Csv(',', null);
    Path file = Files.writeString(in.resolve("a"), "1\n\"dear\nsir\n");
    var plan = plan();
    Files.writeString(file, "\"\n3\n", APPEND);
    assertThat(read(plan)).filteredOn(line -> !line.isEmpty()).hasSize(2).doesNotContain("sir");
  }

  @ParameterizedTest
  @ValueSource(strings = {"line.gz", "record", "record.gz"})
  void aRecordOverTheLimitIsOneBadRecord(String name) throws IOException {
    byte[] big = new byte[Records.MAX_BYTES + 1_000];
    Arrays.fill(big, (byte) 'x');
    var file = new ByteWriter();
    encoding = name.startsWith("line") ? null : new Encoding.Delimited();
    for (byte[] record : List.of(new byte[] {'a'}, big, new byte[] {'c'})) {
      if (encoding != null) {
        file.writeVarint(record.length);
      }
      file.write(record, 0, record.length);
      if (encoding == null) {
        file.writeByte('\n');
      }
    }
    byte[] bytes = file.toArray();
    Files.write(
        in.resolve(name), name.endsWith(".gz") ? compressed(Compression.GZIP, bytes) : bytes);

    assertThat(read(plan()).stream().map(line -> line.contains("longer than the limit")))
        .containsExactly(false, true, false);
  }

  @Test
  void anyFoldersMayBeNone() throws IOException {
    Files.createDirectories(in.resolve("x/y"));
    for (String name : List.of("a.csv", "x/b.csv", "x/y/c.csv", "d.txt")) {
      Files.writeString(in.resolve(name), "1\n");
    }
    options = "?files=**/*.csv";
    assertThat(plan()).hasSize(3);
    options = "?files=x/**/*.csv";
    assertThat(plan()).map(Source.Partition::name).containsExactly("x/b.csv", "x/y/c.csv");
  }

  @Test
  void aNameThatIsNotUtf8IsRefusedUnlessItIsNoInput() throws Exception {
    Files.writeString(in.resolve("a.csv"), "1\n");
    String make = "d=$(printf 'Z\\374rich'); mkdir \"$d\" && echo 2 >\"$d/b.txt\"";
    assertThat(new ProcessBuilder("sh", "-c", make).directory(in.toFile()).start().waitFor())
        .isZero();
    try {
      assertThatThrownBy(this::plan).hasMessageContainingAll("rich/b.txt", "not UTF-8");
      options = "?files=*.csv";
      assertThat(plan()).hasSize(1);
    } finally {
      new ProcessBuilder("sh", "-c", "rm -r Z*rich").directory(in.toFile()).start().waitFor();
    }
  }

  @Test
  void aLinkIsNotFollowedToAPrivateFile() throws IOException {
    Path secret = Files.writeString(root.resolve("secret"), "1\n");
    Files.setPosixFilePermissions(secret, PosixFilePermissions.fromString("rw-r-----"));
    Files.createSymbolicLink(in.resolve("a"), secret);
    var plan = plan();
    assertThat(read(plan)).hasSize(1);
    Files.setPosixFilePermissions(secret, PosixFilePermissions.fromString("rw-------"));
    assertThatThrownBy(this::plan).hasMessageContaining("only its owner");
    assertThatThrownBy(() -> read(plan)).hasMessageContaining("only its owner");
  }

  @Test
  void whatCanNeverBeAFolderIsRefused() throws IOException {
    Files.writeString(in.resolve("a"), "1\n");
    for (String wrong : List.of("/a?follow=true", "/*.log?follow=true", "?follow=true&idel=3s")) {
      options = wrong;
      assertThatThrownBy(this::plan)
          .hasMessageContaining(wrong.contains("idel") ? "idel=3s" : "?files=");
    }
    options = "/later?follow=true";
    assertThat(plan()).isEmpty();
  }
}
