package dev.reprise.junit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.DayOfWeek;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** An empty collection is a default even in a class whose constructors all take arguments. */
class EmptyDefaultsTest {
  static final class Rota {
    final long id;
    Set<DayOfWeek> days = EnumSet.noneOf(DayOfWeek.class);
    Map<DayOfWeek, Long> hours = new EnumMap<>(DayOfWeek.class);
    Map<String, Long> counts = new ConcurrentHashMap<>();
    Set<String> seen = ConcurrentHashMap.newKeySet();
    List<String> notes = new CopyOnWriteArrayList<>();

    Rota(long id) {
      this.id = id;
    }
  }

  @Test
  void thoseOfEnumsAndConcurrentOnesCount() {
    try (var test =
        TestPipeline.of(
            () -> pipeline -> pipeline.read("in", Rota.class).untimed().writeTo("out"))) {
      assertThat(test.sendLines("in", "{\"id\":1}").run().lines("out"))
          .containsExactly(
              "{\"id\":1,\"days\":[],\"hours\":{},\"counts\":{},\"seen\":[],\"notes\":[]}");
    }
  }
}
