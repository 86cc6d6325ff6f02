package dev.reprise.cluster.node;

import static dev.reprise.cluster.node.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.client.Job;
import dev.reprise.cluster.statics.Noting;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Submission;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class RehearsalsTest {
  @TempDir Path dir;

  @Test
  @SuppressWarnings("unchecked")
  void rehearsedClassesGoToTheAttemptAndAreThenFreeToDoIo() throws Exception {
    try (LoanedCode loan = rehearse(Map.of()).orElseThrow()) {
      ((Consumer<String>) loan.code.get()).accept(dir + "/made");
      assertThat(dir.resolve("made")).exists();
    }
  }

  @Test
  void codeThatDoesIoDoesNoneInARehearsalAndIsLoadedAgain() throws Exception {
    assertThat(rehearse(Map.of("folder", dir + "/made"))).isEmpty();
    assertThat(dir.resolve("made")).doesNotExist();
  }

  /** Rehearses a pipeline that has finished, and checks that this leaves no file anywhere. */
  private Optional<LoanedCode> rehearse(Map<String, String> parameters) throws Exception {
    try (var cluster = new TestCluster(dir, 1)) {
      Job job = cluster.job("words", cluster.jar(Noting.class), 1, 2_000, 1_000_000);
      cluster.client.submit(
          new Job(
              "words", job.jar(), parameters, job.inputs(), job.outputs(), 1, job.epoch(), null));
      var manifest = new Manifest(cluster.store, "words");
      eventually(() -> manifest.read().state() == History.State.FINISHED);
      assertThat(Files.deleteIfExists(dir.resolve("made"))).isEqualTo(!parameters.isEmpty());
      Submission submission = manifest.read().version().submission();
      Path output = Path.of(submission.outputs().get("counts"));
      var published = TestCluster.filesUnder(output);

      var jars = new JarCache(cluster.store, dir.resolve("jars"));
      Path scratch = dir.resolve("scratch");
      var rehearsals = new Rehearsals(cluster.store, jars, scratch, Runnable::run, _ -> {}, 0);
      try (var order = rehearsals.order(submission, manifest.read().version().plan())) {
        assertThat(order.isDone()).isTrue();
        assertThat(scratch).isEmptyDirectory();
        assertThat(TestCluster.filesUnder(output)).isNotEmpty().isSubsetOf(published);
        return rehearsals.take("words", submission.code(), 0);
      }
    }
  }
}
