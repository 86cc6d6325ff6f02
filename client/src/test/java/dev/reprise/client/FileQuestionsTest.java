package dev.reprise.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.store.manifest.LedgerSnapshot.Question;
import java.util.List;
import org.junit.jupiter.api.Test;

class FileQuestionsTest {
  private static Question copy(String file, String original) {
    return new Question(file, 2, 2, file, "may be a renamed or repeated copy of " + original);
  }

  @Test
  void copiesOfOneAnotherMayNotAllBeRepeats() {
    FileQuestions.checkOneIsRead(List.of(copy("b", "a"), copy("c", "b")));
    assertThatThrownBy(() ->
            FileQuestions.checkOneIsRead(List.of(copy("a", "b"), copy("b", "a"), copy("c", "a"))))
        .hasMessageContaining("--new for one");
  }
}
