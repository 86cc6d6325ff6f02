package dev.reprise.engine.values;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.data.record.Rule;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class EmptyTablesTest {
  @Test
  void anEmptyHashTableShowsAChangeThatWasUndone() {
    var readers = new PartReaders(Rule.CURRENT, true);
    Set<String> set = new HashSet<>();
    assertThat(Witness.of(readers, set, 1000).provesUnchanged()).isTrue();
    Witness witness = Witness.of(readers, set, 1000);
    set.add("a");
    set.clear();
    assertThat(witness.provesUnchanged()).isFalse();
  }
}
