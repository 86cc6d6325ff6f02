package dev.reprise.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The model misses no fsync in a trace of an object, and then of a commit that names it. */
class PowerLossModelTest {
  private static final List<String> CALLS =
      List.of(
          "write(5</s/draft>, \"\"..., 9) = 9",
          "fsync(5</s/draft>) = 0",
          "mkdir(\"/s/data\", 0777) = 0",
          "link(\"/s/draft\", \"/s/data/run\") = 0",
          "fsync(6</s/data>) = 0",
          "fsync(6</s>) = 0",
          "write(5</s/draft2>, \"\"..., 9) = 9",
          "fdatasync(5</s/draft2>) = 0",
          "link(\"/s/draft2\", \"/s/commit\") = 0");

  @TempDir Path traces;

  @Test
  void acceptsATraceWithEverySync() throws IOException {
    assertThat(findings(CALLS)).isEmpty();
  }

  @Test
  void findsEachSyncThatIsLeftOut() throws IOException {
    for (String sync : CALLS.stream().filter(call -> call.contains("sync")).toList()) {
      List<String> calls = new ArrayList<>(CALLS);
      calls.remove(sync);
      assertThat(findings(calls)).as(sync).hasSize(1);
    }
  }

  @Test
  void doesNotPassWhatItDidNotSee() throws IOException {
    assertThat(findings(List.of())).hasSize(1);
  }

  private List<Findings.Finding> findings(List<String> calls) throws IOException {
    Files.write(
        traces.resolve("thread.1"),
        IntStream.range(0, calls.size())
            .mapToObj(at -> (100 + at) + ".000000 " + calls.get(at) + " <0.000100>")
            .toList());
    var findings = new Findings(_ -> {});
    var needs = Map.of(Path.of("/s/commit"), List.of(Path.of("/s/data/run")));
    new PowerLossModel(Path.of("/s"), needs, findings).check(traces);
    return findings.all();
  }
}
