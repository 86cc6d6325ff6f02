package dev.reprise.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.engine.graph.Dataflow;
import dev.reprise.fixtures.Fuzz;
import dev.reprise.protocol.net.Secret;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Change;
import dev.reprise.store.manifest.Deliveries;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Fence;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReadNoteTest {
  @Test
  void aDamagedNoteIsRefusedOrIsWhatWasSealed() throws IOException {
    Secret secret = Secret.readOrCreate(new MemoryStore());
    var note = new ReadNote(Map.of("in", List.of(new FileRead("a.jsonl", 9, "", 1, 0))));
    byte[] sound = note.seal(secret).getBytes(ISO_8859_1);
    Fuzz.run(
        1000,
        fuzz -> {
          String damaged = new String(fuzz.damage(sound), ISO_8859_1);
          try {
            assertThat(ReadNote.open(damaged, secret)).isEqualTo(note);
          } catch (IOException | IllegalArgumentException refusal) {
            assertThat(refusal).message().isNotBlank();
          }
        });
  }

  @Test
  void anExpiredEpochThatNoOutputTookDoesNotMakeANoteTheHistorysOwn() {
    var jar = new StoredObject("jar", 0, 0);
    Plan plan =
        Dataflow.of(it -> it.read("in", Long.class).untimed().writeTo("out"), Map.of())
            .plan(1, Map.of());
    var submission = new Submission("p", jar, Map.of(), Map.of(), Map.of(), 1, List.of());
    History history = after(History.EMPTY, new Entry.Submitted("first", submission, plan));
    history = after(history, new Entry.AttemptStarted(1, List.of("node"), ""));
    var onlyTheFirst =
        new Deliveries(
            0, Map.of("out", new Deliveries.Delivery(1, "url", 1, Deliveries.Habit.READS, 0)));
    for (long epoch = 1; epoch <= 4; epoch++) {
      history = after(history, new Entry.EpochCommitted(1, epoch, 0, List.of()));
      history = after(history, new Entry.Gap(epoch, Map.of()));
      history = after(history, new Entry.Published(epoch, onlyTheFirst));
    }
    history = after(history, new Entry.Expired(1, 2, 0));
    history = after(history, new Entry.Collected(List.of(1L, 2L)));
    assertThat(history.epoch(2)).isEmpty();

    assertThat(ReadNote.isOwn(ReadNote.NO_OUTPUT, 1, 77, history)).isTrue();
    assertThat(ReadNote.isOwn(ReadNote.NO_OUTPUT, 2, 77, history)).isFalse();
  }

  private static History after(History history, Entry entry) {
    return history.after(new Change(history.change() + 1, Fence.NONE, 0, List.of(entry)));
  }
}
