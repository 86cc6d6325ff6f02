package dev.reprise.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.runtime.planning.NamedClasses;
import dev.reprise.store.Json;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Looks for classes in a real snapshot, whose texts are stored as hosted Flink functions' are. */
class NamedStateTest {
  private static final List<String> STORED = List.of("shop.Key", "shop.Value", "shop.Entries");

  record Text(String text) {}

  @TempDir Path folder;

  private Path jarWithout(String missing) throws IOException {
    Path jar = Files.createTempFile(folder, "code", ".jar");
    try (var out = new ZipOutputStream(Files.newOutputStream(jar))) {
      for (String name : Stream.concat(STORED.stream(), Stream.of("shop.Unused")).toList()) {
        if (!name.equals(missing)) {
          out.putNextEntry(new ZipEntry(name.replace('.', '/') + ".class"));
          out.write(ClassFile.of().build(ClassDesc.of(name), _ -> {}));
        }
      }
    }
    return jar;
  }

  @Test
  void anUpgradeIsRefusedJustIfTheStateNamesAClassThatIsGone() throws Exception {
    var map = StateField.map("map", Text.class, Long.class);
    PipelineDefinition definition =
        pipeline ->
            pipeline
                .read("in", Long.class)
                .untimed()
                .keyBy(_ -> "shop.Key{}")
                .keeping(map)
                .process(
                    "op",
                    Text.class,
                    Long.class,
                    (_, state, _) -> {
                      state.set(new Text("shop.Value{}"));
                      // The last key is stored without the start that it shares with the others.
                      IntStream.range(0, 5_000)
                          .forEach(i -> state.get(map).put(new Text("shop.Entrant{n:" + i), 0L));
                      state.get(map).put(new Text("shop.Entries{n:99"), 0L);
                    })
                .writeTo("out");
    Path in = Files.createDirectory(folder.resolve("in"));
    Files.writeString(in.resolve("0"), "1\n");
    try (var run = new LocalPipeline(definition, in.toString())) {
      run.start(1).finish();
      Plan plan = asHosted(run.plan);
      Path was = jarWithout("");
      List<String> all = List.of("in", "op");
      for (String name : STORED) {
        Path is = jarWithout(name);
        assertThat(NamedClasses.reasons(run.store, plan, run.snapshots, List::of, all, was, is))
            .isEqualTo(lacking(name));
        assertThat(
                NamedClasses.reasons(
                    run.store, plan, run.snapshots, List::of, List.of("in"), was, is))
            .isEmpty();
      }
      assertThat(
              NamedClasses.reasons(
                  run.store, plan, run.snapshots, List::of, all, was, jarWithout("shop.Unused")))
          .isEmpty();
    }
  }

  private static Map<String, List<String>> lacking(String name) {
    return Map.of("op", List.of("its state names its classes, and the new code lacks " + name));
  }

  private static Plan asHosted(Plan plan) throws IOException {
    return Json.MAPPER.readValue(
        Json.MAPPER
            .writeValueAsString(plan)
            .replace(NamedStateTest.class.getName(), "dev.reprise.flink.StoredForm"),
        Plan.class);
  }

  @Test
  void aScanGoesOnInALaterSnapshotIfItsFilesAreDeleted() throws Exception {
    PipelineDefinition definition =
        pipeline ->
            pipeline
                .read("in", Long.class)
                .untimed()
                .keyBy(n -> n.toString())
                .process(
                    "op",
                    Text.class,
                    Long.class,
                    (n, state, _) -> state.set(new Text(n == 7 ? "shop.Value{}" : "1")))
                .writeTo("out");
    Path in = Files.createDirectory(folder.resolve("in"));
    Files.write(in.resolve("0"), IntStream.range(0, 1_000).mapToObj(String::valueOf).toList());
    try (var run = new LocalPipeline(definition, in.toString())) {
      run.start(1).finish();
      List<TaskSnapshot> gone =
          run.snapshots.stream()
              .map(task ->
                  task.carriedOver(it -> new StoredObject("gone", it.length(), it.crc32c())))
              .toList();
      Plan plan = asHosted(run.plan);
      List<String> all = List.of("op");
      Path was = jarWithout("");
      Path is = jarWithout("shop.Value");
      assertThat(NamedClasses.reasons(run.store, plan, gone, () -> run.snapshots, all, was, is))
          .isEqualTo(lacking("shop.Value"));
      assertThatThrownBy(
              () -> NamedClasses.reasons(run.store, plan, gone, () -> gone, all, was, is))
          .isInstanceOf(NoSuchFileException.class);
      // Nothing is read if no class has changed, or if the state has no such texts.
      assertThat(NamedClasses.reasons(run.store, plan, gone, () -> gone, all, was, was)).isEmpty();
      assertThat(NamedClasses.reasons(run.store, run.plan, gone, () -> gone, all, was, is))
          .isEmpty();
    }
  }
}
