package dev.reprise.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.MemoryStore;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoreProofTest {
  @Test
  void aPulseThatLandsLateMakesNoCopyOfTheStore() throws IOException {
    var store = new MemoryStore();
    Term first = new Term(1, new Member("id", "host", 1, 1), 0, 6).claim(store);
    Term later = first.pulse(store, 2, 3, List.of());
    first.pulse(store, 1, 2, List.of());

    var proof = new StoreProof(store);
    for (int i = 0; i < 5; i++) {
      assertThat(proof.judge(new Reply.Pulsed(later, false)))
          .isEqualTo(StoreProof.Verdict.UNSETTLED);
    }
    proof.judge(new Reply.Pulsed(later, true));
    assertThat(proof.judge(new Reply.Pulsed(later, true))).isEqualTo(StoreProof.Verdict.COPY);
  }
}
