package dev.reprise.connect.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.reprise.api.connect.ParallelSink;
import dev.reprise.api.connect.Sink;
import dev.reprise.store.Checked;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Deliveries;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.Stamp;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a user's sink may count on in reading its parts. */
class ConnectorSinkTest {
  static final Submission SUBMISSION =
      new Submission(
          "p",
          Checked.describe("code", UTF_8.encode("")),
          Map.of(),
          Map.of(),
          Map.of(),
          1,
          List.of(),
          null,
          null,
          null,
          null);

  private static final int PARTS = 8;

  @TempDir Path disk;
  private final Store store = new MemoryStore();
  private String url = "own://place";

  @Test
  void aCallThatHasBegunCanReadPartsThatAreCollectedMeanwhile() throws IOException {
    List<String> read = new ArrayList<>();
    publish(
        disk,
        output -> {
          for (Store.Listed staged : store.list("", "")) {
            store.delete(staged.name());
          }
          for (Sink.Part part : output.parts().reversed()) {
            part.readInto((_, message) -> read.add(new String(message.value(), UTF_8)));
          }
        });
    assertThat(read).containsExactly("7", "6", "5", "4", "3", "2", "1", "0");
    assertThat(disk).isEmptyDirectory();
  }

  @Test
  void aNodeThatHasLostItsDiskReadsFromTheStore() throws IOException {
    List<String> read = new ArrayList<>();
    publish(
        disk.resolve("gone"), output -> output.parts().getLast().readInto((id, _) -> read.add(id)));
    assertThat(read).containsExactly("7.0");
  }

  @Test
  void allPartsCanBeOpenAtOnce() throws IOException {
    var open = new CountDownLatch(PARTS);
    Sink.Receiver merging =
        (_, _) -> {
          open.countDown();
          try {
            assertThat(open.await(300, TimeUnit.SECONDS)).isTrue();
          } catch (InterruptedException e) {
            throw new IOException(e);
          }
        };
    publish(
        disk,
        output ->
            Parallel.forEach(
                Thread::startVirtualThread, output.parts(), part -> part.readInto(merging)));
    assertThat(open.getCount()).isZero();
  }

  @Test
  void sharesThatAreSkippedCountEvenIfTheLeaderStandsInForTheirNode() throws IOException {
    ParallelSink skipping = shares -> assertThat(shares.epoch()).isOne();
    assertRefused(skipping);
  }

  @Test
  void aSinkThatOnlyCountsAnEpochHasNotReadIt() throws IOException {
    Sink counting =
        output -> {
          assertThat(output.epoch()).isOne();
          assertThat(output.parts().stream().mapToLong(Sink.Part::records).sum()).isEqualTo(PARTS);
        };
    assertRefused(counting);
    assertThat(store.list("", "")).noneMatch(it -> it.name().contains("-given-"));
  }

  @Test
  void readingSomePartsDoesNotExcuseSkippingAnother() throws IOException {
    ParallelSink allButOne =
        shares -> {
          for (Sink.Part part : shares.parts()) {
            if (!part.name().equals("3")) {
              part.readInto((_, _) -> {});
            }
          }
        };
    assertRefused(allButOne);

    publish(disk, output -> output.parts().get(3).readInto((_, _) -> {}));
    publish(disk, allButOne);
  }

  @Test
  void whatOnePlaceHasReadExcusesNoOther() throws IOException {
    Sink skipping = output -> assertThat(output.epoch()).isOne();
    publish(
        disk,
        output -> Parallel.forEach(Runnable::run, output.parts(), it -> it.readInto((_, _) -> {})));
    url = "own://place?password=changed";
    publish(disk, skipping);
    url = "own://another";
    assertRefused(skipping);
  }

  @Test
  void checkingThisEpochShowsThatASinkHasItButCheckingAnEarlierOneDoesNot() throws IOException {
    assertRefused(output -> output.commits().check(0, Instant.EPOCH));
    publish(disk, output -> output.commits().check(output.epoch(), output.committed()));
  }

  private void assertRefused(Sink sink) {
    assertThatIOException()
        .isThrownBy(() -> publish(disk, sink))
        .withMessageContaining("never been given");
  }

  @Test
  void aLaterTryFindsWhereAnEarlierOneBegan() throws IOException {
    ParallelSink first =
        shares -> {
          assertThat(shares.parts().getLast().wasBegun("a/b")).isFalse();
          shares.parts().getLast().noteBegun("a/b");
        };
    publish(disk, first);
    List<Boolean> found = new ArrayList<>();
    ParallelSink second =
        shares -> {
          found.add(shares.parts().getLast().wasBegun("a/b"));
          found.add(shares.parts().getLast().wasBegun("a/c"));
        };
    publish(disk, second);
    assertThat(found).containsExactly(true, false);
  }

  private static final class SilentNodes implements PublishingNodes {
    @Override
    public int placeOf(OutgoingPart part) {
      return 0;
    }

    @Override
    public Map<Integer, Map<String, String>> run(Map<Integer, PublishingErrand> errands) {
      return Map.of();
    }
  }

  private CommittedParts staged() throws IOException {
    List<OutgoingPart> parts = new ArrayList<>();
    for (int i = 0; i < PARTS; i++) {
      var line = UTF_8.encode(i + "\n");
      store.put("staged" + i, line);
      parts.add(
          new OutgoingPart(
              Checked.describe("staged" + i, line), "" + i, i, 0, 1, i + ".", 0, null));
    }
    var to = new Destination("p", "out", url);
    return new CommittedParts(
        to, "p-1", 1, Map.of(1L, 1L), new Deliveries(0, Map.of()), 0, parts, null, false);
  }

  private void publish(Path nodesDisk, Sink sink) throws IOException {
    CommittedParts epoch = staged();
    Destination to = epoch.to();
    try (var node = new NodeOutputs(store, Stores::open, nodesDisk, () -> 0);
        var open =
            new ConnectorSink(
                node, (_, _, _) -> new LoadedSink(sink, () -> {}), SUBMISSION, to, Runnable::run)) {
      open.publish(
          epoch,
          new Footprint(new Stamp("p-1", "p", "out", "", 1, "token", 1), null),
          new SilentNodes());
    }
  }
}
