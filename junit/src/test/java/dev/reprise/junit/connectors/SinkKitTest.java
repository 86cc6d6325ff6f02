package dev.reprise.junit.connectors;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.connect.BatchSink;
import dev.reprise.api.connect.BatchSink.PublishedEpoch;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.TableRow;
import dev.reprise.junit.connectors.SinkKit.Item;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The kit passes a sound sink, and catches each of the usual mistakes. */
class SinkKitTest {

  enum Mistake {
    CHECKS_BEFORE_IT_READS,
    NEVER_CHECKS,
    SKIPS_ONLY_THE_SAME_BATCH,
    REFUSES_ONLY_AN_OLDER_BATCH,
    REFUSES_IN_SILENCE,
    WRITES_AS_IT_READS,
    GOES_ON_AFTER_A_FAILED_READ,
    WRITES_WHEN_IT_IS_CLOSED,
    FORGETS_ITS_EPOCH,
    PASSES_OVER_AN_EMPTY_EPOCH,
    NOTES_THE_FIRST_EPOCH,
    NOTES_ANOTHER_TIME,
    MIXES_UP_PUBLISHERS,
    MIXES_UP_FAMILIES,
    KEEPS_THE_FIRST_MARK
  }

  private final List<Item> table = new CopyOnWriteArrayList<>();
  private final Map<String, PublishedEpoch> last = new ConcurrentHashMap<>();
  private final Set<String> batches = ConcurrentHashMap.newKeySet();
  private final Map<String, String> marks = new ConcurrentHashMap<>();

  private final class Table implements BatchSink, Sink.Marks {
    private final @Nullable Mistake mistake;
    private final List<TableRow> unwritten = new ArrayList<>();

    Table(@Nullable Mistake mistake) {
      this.mistake = mistake;
    }

    private String key(String publisher) {
      return mistake == Mistake.MIXES_UP_PUBLISHERS ? "" : publisher;
    }

    @Override
    public @Nullable PublishedEpoch lastPublished(String publisher) {
      return last.get(key(publisher));
    }

    @Override
    public void publishAll(@Nullable PublishedEpoch after, List<Output> outputs)
        throws IOException {
      Output end =
          mistake == Mistake.NOTES_THE_FIRST_EPOCH ? outputs.getFirst() : outputs.getLast();
      PublishedEpoch before = lastPublished(end.publisher());
      List<TableRow> rows = rowsOf(outputs);
      PublishedEpoch now = lastPublished(end.publisher());
      boolean admitted =
          switch (mistake) {
            case NEVER_CHECKS -> true;
            case CHECKS_BEFORE_IT_READS -> Objects.equals(after, before);
            case SKIPS_ONLY_THE_SAME_BATCH -> batches.add(end.publisher() + end.epoch());
            case REFUSES_ONLY_AN_OLDER_BATCH -> now == null || now.epoch() < end.epoch();
            case null, default -> Objects.equals(after, now);
          };
      if (!admitted && mistake == Mistake.REFUSES_IN_SILENCE) {
        return;
      } else if (!admitted) {
        throw new IOException("another leader came first");
      }
      rows.forEach(
          mistake == Mistake.WRITES_WHEN_IT_IS_CLOSED ? unwritten::add : SinkKitTest.this::apply);
      if (mistake != Mistake.FORGETS_ITS_EPOCH
          && !(mistake == Mistake.PASSES_OVER_AN_EMPTY_EPOCH && end.parts().isEmpty())) {
        last.put(
            key(end.publisher()),
            new PublishedEpoch(
                end.epoch(),
                mistake == Mistake.NOTES_ANOTHER_TIME ? Instant.EPOCH : end.committed()));
      }
    }

    private List<TableRow> rowsOf(List<Output> outputs) throws IOException {
      List<TableRow> rows = new ArrayList<>();
      try {
        for (Output output : outputs) {
          for (Part part : output.parts()) {
            part.readRows(
                mistake == Mistake.WRITES_AS_IT_READS ? SinkKitTest.this::apply : rows::add);
          }
        }
      } catch (IOException e) {
        if (mistake != Mistake.GOES_ON_AFTER_A_FAILED_READ) {
          throw e;
        }
      }
      return rows;
    }

    @Override
    public Marks marks() {
      return this;
    }

    @Override
    public List<String> read(String family) {
      String prefix = mistake == Mistake.MIXES_UP_FAMILIES ? "" : family + "/";
      return marks.entrySet().stream()
          .filter(it -> it.getKey().startsWith(prefix))
          .map(Map.Entry::getValue)
          .toList();
    }

    @Override
    public void write(String family, String writer, String mark) {
      marks.merge(
          family + "/" + writer,
          mark,
          (old, _) -> mistake == Mistake.KEEPS_THE_FIRST_MARK ? old : mark);
    }

    @Override
    public void close() {
      unwritten.forEach(SinkKitTest.this::apply);
    }
  }

  private void apply(TableRow row) {
    long item = (Long) row.values().getFirst();
    table.removeIf(it -> row.key() != null && it.item() == item);
    if (row.change() != TableRow.Change.DELETE) {
      table.add(new Item(item, (Long) row.values().getLast()));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aSoundSinkPasses(long seed) throws Exception {
    SinkKit.assertAppendsOnce(() -> new Table(null), () -> table, seed);
    table.clear();
    SinkKit.assertKeepsLastRows(() -> new Table(null), () -> table, seed);
  }

  @ParameterizedTest
  @EnumSource
  void aMistakeIsCaught(Mistake mistake) {
    String expected =
        switch (mistake) {
          case NOTES_ANOTHER_TIME, MIXES_UP_PUBLISHERS -> "the sink keeps failing";
          case MIXES_UP_FAMILIES, KEEPS_THE_FIRST_MARK -> "the marks should be";
          case PASSES_OVER_AN_EMPTY_EPOCH -> "did not note an epoch that has no parts";
          default -> "the place lacks";
        };
    for (long seed : LongStream.range(0, 20).toArray()) {
      table.clear();
      last.clear();
      assertThatThrownBy(
              () -> SinkKit.assertAppendsOnce(() -> new Table(mistake), () -> table, seed),
              "seed %d",
              seed)
          .hasMessageContaining(expected);
    }
  }

  @Test
  void aSinkThatSkipsByNumberAloneIsCaughtByTheRestore() {
    Map<String, AtomicLong> has = new ConcurrentHashMap<>();
    Sink skipping =
        output -> {
          List<TableRow> rows = new ArrayList<>();
          for (Sink.Part part : output.parts()) {
            part.readRows(rows::add);
          }
          if (has.computeIfAbsent(output.publisher(), _ -> new AtomicLong())
              .compareAndSet(output.epoch() - 1, output.epoch())) {
            rows.forEach(this::apply);
          }
        };
    assertThatThrownBy(() -> SinkKit.assertAppendsOnce(() -> skipping, () -> table, 1))
        .hasMessageContaining("passed over an epoch");
  }
}
