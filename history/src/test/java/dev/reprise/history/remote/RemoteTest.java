package dev.reprise.history.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.incident.Recording;
import dev.reprise.incident.fetch.BundleFetcher;
import dev.reprise.incident.search.Finder;
import dev.reprise.incident.search.KeyHistory;
import dev.reprise.incident.trace.Lineage;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.Span;
import dev.reprise.replay.verify.Replay;
import dev.reprise.store.MemoryStore;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RemoteTest {
  private static final Finder.Query QUERY = new Finder.Query("\"b3\"", null, 1000);

  @TempDir static Path dir;
  private static Recording run;

  @BeforeAll
  static void record() throws Exception {
    run = new Recording(dir, 1).start(2, Recording.ALL).feed(500, 20).commit().stop();
  }

  @AfterAll
  static void close() throws Exception {
    run.close();
  }

  /** A node whose replies stop after a share of their bytes. */
  private static Remote.Node node(double share) {
    return request -> {
      var reply = new ByteArrayOutputStream();
      Remote.serve(run.store, request, reply);
      return new ByteArrayInputStream(reply.toByteArray(), 0, (int) (reply.size() * share));
    };
  }

  private static void assertFindsAndFetches(Remote remote) throws Exception {
    List<Finder.Match> found = new ArrayList<>();
    assertThat(remote.find(QUERY, found::add, Progress.NONE).matches()).isEqualTo(found.size());
    assertThat(found).isNotEmpty().isEqualTo(run.find(QUERY.text()));
    Path file = dir.resolve("a.bundle");
    for (var selection :
        List.of(
            new Selection.Output(found.getLast().id()), new Selection.Key("ledger", 1, 1, "a3"))) {
      BundleFetcher.Fetched fetched = remote.fetch(selection, file, Progress.NONE);
      assertThat(Replay.run(file, null, null))
          .isEqualTo(Replay.run(run.fetch(selection), null, null));
      assertThat(fetched.events()).isPositive();
    }
    var key = new KeyHistory.Query("ledger", "a3", Span.ALL, 5);
    assertThat(remote.history(key, Progress.NONE))
        .isEqualTo(KeyHistory.read(run.store, Recording.NAME, key, Progress.NONE));
    var chain = new Selection.Chain(found.getLast().id(), null, Selection.Chain.Width.LINE);
    assertThat(remote.trace(chain, Progress.NONE)).isEqualTo(Lineage.of(run.fetch(chain)));
  }

  @Test
  void aNodeDoesAllTheReading() throws Exception {
    var remote = new Remote(new MemoryStore(), Recording.NAME, node(1));
    assertFindsAndFetches(remote);
    Path file = dir.resolve("b.bundle");
    assertThatExceptionOfType(CannotVerify.class)
        .isThrownBy(
            () -> remote.fetch(new Selection.Key("ledger", 9, 9, "a3"), file, Progress.NONE))
        .withMessageContaining("has not been committed");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> remote.fetch(new Selection.Output("nonsense"), file, Progress.NONE));
  }

  @Test
  void aBundleIsNotTakenFromANodeThatLeavesTheSeedsIn() throws Exception {
    var key = new Selection.Key("ledger", 1, 1, "a3");
    byte[] follows = "{\"@type\":\"BundleFollows\"}".getBytes(UTF_8);
    var reply = new ByteArrayOutputStream();
    new DataOutputStream(reply).writeInt(follows.length);
    reply.write(follows);
    Files.copy(run.fetch(new Selection.Task("ledger", 1, 1, 0)), reply);
    var remote =
        new Remote(run.store, Recording.NAME, _ -> new ByteArrayInputStream(reply.toByteArray()));

    assertThat(remote.fetch(key, dir.resolve("c.bundle"), Progress.NONE).scope()).contains("a3");
  }

  @Test
  void workThatNoNodeFinishesIsDoneHereWithoutRepeats() throws Exception {
    assertFindsAndFetches(new Remote(run.store, Recording.NAME, node(0.5)));
    assertFindsAndFetches(
        new Remote(
            run.store,
            Recording.NAME,
            _ -> {
              throw new IOException("no node is running");
            }));
  }
}
