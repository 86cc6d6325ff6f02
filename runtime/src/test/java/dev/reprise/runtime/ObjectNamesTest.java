package dev.reprise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ObjectNamesTest {
  @Test
  void noNameIsWrittenTwiceThoughAnEpochRunsAgainAtOtherParallelisms(@TempDir Path in)
      throws Exception {
    Files.write(in.resolve("0"), IntStream.range(0, 1000).mapToObj(Integer::toString).toList());
    var timers = StateField.clockTimers("timers", Long.class);
    PipelineDefinition definition =
        pipeline ->
            pipeline
                .read("in", Long.class)
                .untimed()
                .keyBy(Long.class, it -> it)
                .keeping(timers)
                .process(
                    "op",
                    Long.class,
                    Long.class,
                    (number, state, out) -> {
                      state.get(timers).set(number, Long.MAX_VALUE);
                      out.emit(state.set(number));
                    },
                    (_, _, _) -> {})
                .writeTo("out");
    List<String> names = new CopyOnWriteArrayList<>();
    var real = new MemoryStore();
    InvocationHandler noting =
        (_, method, arguments) -> {
          if (method.getName().equals("put")) {
            names.add(arguments[0] instanceof StoredObject it ? it.name() : (String) arguments[0]);
          }
          return method.invoke(real, arguments);
        };
    var store =
        (Store)
            Proxy.newProxyInstance(
                Store.class.getClassLoader(), new Class<?>[] {Store.class}, noting);

    try (var run = new LocalPipeline(definition, in.toString(), store, 64 << 20)) {
      for (int parallelism : List.of(3, 3, 2)) {
        // The log may land after the checkpoint.
        run.start(parallelism, "in", "op").finish().recorded();
        run.rollBackToStart();
      }
    }

    assertThat(names).hasSize(3 * 3).doesNotHaveDuplicates();
  }
}
