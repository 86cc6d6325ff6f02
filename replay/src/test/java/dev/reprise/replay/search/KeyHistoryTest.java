package dev.reprise.replay.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Recording;
import dev.reprise.replay.Span;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.verify.NarratedEvent;
import dev.reprise.store.Json;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyHistoryTest {
  @TempDir static Path dir;
  private static Recording run;

  /** Account x pays in epochs 1, 2 (a gap) and 3, at another parallelism, and closes in 4. */
  @BeforeAll
  static void record() throws Exception {
    run = new Recording(dir, 1).start(2, Recording.ALL);
    run.feed(List.of(pay(1, 10), pay(2, 20))).commit();
    run.start(2, Set.of()).feed(List.of(pay(3, 30))).commit();
    run.start(3, Recording.ALL).feed(List.of(pay(4, 40))).commit();
    run.feed(3000, 50).commit().stop();
  }

  private static Bank.Payment pay(long id, int amount) {
    return new Bank.Payment(id, "x", "b", id, amount);
  }

  @AfterAll
  static void close() throws Exception {
    run.close();
  }

  private static KeyHistory read(String operator, String key, int limit) throws CannotVerify {
    return KeyHistory.read(
        run.store,
        Recording.NAME,
        new KeyHistory.Query(operator, key, Span.ALL, limit),
        Progress.NONE);
  }

  @Test
  void showsEachEventWithItsStatesAndOutputsAcrossAGapAndARescale() throws Exception {
    KeyHistory history = read(null, "x", 100);

    assertThat(history.events()).extracting(NarratedEvent::epoch).containsExactly(1L, 1L, 3L, 4L);
    assertThat(history.events().getFirst().before()).isEqualTo("{\"state\":null,\"timer\":null}");
    assertThat(history.events().get(1).before()).isEqualTo(history.events().getFirst().after());
    NarratedEvent afterGap = history.events().get(2);
    assertThat(afterGap.before())
        .isEqualTo("{\"state\":{\"total\":60,\"payments\":3},\"timer\":303}");
    assertThat(afterGap.after())
        .isEqualTo("{\"state\":{\"total\":100,\"payments\":4},\"timer\":304}");
    assertThat(afterGap.outputs())
        .extracting(NarratedEvent.Output::to)
        .containsExactly("posted", "branches", "posted", "branches");
    NarratedEvent timer = history.events().getLast();
    assertThat(timer.kind()).isEqualTo("timer");
    assertThat(timer.time()).isEqualTo(304);
    assertThat(timer.outputs().getFirst().json()).contains("closed", "100");
    assertThat(history.notes()).singleElement().asString().contains("1 epoch (2)");
    assertThat(Json.parse(Json.bytes(history), KeyHistory.class)).isEqualTo(history);
  }

  @Test
  void aBusyKeyGivesItsNewestEventsAndSaysSo() throws Exception {
    KeyHistory history = read("branches", "busy", 7);

    assertThat(history.events()).hasSize(7).allMatch(it -> it.before() != null);
    assertThat(history.events().getLast().outputs().getFirst().json())
        .isEqualTo(
            run.find("\"branch\":\"busy\",\"total\"").stream()
                .filter(it -> it.operator().equals("branches"))
                .toList()
                .getLast()
                .line());
    assertThat(history.notes()).singleElement().asString().contains("earlier events");
  }

  @Test
  void anUnknownKeyHasNoEventsAndASourceHasNoKeys() throws Exception {
    assertThat(read("ledger", "nobody", 5).events()).isEmpty();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> read("in", "x", 5))
        .withMessageContaining("ledger has values of type string");
  }

  @Test
  void aMomentInAGapOrBeforeAllCapturesSaysSoAndOffersTheNearest() throws Exception {
    Finder.Summary inGap = findNear(Recording.EPOCH_MILLIS * 3 / 2);
    assertThat(inGap.matches()).isZero();
    assertThat(inGap.notes().getFirst())
        .contains(
            "is in epoch 2, which is a gap", "shed", "Nearest captures: epoch 1", "and epoch 3");

    assertThatExceptionOfType(CannotVerify.class)
        .isThrownBy(() -> findNear(-Recording.EPOCH_MILLIS))
        .withMessageContaining("the pipeline was not running. Nearest captures: epoch 1");
  }

  private static Finder.Summary findNear(long millis) throws CannotVerify {
    var span = Span.around(Instant.ofEpochMilli(millis), Span.AROUND);
    return Finder.find(
        run.store,
        Recording.NAME,
        new Finder.Query("", Map.of(), "x", false, null, span, 9),
        _ -> {});
  }
}
