package dev.reprise.incident.keep;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Pipeline;
import dev.reprise.api.StateField;
import dev.reprise.incident.Recording;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.Selection;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Bank.Payment;
import dev.reprise.replay.sample.Bank.Running;
import dev.reprise.replay.verify.HandledEvent;
import dev.reprise.store.Json;
import java.nio.file.Path;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A filter drops a record that only its place on the channel orders among the others. */
class DroppedRecordTest {
  /**
   * Keeps a journal of each account's payments, and drops refunds unless {@code refunds} is set.
   */
  public static final class Journal extends Bank {
    @Override
    public void define(Pipeline pipeline) {
      boolean refunds = Boolean.parseBoolean(pipeline.parameter("refunds", "false"));
      var payments = pipeline.read("in", Payment.class).untimed();
      List.of("large", "running", "turnover").forEach(payments.filter(_ -> false)::writeTo);
      var entries = StateField.list("entries", Payment.class);
      payments
          .filter(it -> refunds || it.amount() > 0)
          .keyBy(Payment::account)
          .keeping(entries)
          .process(
              "ledger",
              Long.class,
              Running.class,
              (it, state, out) -> {
                state.get(entries).add(it);
                out.emit(new Running(it.id(), "", state.set(state.orElse(0L) + it.amount())));
              })
          .writeTo("posted");
    }
  }

  @TempDir Path dir;

  private Path chainOfTheLast(int... amounts) throws Exception {
    try (var run = new Recording(dir, 1, Journal.class).start(1, Set.of("in", "ledger"))) {
      for (int id = 0; id < amounts.length; id++) {
        run.feedLine(
            new String(
                Json.bytes(new Bank.Payment(id, "ann", "b".repeat(100), 0, amounts[id])), UTF_8));
      }
      run.awaitLines(amounts.length).commit().stop();
      String line = run.find("{\"id\":" + (amounts.length - 1) + ",").getFirst().id();
      return run.fetch(new Selection.Chain(line, null, Selection.Chain.Width.CHEAP));
    }
  }

  @Test
  void theTestHasTheCorrectedLine(@TempDir Path project) throws Exception {
    var options = new Keeper.Options(null, List.of(), null, Map.of("refunds", "true"));
    Keeper.Kept kept =
        Keeper.keep(chainOfTheLast(500, -200, 100), null, project, options, Progress.NONE);

    assertThat(Path.of(kept.files().get(2))).content().contains("\"total\":400");
  }

  @Test
  void theStatesOfALongListShareTheirParts() throws Exception {
    Set<byte[]> held = Collections.newSetFromMap(new IdentityHashMap<>());
    try (Bundle bundle = Bundle.open(chainOfTheLast(IntStream.rangeClosed(1, 600).toArray()));
        var scratch = new Scratch()) {
      List<HandledEvent> events = StateTrail.of(bundle, Journal::new, scratch).events();
      events.forEach(it -> it.after().parts().forEach(part -> held.add(part.bytes())));

      assertThat(events.getLast().after().parts()).hasSizeGreaterThan(10);
      assertThat(held).hasSizeLessThan(2 * events.size());
    }
  }
}
