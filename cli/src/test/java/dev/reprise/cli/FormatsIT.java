package dev.reprise.cli;

import static dev.reprise.cli.Shell.ONE_EPOCH;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.reprise.cli.formats.Formats;
import dev.reprise.cli.formats.Libraries;
import dev.reprise.fixtures.PipelineJar;
import dev.reprise.store.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Formats on a real node. Apache Avro writes the input and reads the output. */
class FormatsIT {
  private static final Schema THEIRS =
      new Schema.Parser()
          .parse(
              """
              {"type":"record","name":"Theirs","fields":[
                {"name":"seen_at","type":{"type":"long","logicalType":"timestamp-millis"}},
                {"name":"depot","type":"string"},
                {"name":"parcel_id","type":"int"}]}
              """);

  @TempDir static Path dir;
  private static Shell shell;

  private final Map<String, String> registered = new ConcurrentHashMap<>();
  private final AtomicInteger calls = new AtomicInteger();

  @BeforeAll
  static void up() throws Exception {
    shell = new Shell(dir);
    shell
        .with(Map.of("REPRISE_SECRET_REGISTRY", "hunter2"))
        .ok("cluster", "up", "--dir", "cluster", "--nodes", 1);
  }

  @AfterAll
  static void down() throws Exception {
    shell.run("cluster", "down", "--dir", "cluster");
  }

  @Test
  void everyFormatRunsAndReplaysWithoutItsRegistry() throws Exception {
    writeInputs();
    var registry = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    registry.createContext("/", this::answer);
    registry.start();
    try {
      String url = "http://app:${secret:registry}@127.0.0.1:" + registry.getAddress().getPort();
      List<Object> submit = new ArrayList<>(List.of("submit", PipelineJar.of(dir, Formats.class)));
      submit.addAll(
          List.of(
              "--name",
              "formats",
              "--parallelism",
              1,
              ONE_EPOCH,
              "--set",
              "registry=" + url + "/old"));
      List.of("csv", "avro", "wire")
          .forEach(name ->
              submit.addAll(
                  List.of("--in", name + "=" + name, "--out", "to-" + name + "=to-" + name)));
      submit.addAll(List.of("--out", "dead=dead"));
      shell.ok(submit.toArray());
      String status;
      do {
        status = shell.ok("status", "formats").out();
        assertThat(status).doesNotContain("finished");
      } while (!status.contains("reprise.missing-schemas=8"));
      shell.ok("upgrade", "formats", "--set", "reprise.missing-schemas=8");
      do {
        status = shell.ok("status", "formats").out();
      } while (!status.contains("--redirect OUTPUT"));
      shell.ok("upgrade", "formats", "--set", "registry=" + url, "--redirect", "to-wire");
      shell.ok("wait", "formats");
    } finally {
      registry.stop(0);
    }

    assertThat(Outputs.files(dir.resolve("to-csv"))).singleElement().asString().endsWith(".csv");
    assertThat(Files.readString(Outputs.files(dir.resolve("to-csv")).getFirst()))
        .startsWith("parcel_id,seen_at,note\n")
        .contains(
            "1,2027-01-01T00:00:00Z,\"two\nlines, \"\"quoted\"\"\"\n",
            "2,1970-01-01T00:00:02Z,\n",
            "3,1970-01-01T00:00:03Z,\n");
    assertThat(readContainer()).containsExactlyInAnyOrder(1L, 2L, 3L);
    assertThat(readWire()).containsExactlyInAnyOrder(1L, 2L, 3L);
    assertThat(Outputs.lines(dir.resolve("dead")))
        .hasSize(2)
        .anySatisfy(line ->
            assertThat(line).contains("\"position\":4", "field parcel_id", "\"text\":\"x,,\""))
        .anySatisfy(line ->
            assertThat(line)
                .contains("no Avro schema with the id 8", "\"bytes\":\"AAAAAAjwLgJEBg=="));

    assertThat(shell.ok("audit", "formats").out()).contains("identical");
    assertThat(shell.ok("find", "formats", "--match", "3,1970-01-01T00:00:03Z,").out())
        .contains("all.0.");
    for (int id = 1; id <= 2; id++) {
      assertThat(shell.ok("find", "formats", "--field", "parcel_id=" + id, "--json").json())
          .extracting(match -> match.get("output").asText())
          .containsExactlyInAnyOrder("to-csv", "to-avro", "to-wire");
    }
  }

