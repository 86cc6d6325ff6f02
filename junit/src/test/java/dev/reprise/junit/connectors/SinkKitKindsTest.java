package dev.reprise.junit.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.connect.ParallelSink;
import dev.reprise.api.connect.PreparingSink;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.TableRow;
import dev.reprise.junit.connectors.SinkKit.Item;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The kit catches a breach of each rule that only some kinds of sink have. */
class SinkKitKindsTest {
  private static final int SEEDS = 20;

  enum OfShares {
    NONE,
    NEVER_SKIPS,
    SKIPS_BY_EPOCH,
    SKIPS_ONLY_THE_LAST,
    HAS_ALL_AFTER_ONE_SHARE,
    OVERWRITES_IN_STEPS
  }

  enum OfDrafts {
    NONE,
    SHOWS_EVERY_DRAFT,
    REUSES_NAMES,
    COMMITS_UNFENCED
  }

  enum OfKeys {
    NONE,
    IGNORES_DELETIONS,
    KEEPS_THE_FIRST_ROW,
    PREPARES_IN_PARALLEL
  }

  private static List<TableRow> rowsOf(List<Sink.Output> outputs, List<TableRow> into)
      throws IOException {
    for (Sink.Output output : outputs) {
      for (Sink.Part part : output.parts()) {
        part.readRows(into::add);
      }
    }
    return into;
  }

  private static Item item(TableRow row) {
    return new Item((Long) row.values().getFirst(), (Long) row.values().getLast());
  }

  private static List<Item> items(Collection<List<TableRow>> files) {
    return files.stream().flatMap(List::stream).map(SinkKitKindsTest::item).toList();
  }

  /** It keeps nothing of its own, so one instance can stand for all. */
  private static final class Shares implements ParallelSink {
    final Map<String, List<TableRow>> files = new ConcurrentHashMap<>();
    private final Map<String, Instant> times = new ConcurrentHashMap<>();
    private final Map<Integer, String> last = new ConcurrentHashMap<>();
    private final OfShares mistake;

    Shares(OfShares mistake) {
      this.mistake = mistake;
    }

    @Override
    public boolean has(Output output) throws IOException {
      Instant begun = times.get(output.publisher() + output.epoch());
      output.commits().check(output.epoch(), begun);
      return mistake == OfShares.HAS_ALL_AFTER_ONE_SHARE && begun != null;
    }

    @Override
    public void publishShares(Output shares) throws IOException {
      String epoch = shares.publisher() + shares.epoch();
      int share = shares.parts().getFirst().share();
      String name = epoch + "/" + share;
      List<TableRow> rows = new CopyOnWriteArrayList<>();
      if (mistake == OfShares.OVERWRITES_IN_STEPS) {
        files.put(name, rows);
      }
      rowsOf(List.of(shares), rows);
      times.putIfAbsent(epoch, shares.committed());
      switch (mistake) {
        case NEVER_SKIPS -> files.put("" + files.size(), rows);
        case SKIPS_BY_EPOCH -> files.putIfAbsent(epoch, rows);
        case SKIPS_ONLY_THE_LAST -> {
          if (!epoch.equals(last.put(share, epoch))) {
            files.put("" + files.size(), rows);
          }
        }
        default -> files.put(name, rows);
      }
    }
  }

  private static final class Drafts implements PreparingSink {
    private final Map<String, List<TableRow>> drafts = new ConcurrentHashMap<>();
    private final List<String> shown = new CopyOnWriteArrayList<>();
    private final Map<String, PublishedEpoch> last = new ConcurrentHashMap<>();
    private final OfDrafts mistake;
    private final boolean parallel;

    Drafts(OfDrafts mistake, boolean parallel) {
      this.mistake = mistake;
      this.parallel = parallel;
    }

    Collection<List<TableRow>> files() {
      return mistake == OfDrafts.SHOWS_EVERY_DRAFT
          ? drafts.values()
          : shown.stream().map(drafts::get).toList();
    }

    @Override
    public boolean preparesInParallel(List<Output> outputs) {
      return parallel;
    }

    @Override
    public PublishedEpoch lastPublished(String publisher) {
      return last.get(publisher);
    }

    @Override
    public byte[] prepare(List<Output> outputs) throws IOException {
      String name =
          mistake == OfDrafts.REUSES_NAMES
              ? outputs.getFirst().parts().getFirst().name()
              : UUID.randomUUID().toString();
      drafts.put(name, rowsOf(outputs, new ArrayList<>()));
      return name.getBytes(UTF_8);
    }

    @Override
    public void commit(PublishedEpoch after, List<Output> outputs, List<byte[]> prepared)
        throws IOException {
      Output end = outputs.getLast();
      if (mistake != OfDrafts.COMMITS_UNFENCED
          && !Objects.equals(after, last.get(end.publisher()))) {
        throw new IOException("another leader came first");
      }
      prepared.forEach(it -> shown.add(new String(it, UTF_8)));
      last.put(end.publisher(), new PublishedEpoch(end.epoch(), end.committed()));
    }
  }

  private static void assertJudged(Enum<?> mistake, ThrowingConsumer<Long> kit) {
    for (long seed : LongStream.range(0, SEEDS).toArray()) {
      if (mistake.name().equals("NONE")) {
        kit.accept(seed);
      } else {
        assertThatThrownBy(() -> kit.accept(seed), "%s, seed %d", mistake, seed)
            .hasMessageContaining("the place lacks");
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void aParallelSink(OfShares mistake) {
    assertJudged(
        mistake,
        seed -> {
          var sink = new Shares(mistake);
          SinkKit.assertAppendsOnce(() -> sink, () -> items(sink.files.values()), seed);
        });
  }

  @ParameterizedTest
  @EnumSource
  void aPreparingSink(OfDrafts mistake) {
    assertJudged(
        mistake,
        seed -> {
          var sink = new Drafts(mistake, true);
          SinkKit.assertAppendsOnce(() -> sink, () -> items(sink.files()), seed);
        });
  }

  @ParameterizedTest
  @EnumSource
  void aSinkWithAKey(OfKeys mistake) {
    assertJudged(
        mistake,
        seed -> {
          var sink = new Drafts(OfDrafts.NONE, mistake == OfKeys.PREPARES_IN_PARALLEL);
          SinkKit.assertKeepsLastRows(() -> sink, () -> lastRows(sink.files(), mistake), seed);
        });
  }

  private static List<Item> lastRows(Collection<List<TableRow>> files, OfKeys mistake) {
    Map<String, Item> rows = new HashMap<>();
    for (TableRow row : files.stream().flatMap(List::stream).toList()) {
      if (row.change() != TableRow.Change.DELETE) {
        rows.merge(
            row.key(),
            item(row),
            (old, next) -> mistake == OfKeys.KEEPS_THE_FIRST_ROW ? old : next);
      } else if (mistake != OfKeys.IGNORES_DELETIONS) {
        rows.remove(row.key());
      }
    }
    return List.copyOf(rows.values());
  }
}
