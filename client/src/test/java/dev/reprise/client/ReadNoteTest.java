package dev.reprise.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.fixtures.Fuzz;
import dev.reprise.protocol.net.Secret;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.manifest.FileRead;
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
}
