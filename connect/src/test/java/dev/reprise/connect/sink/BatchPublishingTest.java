package dev.reprise.connect.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.reprise.api.Format;
import dev.reprise.api.connect.BatchSink.PublishedEpoch;
import dev.reprise.api.connect.PreparingSink;
import dev.reprise.connect.OutputUrl;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.formats.Formats;
import dev.reprise.store.Checked;
import dev.reprise.store.Json;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Deliveries;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.Stamp;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a sink that takes many epochs at once is given. */
class BatchPublishingTest {
  record Count(long epoch, int task) {}

  private final Store store = new MemoryStore();
  private final List<String> committed = new ArrayList<>();
  private @Nullable PublishedEpoch has = new PublishedEpoch(1, Instant.ofEpochMilli(1));

  private @Nullable Deliveries given;

  private final class Lake implements PreparingSink {
    @Override
    public @Nullable PublishedEpoch lastPublished(String publisher) {
      return has;
    }

    @Override
    public byte[] prepare(List<Output> outputs) throws IOException {
      var file = new StringBuilder();
      for (Output output : outputs) {
        for (Part part : output.parts()) {
          part.readRows(row -> file.append(row.values()));
        }
      }
      return file.toString().getBytes(UTF_8);
    }

    @Override
    public void commit(
        @Nullable PublishedEpoch after, List<Output> outputs, List<byte[]> prepared) {
      assertThat(after).isEqualTo(has);
      prepared.forEach(file -> committed.add(new String(file, UTF_8)));
    }
  }

  @Test
  void eachNodePreparesItsTasksAndTheLeaderStandsInForASilentOne() throws IOException {
    publishTwoAndThree("lake://t");
    assertThat(committed).containsExactly("[2, 0][2, 2][3, 0][3, 2]", "[2, 1][3, 1]");
  }

  @Test
  void anEpochThatTheSinkHasIsNotPreparedAgain() throws IOException {
    has = new PublishedEpoch(2, Instant.ofEpochMilli(2));
    publishTwoAndThree("lake://t");
    assertThat(committed).containsExactly("[3, 0][3, 2]", "[3, 1]");
  }

  @Test
  void aPlaceThatHasLostAnEpochGetsNothingUntilThatIsAccepted() throws IOException {
    has = null;
    assertThatIOException()
        .isThrownBy(() -> publishTwoAndThree("lake://t"))
        .withMessageContainingAll(
            "had confirmed epoch 1", "lost-until=1", "upgrade p --out out=URL");
    assertThat(committed).isEmpty();
    publishTwoAndThree("lake://t?lost-until=1");
    assertThat(committed).hasSize(2);
  }

  @Test
  void aLossIsNotExcusedByAnOptionThatWasGivenBeforeIt() throws IOException {
    has = null;
    given = new Deliveries(0, Map.of()).after(1, "out", "lake://t?lost-until=1", true, 1);
    assertThatIOException()
        .isThrownBy(() -> publishTwoAndThree("lake://t?lost-until=1"))
        .withMessageContaining("lost-until=2");
    publishTwoAndThree("lake://t?lost-until=2");
    assertThat(committed).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"postgres://a/db/t?user=other", "postgres://a,b/db/t", "postgres://b/db/t"})
  void aChangedUrlHidesNoLoss(String url) {
    has = null;
    Deliveries first = new Deliveries(0, Map.of()).after(1, "out", "postgres://a/db/t", true, 1);
    Deliveries moved = first.after(2, "out", url, false, 2);
    assertThat(new String(Json.bytes(moved.atLevel(5)), UTF_8)).doesNotContain("leftWith");
    for (Deliveries each : List.of(first, moved, moved.atLevel(5))) {
      given = each;
      assertThatIOException()
          .isThrownBy(() -> publishTwoAndThree(url))
          .withMessageContaining("lost-until=1");
    }
    assertThat(committed).isEmpty();
  }

  @Test
  void anotherTableStartsEmptyButOneThatTheOutputReturnsToDoesNot() throws IOException {
    has = null;
    given = new Deliveries(0, Map.of()).after(1, "out", "lake://t", true, 1);
    publishTwoAndThree("lake://u");
    assertThat(committed).hasSize(2);
    given = given.after(2, "out", "lake://u", true, 2);
    assertThatIOException()
        .isThrownBy(() -> publishTwoAndThree("lake://t"))
        .withMessageContaining("lost-until=1");
  }

  @Test
  void anEpochThatAPlaceHasShowsWhichPlaceItIsUnderAnyName() {
    Deliveries.Delivery moved =
        new Deliveries(0, Map.of())
            .after(1, "out", "lake://t", true, 1)
            .after(2, "out", "lake://t", true, 1)
            .after(3, "out", "lake://u", true, 1)
            .of("out");
    assertThat(moved.epochImpliedBy(1, "lake://alias")).isEqualTo(2);
  }

  @Test
  void eachKeysLastLineKeepsItsPlaceAndItsId() throws IOException {
    var random = new Random(1);
    var lines = new ByteWriter();
    var writer = Formats.writer(Format.<Count>rows().key("task"), Count.class);
    var last = new LinkedHashMap<Integer, String>();
    for (int i = 0; i < 5000; i++) {
      int key = random.nextInt(3000);
      writer.write(new Count(i, key), lines);
      last.putLast(key, "id." + (7 + i));
    }
    var part = new OutgoingPart(new StoredObject("", 0, 0), "", 0, 0, 5000, "id.", 7, null);
    List<String> ids = new ArrayList<>();
    LastLines.pass(part, Bytes.of(lines), (id, _) -> ids.add(id));
    assertThat(ids).containsExactlyElementsOf(last.values());
  }

  private CommittedParts staged(Destination to, long epoch) throws IOException {
    List<OutgoingPart> parts = new ArrayList<>();
    for (int task = 0; task < 3; task++) {
      var line = UTF_8.encode("{\"epoch\":%s,\"task\":%s}\n".formatted(epoch, task));
      String name = epoch + "-" + task;
      store.put(name, line);
      parts.add(new OutgoingPart(Checked.describe(name, line), name, task, 0, 1, name, 0, null));
    }
    var earlier =
        given != null
            ? given
            : new Deliveries(0, Map.of())
                .after(1, to.output(), OutputUrl.withoutLostUntil(to.url()), true, 1);
    return new CommittedParts(
        to,
        "p-1",
        epoch,
        Map.of(1L, 1L, 2L, 2L, 3L, 3L),
        earlier,
        1,
        parts,
        Formats.rows(Format.json(), Count.class),
        false);
  }

  private void publishTwoAndThree(String url) throws IOException {
    var to = new Destination("p", "out", url);
    LoadedSink.Opener opener = (_, _, _) -> new LoadedSink(new Lake(), () -> {});
    try (var node = new NodeOutputs(store, Stores::open, () -> 0);
        var sink =
            new ConnectorSink(node, opener, ConnectorSinkTest.SUBMISSION, to, Runnable::run)) {
      var onlyTheFirstAnswers =
          new PublishingNodes() {
            @Override
            public int placeOf(OutgoingPart part) {
              return part.task() % 2;
            }

            @Override
            public Map<Integer, Map<String, String>> run(Map<Integer, PublishingErrand> errands)
                throws IOException {
              return Map.of(0, node.run(errands.get(0), opener, Runnable::run, () -> {}));
            }
          };
      sink.publishAll(
          List.of(staged(to, 2), staged(to, 3)),
          new Footprint(new Stamp("p-1", "p", "out", "", 3, "token", 3), null),
          onlyTheFirstAnswers);
    }
  }
}
