package dev.reprise.engine.values;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.data.record.Rule;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A snapshot of a flat object tells just what the general notes do. */
class FlatWitnessTest {
  private static final PartReaders READERS = PartReaders.forRules(Rule.CURRENT);

  static class Base {
    byte inherited;
  }

  static final class Flat extends Base {
    final int constant;
    @Nullable String text;
    transient long hidden;
    double fraction;
    float small;
    char letter;
    boolean flag;

    Flat(int constant) {
      this.constant = constant;
    }

    Flat changed(Random random) {
      switch (random.nextInt(12)) {
        case 0 -> inherited++;
        case 1 -> text = text == null ? "ab" : String.valueOf(text.toCharArray());
        case 2 -> hidden += 1L << 40;
        case 3 -> fraction = random.nextBoolean() ? -fraction : Double.NaN;
        case 4 -> small = random.nextBoolean() ? -small : Float.NaN;
        case 5 -> letter++;
        case 6 -> flag = !flag;
        default -> {}
      }
      return this;
    }
  }

  @Test
  void itSeesTheSameChangesAndTheSameDifferences() {
    var random = new Random(1);
    for (int i = 0; i < 5000; i++) {
      Flat value = new Flat(0).changed(random);
      Witness flat = Witness.of(READERS, value, 100);
      var general = new Witness(READERS, value, Notes.of(READERS, value, 100, false), null);
      assertThat(flat.snapshot()).isNotNull();
      value.changed(random);
      Flat again = random.nextInt(8) == 0 ? value : new Flat(random.nextInt(8) / 7).changed(random);
      assertThat(flat.provesUnchanged()).isEqualTo(general.provesUnchanged());
      assertThat(flat.contradicts(again)).isEqualTo(general.contradicts(again));
    }
  }
}
