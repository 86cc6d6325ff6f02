package dev.reprise.store.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import dev.reprise.store.Damaged;
import dev.reprise.store.Json;
import dev.reprise.store.manifest.Epoch.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds the table to a plain list, through edits and summaries. */
class EpochTableTest {
  record Stored(
      @JsonSerialize(using = EpochTable.ToJson.class)
          @JsonDeserialize(using = EpochTable.FromJson.class)
          List<Epoch> epochs) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void itIsThePlainList(long seed) throws Damaged {
    var random = new SplittableRandom(seed);
    List<Epoch> plain = new ArrayList<>();
    EpochTable table = EpochTable.from(List.of());
    long last = 0;
    for (int round = 0; round < 16; round++) {
      Status status = List.of(Status.values()).get(random.nextInt(4));
      for (int i = random.nextInt(1, random.nextBoolean() ? 20 : 2_000); i > 0; i--) {
        plain.add(row(++last, status, random));
        table = table.plus(plain.getLast());
      }
      long from = random.nextLong(last);
      long to = from + random.nextLong(1_100);
      plain.removeIf(it -> from <= it.number() && it.number() <= to);
      table =
          table.edited(
              page -> from <= page.last() && page.first() <= to,
              rows -> rows.filter(it -> it.number() < from || to < it.number()));
      byte[] json = Json.bytes(new Stored(table));
      table = EpochTable.from(Json.parse(json, Stored.class).epochs());

      assertThat(table).isEqualTo(plain);
      assertThat(table.captureBytes()).isEqualTo(captureBytes(plain));
      assertThat(table.sum(EpochDigest::gaps))
          .isEqualTo(plain.stream().filter(it -> it.status() == Status.GAP).count());
      for (long number : new long[] {0, from - 1, from, to, to + 1, last, last + 1}) {
        assertThat(table.find(number))
            .isEqualTo(plain.stream().filter(it -> it.number() == number).findFirst());
      }
    }
  }

  private static Epoch row(long number, Status status, SplittableRandom random) {
    var sizes =
        new Epoch.Sizes(
            random.nextLong(),
            random.nextLong(1 << 20),
            7,
            random.nextLong(1 << 20),
            random.nextLong(1_000));
    return new Epoch(
        number,
        1 + number / 700,
        500 * number,
        500 * number + 600,
        status,
        List.of("read"),
        status == Status.GAP ? Map.of("count", "off") : Map.of(),
        sizes,
        number + 2,
        number + 3,
        0,
        number < 300 ? null : "token",
        (int) (number % 2));
  }

  private static long captureBytes(List<Epoch> rows) {
    long bytes = 0;
    long supersededLater = 0;
    for (Epoch row : rows.reversed()) {
      Epoch.Sizes own = row.sizes();
      if (row.status() == Status.LISTED) {
        bytes +=
            own.logBytes()
                + own.outputBytes()
                + own.supersededBytes()
                + Math.min(supersededLater, own.stateBytes());
        supersededLater = 0;
      } else {
        supersededLater += own.supersededBytes();
      }
    }
    return bytes;
  }
}