  @Test
  void aFatJarRunsAndReplaysWithItsOwnJacksonAndNetty() throws Exception {
    Files.writeString(
        Files.createDirectory(dir.resolve("words")).resolve("w"), "{\"word\":\"hi\"}\n".repeat(2));
    Path jar = PipelineJar.of(dir, Libraries.class, Path.of("target/other-versions"));
    shell.ok(
        "submit",
        jar,
        "--name",
        "fat",
        "--parallelism",
        1,
        ONE_EPOCH,
        "--wait",
        "--in",
        "words=words",
        "--out",
        "seen=seen");
    String seen = "{\"hex\":\"6869\",\"n\":%d,\"jackson\":\"2.15.4\",\"netty\":\"4.1.118.Final\"}";
    List<String> expected = List.of(seen.formatted(1), seen.formatted(2));
    assertThat(Outputs.lines(dir.resolve("seen"))).isEqualTo(expected);

    shell.ok(
        "fetch", "fat", "--operator", "count", "--epoch", 1, "--key", "hi", "-o", "fat.bundle");
    assertThat(shell.ok("replay", "fat.bundle", "--print").out().lines())
        .containsExactlyElementsOf(expected);
    assertThat(shell.ok("audit", "fat").out()).contains("identical");
  }

  private static void writeInputs() throws IOException {
    Files.writeString(
        Files.createDirectory(dir.resolve("csv")).resolve("a.csv"),
        "Parcel ID,note,seen_at\r\n"
            + "1,\"two\n"
            + "lines, \"\"quoted\"\"\",2027-01-01T00:00:00Z\r\n"
            + "x,,\r\n");
    var writer = new GenericDatumWriter<GenericRecord>(THEIRS);
    try (var file = new DataFileWriter<>(writer).setCodec(CodecFactory.snappyCodec())) {
      file.create(THEIRS, Files.createDirectory(dir.resolve("avro")).resolve("a.avro").toFile());
      file.append(theirs(2));
    }
    var wire = new ByteArrayOutputStream();
    for (int id : new int[] {8, 7}) {
      var message = new ByteArrayOutputStream();
      message.write(ByteBuffer.allocate(5).putInt(1, id).array());
      writer.write(theirs(3), EncoderFactory.get().directBinaryEncoder(message, null));
      wire.write(message.size());
      message.writeTo(wire);
    }
    Files.write(Files.createDirectory(dir.resolve("wire")).resolve("a.bin"), wire.toByteArray());
  }

  private static GenericRecord theirs(int id) {
    return new GenericRecordBuilder(THEIRS)
        .set("seen_at", id * 1000L)
        .set("depot", "D")
        .set("parcel_id", id)
        .build();
  }

  /**
   * A registry with one schema, whose first answer is an error, and whose second denies it. Under
   * /old it takes no others.
   */
  private void answer(HttpExchange call) throws IOException {
    String path = call.getRequestURI().getPath();
    String login = "Basic " + Base64.getEncoder().encodeToString("app:hunter2".getBytes(UTF_8));
    int status = 200;
    Object reply;
    if (!login.equals(call.getRequestHeaders().getFirst("Authorization"))) {
      status = 401;
      reply = Map.of("error_code", 401);
    } else if (calls.getAndIncrement() == 0) {
      status = 500;
      reply = Map.of("error_code", 50001);
    } else if (path.startsWith("/old/subjects/")) {
      status = 409;
      reply = Map.of("error_code", 409);
    } else if (call.getRequestMethod().equals("POST") && path.endsWith("/versions")) {
      registered.put(path, Json.MAPPER.readTree(call.getRequestBody()).get("schema").asText());
      reply = Map.of("id", 41);
    } else if (path.endsWith("/schemas/ids/7") && calls.get() > 2) {
      reply = Map.of("schema", THEIRS.toString());
    } else {
      status = 404;
      reply = Map.of("error_code", 40403);
    }
    try (call) {
      call.sendResponseHeaders(status, 0);
      call.getResponseBody().write(Json.bytes(reply));
    }
  }

  private static List<Object> readContainer() throws IOException {
    List<Object> ids = new ArrayList<>();
    Path file = Outputs.files(dir.resolve("to-avro")).getFirst();
    try (var records =
        new DataFileReader<>(file.toFile(), new GenericDatumReader<GenericRecord>())) {
      records.forEach(record -> ids.add(record.get("parcelId")));
    }
    return ids;
  }

  private List<Object> readWire() throws IOException {
    var reader =
        new GenericDatumReader<GenericRecord>(
            new Schema.Parser().parse(registered.get("/subjects/to-wire-value/versions")));
    List<Object> ids = new ArrayList<>();
    var file =
        ByteBuffer.wrap(Files.readAllBytes(Outputs.files(dir.resolve("to-wire")).getFirst()));
    while (file.hasRemaining()) {
      byte[] message = new byte[file.get()];
      file.get(message);
      assertThat(message).startsWith(0, 0, 0, 0, 41);
      ids.add(
          reader
              .read(null, DecoderFactory.get().binaryDecoder(message, 5, message.length - 5, null))
              .get("parcelId"));
    }
    return ids;
  }
}
