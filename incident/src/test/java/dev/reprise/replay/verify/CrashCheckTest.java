package dev.reprise.replay.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Emitter;
import dev.reprise.api.KeyState;
import dev.reprise.incident.Recording;
import dev.reprise.incident.keep.Transcript;
import dev.reprise.replay.Selection;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.BundleWriter;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Tape;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Bank.Payment;
import dev.reprise.store.Json;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CrashCheckTest {
  private static Bank throwing(RuntimeException thrown) {
    return new Bank() {
      @Override
      protected void post(Payment payment, KeyState<Balance> state, Emitter<Posted> out) {
        throw thrown;
      }
    };
  }

  @Test
  void aCrashIsIdenticalOnlyIfItsEventThrowsTheSameAgain(@TempDir Path dir) throws Exception {
    Path crash;
    try (var run = new Recording(dir, 1).start(1, Recording.ALL)) {
      run.feed(List.of(new Bank.Payment(7, "a1", "b1", 1, Bank.POISON))).awaitCrash();
      crash = run.fetch(new Selection.Crash());
    }
    Path withoutEvent = dir.resolve("empty.bundle");
    try (Bundle bundle = Bundle.open(crash);
        Tape tape = bundle.tape();
        var out = new BundleWriter(withoutEvent)) {
      out.add(tape.next());
      out.addCellsOf(bundle);
      out.commit(bundle.contents(), bundle.code());
    }

    assertThat(Replay.run(crash, null, null).exitCode()).isZero();
    assertThat(Replay.run(withoutEvent, null, null).exitCode()).isEqualTo(3);
    for (Bank other :
        List.of(
            new Bank.Fixed(),
            throwing(new IllegalArgumentException("can't post 7")),
            throwing(new IllegalStateException("can't post 8")))) {
      assertThat(Transcript.of(crash, () -> other).verdict().exitCode()).isEqualTo(1);
    }
  }

  @Test
  void aBadLineIsTheSameCrashUnderTheNameThatAnOldReleaseGaveIt(@TempDir Path dir)
      throws Exception {
    Path old = dir.resolve("old.bundle");
    try (var run = new Recording(dir, 1).start(1, Recording.ALL);
        Bundle bundle =
            Bundle.open(run.feedLine("{oops").awaitCrash().fetch(new Selection.Crash()));
        Tape tape = bundle.tape();
        var out = new BundleWriter(old)) {
      for (Frame frame; (frame = tape.next()) != null; ) {
        out.add(frame);
      }
      String contents = new String(Json.bytes(bundle.contents()), UTF_8);
      assertThat(contents).contains("dev.reprise.data.json.BadLine");
      out.commit(
          Json.parse(
              contents.replace(".data.json.", ".engine.json.").getBytes(UTF_8), Contents.class),
          bundle.code());
    }

    assertThat(Replay.run(old, null, null).toString()).startsWith("identical");
  }
}
