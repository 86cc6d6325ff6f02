package dev.reprise.bench.codecs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.alibaba.fastjson2.JSON;
import com.alibaba.fastjson2.JSONWriter;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Codec;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.json.JsonLines;
import dev.reprise.examples.parceleta.Estimate;
import dev.reprise.examples.parceleta.Lane;
import dev.reprise.examples.parceleta.Scan;
import dev.reprise.examples.parceleta.Sighting;
import dev.reprise.examples.parceleta.Tracked.Progress;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Usage: CodecBench SCANS.jsonl [CASE]. Without a case, it times each in a JVM of its own. */
public final class CodecBench {
  private interface Pass {
    void run() throws IOException;
  }

  /** fastjson2 is several times faster when names match exactly. */
  public record SnakeScan(
      long scan_id,
      String parcel,
      long ts,
      String depot,
      String dest,
      Scan.Status status,
      int hops_left,
      int weight_g) {}

  private record Nested(Scan scan) {}

  private record Listed(List<Scan> scan) {}

  private static final List<String> CASES =
      List.of(
          "parse",
          "parse-spaced",
          "parse-reversed",
          "parse-shuffled",
          "parse-unknown",
          "parse-unicode",
          "parse-nested",
          "parse-listed",
          "parse-fastjson2",
          "parse-jackson",
          "parse-shuffled-fastjson2",
          "parse-shuffled-jackson",
          "encode",
          "decode",
          "print",
          "print-unicode",
          "print-fastjson2",
          "print-jackson");
  private static final int SCANS = 4_000;

  private final Random random = new Random(1);
  private final ByteWriter out = new ByteWriter();
  private Object[] kept = new Object[0];

  private CodecBench() {}

  public static void main(String[] args) throws Exception {
    if (args.length == 2) {
      List<String> lines = Files.readAllLines(Path.of(args[0])).subList(0, SCANS);
      new CodecBench().time(args[1], lines);
      return;
    }
    for (String name : CASES) {
      var info = ProcessHandle.current().info();
      var command = new ArrayList<>(List.of(info.command().orElseThrow()));
      command.addAll(List.of(info.arguments().orElseThrow()));
      command.add(name);
      new ProcessBuilder(command).inheritIO().start().waitFor();
    }
  }

  private void time(String name, List<String> lines) throws IOException {
    Pass pass = pass(name, lines.stream().map(variation(name)).toList());
    long[] nanos = new long[2000];
    for (int i = 0; i < nanos.length; i++) {
      kept = new Object[256]; // Young, as a task's records are.
      out.clear();
      long start = System.nanoTime();
      pass.run();
      nanos[i] = System.nanoTime() - start;
    }
    long firstMillionMs = Arrays.stream(nanos, 0, 1_000_000 / SCANS).sum() / 1_000_000;
    Arrays.sort(nanos);
    System.out.printf(
        "%-16s %4d ns a scan (median); the first million took %d ms%n",
        name, nanos[nanos.length / 2] / SCANS, firstMillionMs);
  }

  private UnaryOperator<String> variation(String name) {
    return switch (name.replaceAll("^[a-z]+-?|-(fastjson2|jackson)$", "")) {
      case "spaced" -> line -> line.replace(",", ", ").replace(":", ": ");
      case "reversed" -> line -> reorder(line, false);
      case "shuffled" -> line -> reorder(line, true);
      case "unknown" ->
          line -> line.replace(",\"ts\"", ",\"geo\":{\"at\":[51.5074,-0.1278],\"ok\":true},\"ts\"");
      case "listed" -> line -> "{\"scan\":[" + line + "]}";
      case "nested" -> line -> "{\"scan\":" + line + "}";
      case "unicode" -> line -> line.replace("HG", "包裹").replace("\"D0", "\"Ö0");
      default -> line -> line;
    };
  }

  private String reorder(String line, boolean shuffle) {
    List<String> fields = Arrays.asList(line.substring(1, line.length() - 1).split(",", -1));
    if (shuffle) {
      Collections.shuffle(fields, random);
    }
    return "{" + String.join(",", fields.reversed()) + "}";
  }

