package dev.reprise.engine.values;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.data.record.Rule;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.Collection;
import java.util.Collections;
import java.util.GregorianCalendar;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Scanner;
import java.util.TimeZone;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The JDK's collections and iterators that have no stock reader are witnessed by their fields. */
class JdkWitnessTest {
  private static final PartReaders READERS = new PartReaders(Rule.CURRENT, true);

  private static final class OwnMap extends HashMap<Integer, int[]> {
    private static final long serialVersionUID = 1;
  }

  private static Witness witness(Object value) {
    Witness witness = Witness.of(READERS, value, 10_000);
    assertThat(witness.isComplete()).as("%s", value.getClass()).isTrue();
    return witness;
  }

  @Test
  void aMapIsProvedUnchangedJustIfNothingInItHasChanged() {
    var random = new Random(1);
    for (Supplier<Map<Integer, int[]>> kind :
        List.<Supplier<Map<Integer, int[]>>>of(
            ConcurrentHashMap::new,
            ConcurrentSkipListMap::new,
            IdentityHashMap::new,
            HashMap::new,
            OwnMap::new,
            () -> Collections.synchronizedMap(new HashMap<>()))) {
      Map<Integer, int[]> map = kind.get();
      for (int i = 0; i < 500; i++) {
        int key = random.nextInt(40);
        Witness witness = witness(map);
        int[] value = map.get(key);
        boolean changed = random.nextBoolean();
        if (changed && (value == null || random.nextBoolean())) {
          map.put(key, new int[1]);
        } else if (changed && random.nextBoolean()) {
          map.remove(key);
        } else if (changed) {
          value[0]++;
        }
        assertThat(witness.provesUnchanged()).as("%s", map.getClass()).isEqualTo(!changed);
      }
    }
  }

  @Test
  void anElementThatIsAddedOrPassedShows() {
    for (Function<List<Long>, Collection<Long>> kind :
        List.<Function<List<Long>, Collection<Long>>>of(
            ArrayList::new,
            HashSet::new,
            TreeSet::new,
            CopyOnWriteArrayList::new,
            ConcurrentLinkedQueue::new,
            LinkedBlockingQueue::new)) {
      Collection<Long> all = kind.apply(List.of(1L, 2L));
      Witness whole = witness(all);
      all.add(3L);
      assertThat(whole.provesUnchanged()).isFalse();

      for (Iterator<Long> each = all.iterator(); each.hasNext(); ) {
        assertThat(witness(each).provesUnchanged()).isTrue();
        Witness before = witness(each);
        each.next();
        assertThat(before.provesUnchanged()).as("%s", each.getClass()).isFalse();
      }
    }
  }

  @Test
  void aCalendarIsProvedUnchangedJustIfNeitherItNorItsZoneHasChanged() {
    for (Consumer<Calendar> change :
        List.<Consumer<Calendar>>of(
            it -> it.set(Calendar.HOUR, 3),
            it -> it.add(Calendar.MONTH, 1),
            it -> it.setTimeInMillis(5),
            it -> it.setLenient(false),
            it -> it.getTimeZone().setRawOffset(1))) {
      var calendar = new GregorianCalendar(TimeZone.getTimeZone("Europe/Paris"));
      calendar.setTimeInMillis(1_800_000_000_000L);
      assertThat(witness(calendar).provesUnchanged()).isTrue();
      Witness before = witness(calendar);
      change.accept(calendar);
      assertThat(before.provesUnchanged()).isFalse();
    }
    assertThat(Witness.of(new PartReaders(7, true), new GregorianCalendar(), 10_000).isComplete())
        .isFalse();
  }

  @Test
  void aCycleDoesNotUseUpALargeBudget() {
    List<Object> ring = new ArrayList<>();
    ring.add(new Object[] {ring});
    assertThat(Witness.of(READERS, new Object[] {ring}, 1_000_000).steps()).isBetween(1L, 2_000L);
  }

  @Test
  void twoMakingsMayDifferInTheirHashes() {
    Supplier<Object> making = () -> new ConcurrentHashMap<>(Map.of(new Object(), 1));
    assertThat(witness(making.get()).contradicts(making.get())).isFalse();
  }

  @Test
  void whatLeadsBeyondPlainFieldsOrRunsByEarlierRulesIsOpaque() {
    assertThat(Witness.of(READERS, new Scanner(new StringReader("")), 10_000).isComplete())
        .isFalse();
    assertThat(Witness.of(new PartReaders(6, true), new ConcurrentHashMap<>(), 100).isComplete())
        .isFalse();
  }
}
