package dev.reprise.connect.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.connect.Source;
import dev.reprise.connect.Connectors;
import dev.reprise.formats.Compression;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileRangesTest {
  private final Connectors connectors = new Connectors("p", getClass().getClassLoader());
  private final Random random = new Random(1);
  private final List<String> written = new ArrayList<>();
  private List<Source.Partition> plan;

  @TempDir Path dir;

  @BeforeEach
  void writeAndPlan() throws IOException {
    for (int file = 10; file < 60; file++) {
      Compression how = List.of(Compression.NONE, Compression.ZSTD, Compression.GZIP).get(file % 3);
      try (var out =
          how.around(Files.newOutputStream(dir.resolve("file " + file + how.extension())))) {
        for (int line = 0; line < file % 5; line++) {
          written.add(file + " " + line);
          out.write((written.getLast() + "\n").getBytes(UTF_8));
        }
      }
    }
    try (Source source = connectors.source("in", dir + "?ordered=true")) {
      plan = source.plan();
    }
  }

  @Test
  void eachPlannedLineComesOnceAndInOrderThroughRestarts() throws IOException {
    Path later = Files.writeString(dir.resolve("file 11 and a half"), "late\n");
    Files.setLastModifiedTime(later, FileTime.from(Instant.now().plusSeconds(5)));

    assertThat(plan).hasSize(8);
    assertThat(readAll("")).isEqualTo(written);
  }

  @Test
  void aMissingFileStopsTheInputUntilItIsGivenUp() throws IOException {
    Files.delete(dir.resolve("file 12"));
    written.removeIf(it -> it.startsWith("12 "));
    String option = "lost=file+10.zst+%2F%2F+file+16.zst";

    assertThatThrownBy(() -> readAll("")).hasMessageContaining(option);
    assertThat(readAll("&" + option)).isEqualTo(written);
  }

  @Test
  void aFileThatWasCutStopsTheInput() throws IOException {
    Files.writeString(dir.resolve("file 12"), "12 0\n");
    written.remove("12 1");

    assertThatThrownBy(() -> readAll("")).hasMessageContainingAll("is shorter", "lost=file+12 ");
    assertThat(readAll("&lost=file+12")).isEqualTo(written);
  }

  @Test
  void aFileThatAnEditMadeLongerIsReadToItsNewEnd() throws IOException {
    Files.writeString(dir.resolve("file 12"), "12 mended\n12 1\n");
    written.set(written.indexOf("12 0"), "12 mended");
    assertThat(readAll("")).isEqualTo(written);

    String grouped = PlannedFiles.note(Map.of("a", 5L, "b", 5L), 1, null);
    Map<String, Long> now = Map.of("a", 5L, "b", 9L);
    assertThat(PlannedFiles.among(now, grouped, _ -> 0, false)).isNull();
    assertThat(PlannedFiles.among(now, grouped, _ -> 0, true).get("b").length()).isEqualTo(9);
  }

  @Test
  void laterLinesAndOldFilesThatWereMovedInArePassedOver() throws IOException {
    Files.writeString(dir.resolve("file 12"), "late\n", StandardOpenOption.APPEND);
    Files.writeString(dir.resolve("file 15"), "late\n", StandardOpenOption.APPEND);
    Path later = Files.writeString(dir.resolve("file 11 and a half"), "late\n");
    Files.setLastModifiedTime(later, FileTime.fromMillis(0));

    assertThat(readAll("")).isEqualTo(written);
  }

  @Test
  void aPlanForAnEarlierLevelHasThatLevelsNotes() throws IOException {
    plan =
        plan.stream()
            .map(it -> new Plan.Partition(it.name(), it.end(), 0, it.start().note()))
            .map(it -> SourceIntake.forSource(FileRange.atLevel(it, 5)))
            .toList();

    assertThat(plan).allMatch(it -> it.start().note().matches("\\d+ [-\\w]{36}"));
    assertThat(readAll("")).isEqualTo(written);
  }

  @Test
  void filesThatShareAGroupAreFoundExactlyOrNotAtAll() throws IOException {
    Map<String, Long> planned = new TreeMap<>();
    for (int file = 0; file < 500; file++) {
      planned.put("f" + file, 100L);
    }
    String note = PlannedFiles.note(planned, 8, null);
    for (int round = 0; round < 200; round++) {
      Map<String, Long> now = new TreeMap<>(planned);
      Map<String, Long> changed = new TreeMap<>();
      for (int added = 0; added < round; added++) {
        now.put("new" + added, 100L);
        changed.put("new" + added, random.nextLong(1, 100));
      }
      int edits = round % 5;
      for (int edit = 0; edit < edits; edit++) {
        String name = "f" + random.nextInt(500);
        now.put(name, edit % 2 == 0 ? 90L : 110L);
        changed.put(name, random.nextLong(1, 100));
      }
      var found = PlannedFiles.among(now, note, name -> changed.getOrDefault(name, 0L), false);
      if (edits < 2 || found != null) {
        assertThat(found).containsOnlyKeys(planned.keySet());
        assertThat(found.values()).containsOnly(new PlannedEnd(100, ""));
      }
    }
  }

  private List<String> readAll(String options) throws IOException {
    List<String> lines = new ArrayList<>();
    var chunk = new Chunk();
    for (Source.Partition range : plan) {
      Source.Cursor at = range.start();
      for (Source.Status status = null; status != Source.Status.ENDED; ) {
        try (Source source = connectors.source("in", dir + "?ordered=true" + options)) {
          Source.Reader reader = source.open(range, at);
          do {
            status = reader.read(1 + random.nextInt(3), chunk.reset(lines.size()));
            lines.addAll(new String(chunk.lines().toArray(), UTF_8).lines().toList());
          } while (status == Source.Status.WAITING
              || (status == Source.Status.MORE && random.nextBoolean()));
          at = reader.cursor();
        }
      }
    }
    return lines;
  }
}
