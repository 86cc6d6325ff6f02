package dev.reprise.runtime;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.store.Checked;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Layout.Kind;
import dev.reprise.store.manifest.PublishedFile;
import dev.reprise.store.manifest.StagedPart;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node's tasks write together at a barrier. */
class PacksTest {
  private static final int KEYS = 2_000;
  private static final List<String> LINES =
      IntStream.range(0, KEYS).mapToObj(Integer::toString).toList();

  @TempDir Path in;

  /** Emits how often each number has come, followed by the padding. */
  private static PipelineDefinition counter(String padding) {
    return pipeline ->
        pipeline
            .read("in", Long.class)
            .untimed()
            .keyBy(Long.class, it -> it)
            .process(
                "count",
                Long.class,
                String.class,
                (_, state, out) -> out.emit(state.set(state.orElse(0L) + 1) + padding))
            .writeTo("out");
  }

  @Test
  void anEpochMakesTwoPacksAndOneFileThroughMergesAndARescale() throws Exception {
    Path file = Files.createFile(in.resolve("a"));
    try (var run = new LocalPipeline(counter(""), in + "?follow=true")) {
      int epoch = 0;
      for (int attempt = 1; attempt <= 2; attempt++) {
        run.start(attempt == 1 ? 24 : 17, "in", "count");
        for (int round = 1; round <= 9; round++) {
          Files.write(file, LINES, APPEND);
          long written = (long) round * KEYS;
          run.until("events", () -> run.gauge().events() >= written);
          run.committed.clear();
          run.commit();
          epoch++;

          assertThat(run.committed.get("out")).hasSize(KEYS).containsOnly("\"" + epoch + "\"");
          assertThat(PublishedFile.of(run.snapshots)).hasSize(1);
          Map<Kind, Long> objects =
              run.store.list(Layout.data("test", attempt, epoch), "").stream()
                  .collect(
                      groupingBy(
                          it -> Layout.parseData(it.name()).orElseThrow().kind(), counting()));
          assertThat(objects).containsEntry(Kind.STATE, 1L).containsEntry(Kind.OUTPUT, 1L);
        }
        assertThat(run.snapshots).allMatch(task -> task.runs().size() < 9);
      }
    }
  }

  @Test
  void partsThatOutgrowAPackAndTheNodesMemoryStillCommit() throws Exception {
    Files.write(in.resolve("a"), LINES);
    var limits = new Worker.Limits(256 << 20, 64 << 20, 1 << 20, 0);
    try (var run =
        new LocalPipeline(counter("x".repeat(3_000)), in.toString(), new MemoryStore(), limits)) {
      run.start(64).finish();

      assertThat(run.committed.get("out")).hasSize(KEYS);
      List<PublishedFile> files = PublishedFile.of(run.snapshots);
      assertThat(files).hasSize(2).map(it -> it.name("test", 1, null, 1)).doesNotHaveDuplicates();
      for (PublishedFile file : files) {
        var joined = new ByteArrayOutputStream();
        for (StagedPart part : file.parts()) {
          joined.write(Checked.read(run.store, part.object()));
        }
        assertThat(Checked.read(run.store, file.staged())).isEqualTo(joined.toByteArray());
      }
    }
  }
}
