package dev.reprise.junit.operators;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/** Reference data for {@link BranchedPartsTest}, outside the class of any record. */
final class StaticTables {
  static final Map<Integer, long[]> FLAT = table(2000);
  static final Map<String, Map<Integer, long[]>> BY_COUNTRY = Map.of("de", table(2000));
  static final BranchedPartsTest.Memo MEMO = new BranchedPartsTest.Memo();
  static final AtomicBoolean UNUSED_WAS_INITIALIZED = new AtomicBoolean();

  static final List<Object> RECENT = new ArrayList<>();

  static Object sample;

  static final class Unused {
    static final Map<Integer, long[]> TABLE = table(1);

    static {
      UNUSED_WAS_INITIALIZED.set(true);
    }

    private Unused() {}
  }

  private StaticTables() {}

  static Map<Integer, long[]> table(int size) {
    Map<Integer, long[]> made = new HashMap<>();
    IntStream.range(0, size).forEach(n -> made.put(n, new long[1]));
    return made;
  }
}