  private Pass pass(String name, List<String> lines) {
    List<byte[]> each = lines.stream().map(line -> line.getBytes(UTF_8)).toList();
    if (name.startsWith("parse")) {
      return parse(name, each, (String.join("\n", lines) + "\n").getBytes(UTF_8));
    }
    var reader = JsonLines.reader(Scan.class);
    List<Scan> scans =
        each.stream().map(line -> requireNonNull(reader.read(new ByteReader(line)))).toList();
    if (name.startsWith("print")) {
      return print(name, scans.stream().map(this::estimate).toList());
    }
    List<Pass> edges =
        List.of(
            edge(
                name,
                scans,
                Sighting.class,
                s -> new Sighting(s.scanId(), s.parcel(), s.ts(), s.depot(), s.hopsLeft(), false)),
            edge(name, scans, Lane.class, s -> new Lane(s.depot(), s.dest())),
            edge(name, scans, Progress.class, this::progress));
    return () -> {
      for (Pass edge : edges) {
        edge.run();
      }
    };
  }

  private Progress progress(Scan s) {
    long legMs = random.nextInt(4) == 0 ? -1 : random.nextInt(600_000);
    return new Progress(s.scanId(), s.parcel(), s.ts(), 3, s.ts(), s.depot(), s.hopsLeft(), legMs);
  }

  private Estimate estimate(Scan s) {
    return new Estimate(s.scanId(), s.parcel(), s.ts(), 3, s.depot(), s.weightG(), s.ts());
  }

  private static ObjectMapper jackson() {
    return new ObjectMapper()
        .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
  }

  private Pass parse(String name, List<byte[]> lines, byte[] all) {
    if (name.endsWith("jackson")) {
      var reader = jackson().readerFor(Scan.class);
      return () -> {
        var scans = reader.readValues(all);
        for (int i = 0; i < SCANS; i++) {
          kept[i & 255] = scans.nextValue();
        }
      };
    }
    if (name.endsWith("fastjson2")) {
      return () -> {
        for (int i = 0; i < SCANS; i++) {
          kept[i & 255] = JSON.parseObject(lines.get(i), SnakeScan.class);
        }
      };
    }
    Class<?> type =
        switch (name) {
          case "parse-nested" -> Nested.class;
          case "parse-listed" -> Listed.class;
          default -> Scan.class;
        };
    var reader = JsonLines.reader(type);
    return () -> {
      var in = new ByteReader(all);
      for (int i = 0; i < SCANS; i++) {
        kept[i & 255] = requireNonNull(reader.read(in));
      }
    };
  }

  private Pass print(String name, List<Estimate> estimates) {
    if (name.endsWith("jackson")) {
      var writer = jackson().writerFor(Estimate.class);
      var bytes = new ByteArrayOutputStream();
      return () -> {
        bytes.reset();
        writer.writeValues(bytes).writeAll(estimates).close();
      };
    }
    if (name.endsWith("fastjson2")) {
      return () -> {
        try (var writer = JSONWriter.ofUTF8()) {
          estimates.forEach(writer::writeAny);
        }
      };
    }
    var writer = JsonLines.writer(Estimate.class);
    return () -> {
      for (Estimate estimate : estimates) {
        writer.write(estimate, out);
      }
    };
  }

  private <T> Pass edge(String name, List<Scan> scans, Class<T> type, Function<Scan, T> make) {
    Codec<T> codec = Codecs.of(type);
    List<T> values = scans.stream().map(make).toList();
    if (name.equals("encode")) {
      return () -> {
        for (T value : values) {
          codec.write(value, out);
        }
      };
    }
    var encoded = new ByteWriter();
    values.forEach(value -> codec.write(value, encoded));
    return () -> {
      var in = new ByteReader().reset(encoded.array(), 0, encoded.size());
      for (int i = 0; i < SCANS; i++) {
        kept[i & 255] = codec.read(in);
      }
    };
  }
}
