package dev.reprise.incident;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.incident.audit.Sampler;
import dev.reprise.incident.trace.Lineage;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.HotAccounts;
import dev.reprise.replay.verify.Replay;
import dev.reprise.replay.verify.Verdict.Outcome;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpreadReplayTest {
  private static final Set<String> ALL = Set.of("in", "spent-hot", "spent");

  @Test
  void aHotKeysTotalReplaysAndIsTracedToItsLines(@TempDir Path dir) throws Exception {
    try (var run = new Recording(dir, 1, HotAccounts.class)) {
      run.start(2, ALL).feed(800, 8).commit();
      run.start(3, ALL).feed(800, 8).commit().stop();

      List<Sampler.Sampled> samples = new ArrayList<>();
      Sampler.sample(run.store, Recording.NAME, 2, samples::add);
      assertThat(samples).allMatch(it -> it.divergence() == null && it.skipped() == null);
      assertThat(samples).extracting(Sampler.Sampled::operator).containsAll(ALL);

      String id =
          run.find("\"account\":\"a3\",\"payments\"").stream()
              .filter(it -> it.epoch() == 2)
              .toList()
              .getLast()
              .id();
      Path chain = run.fetch(new Selection.Chain(id, null, Selection.Chain.Width.CHEAP));
      assertThat(Replay.run(chain, null, null).verdict()).isEqualTo(Outcome.IDENTICAL);
      Lineage lineage = Lineage.of(chain);
      assertThat(lineage.toString()).contains("spent-hot.");
      assertThat(lineage.causes().getLast().event().kind()).isEqualTo("line");
    }
  }
}
