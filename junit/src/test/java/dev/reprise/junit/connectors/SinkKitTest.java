package dev.reprise.junit.connectors;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.connect.BatchSink;
import dev.reprise.api.connect.BatchSink.PublishedEpoch;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.TableRow;
import dev.reprise.junit.connectors.SinkKit.Item;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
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
    WRITES_AS_IT_READS,
    FORGETS_ITS_EPOCH
  }

  private final List<Item> table = new CopyOnWriteArrayList<>();
  private volatile @Nullable PublishedEpoch last;

  private final class Table implements BatchSink {
    private final @Nullable Mistake mistake;

    Table(@Nullable Mistake mistake) {
      this.mistake = mistake;
    }

    @Override
    public @Nullable PublishedEpoch lastPublished(String publisher) {
      return last;
    }

    @Override
    public void publishAll(@Nullable PublishedEpoch after, List<Output> outputs)
        throws IOException {
      PublishedEpoch before = last;
      List<TableRow> rows = new ArrayList<>();
      for (Output output : outputs) {
        for (Part part : output.parts()) {
          part.readRows(
              mistake == Mistake.WRITES_AS_IT_READS ? SinkKitTest.this::apply : rows::add);
        }
      }
      if (mistake != Mistake.NEVER_CHECKS
          && !Objects.equals(after, mistake == Mistake.CHECKS_BEFORE_IT_READS ? before : last)) {
        throw new IOException("another leader came first");
      }
      rows.forEach(SinkKitTest.this::apply);
      if (mistake != Mistake.FORGETS_ITS_EPOCH) {
        last = new PublishedEpoch(outputs.getLast().epoch(), outputs.getLast().committed());
      }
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
    last = null;
    SinkKit.assertKeepsLastRows(() -> new Table(null), () -> table, seed);
  }

  @ParameterizedTest
  @EnumSource
  void aMistakeIsCaught(Mistake mistake) {
    assertThatThrownBy(() -> SinkKit.assertAppendsOnce(() -> new Table(mistake), () -> table, 1))
        .hasMessageContaining("should not have [Item");
  }

  @Test
  void aSinkThatSkipsByNumberAloneIsCaughtByTheRestore() {
    var has = new AtomicLong();
    Sink skipping =
        output -> {
          List<TableRow> rows = new ArrayList<>();
          for (Sink.Part part : output.parts()) {
            part.readRows(rows::add);
          }
          if (has.compareAndSet(output.epoch() - 1, output.epoch())) {
            rows.forEach(this::apply);
          }
        };
    assertThatThrownBy(() -> SinkKit.assertAppendsOnce(() -> skipping, () -> table, 1))
        .hasMessageContaining("passed over an epoch");
  }
}
