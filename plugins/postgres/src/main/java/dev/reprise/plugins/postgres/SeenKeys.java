package dev.reprise.plugins.postgres;

import dev.reprise.api.connect.BatchSink;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;

/** What one sink has seen its table's triggers do to keys. No rollback undoes it. */
final class SeenKeys {
  /** Spares reading all the notes at each epoch, where they are only of the columns' spellings. */
  private boolean notesShowNoChange;

  /** Whether the next epochs are put in order by what {@code storedKeys} has said. */
  private boolean asked;

  /** The spellings in those epochs that share rows, each with its stored one. */
  final Map<String, String> merged = new HashMap<>();

  boolean triggersChangeKeys(SpellingNotes notes, KeyForms forms) throws SQLException {
    if (!forms.triggered || notesShowNoChange) {
      return false;
    } else if (!merged.isEmpty()) {
      return true;
    } else if (!notes.exist()) {
      return false;
    }
    notesShowNoChange = !notes.showChangedKeys(forms);
    return !notesShowNoChange;
  }

  void noteQuestion(boolean pending) {
    asked = pending;
  }

  /** Takes the spellings that share rows in a load. It throws if an answer has lacked any. */
  void noteChangedKeys(Map<String, String> sharing) throws BatchSink.KeysMerged {
    notesShowNoChange = false;
    if (asked && !merged.keySet().containsAll(sharing.keySet())) {
      merged.putAll(sharing);
      throw new BatchSink.KeysMerged();
    }
  }

  void notePublished() {
    asked = false;
    merged.clear();
  }
}
