package dev.reprise.plugins.postgres;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.RowSchema.TypeName;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.TableRow;
import dev.reprise.fixtures.PostgresServer;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Compares a table that respells keys with a map, after random writes and deletions that are cut
 * into epochs at random. {@code -Dreprise.seeds=N} runs more seeds.
 */
@EnabledIf(PostgresServer.INSTALLED)
@Tag("slow")
class RandomSpellingsTest {
  private static final int SEEDS = Integer.getInteger("reprise.seeds", 2);
  private static final int ROWS = 12;
  private static final int CHANGES = 150;
  private static final String TIDY = "NEW.k = lower(trim(NEW.k))";

  /** A table, and the spellings of each of its rows' keys. */
  @SuppressWarnings("ImmutableEnumChecker")
  enum Kind {
    CITEXT("citext", "", TypeName.STRING, RandomSpellingsTest::cases),
    OLD_CITEXT("citext", "", TypeName.STRING, RandomSpellingsTest::cases),
    CITEXT_OFF_THE_PATH("aside.citext", "", TypeName.STRING, RandomSpellingsTest::cases),
    DOMAIN_OF_A_DOMAIN("outer_name", "", TypeName.STRING, RandomSpellingsTest::cases),
    CASELESS_COLUMN("text COLLATE caseless", "", TypeName.STRING, RandomSpellingsTest::cases),
    CASELESS_INDEX("text", "", TypeName.STRING, RandomSpellingsTest::cases),
    CITEXT_UNDER_A_TRIGGER("citext", "NEW.v = NEW.v", TypeName.STRING, RandomSpellingsTest::cases),
    VARCHAR("varchar(3)", "", TypeName.STRING, i -> padded("%03d".formatted(i))),
    CHAR("char(5)", "", TypeName.STRING, i -> padded("c" + i)),
    NUMERIC("numeric", "", TypeName.DECIMAL, i -> decimals(i, "", ".0", ".00")),
    ROUNDED("numeric(4, 1)", "", TypeName.DECIMAL, i -> decimals(i, ".5", ".51", ".49")),
    SECONDS("timestamp(0)", "", TypeName.TIMESTAMP, RandomSpellingsTest::times),
    UUIDS("uuid", "", TypeName.STRING, RandomSpellingsTest::uuids),
    TRIGGER("text", TIDY, TypeName.STRING, i -> List.of("ann" + i, "Ann" + i, " ann" + i)),
    STRICT_TRIGGER(
        "text",
        "IF NEW.v IS NULL THEN RAISE 'no value'; END IF; " + TIDY,
        TypeName.STRING,
        i -> List.of("Ann" + i, "ANN" + i)),
    PREFIXING_TRIGGER(
        "text", "NEW.k = 'x' || lower(NEW.k)", TypeName.STRING, i -> prefixed("x".repeat(i)));

    final String type;
    final String trigger;
    final RowSchema schema;
    final IntFunction<List<?>> spellings;

    Kind(String type, String trigger, TypeName field, IntFunction<List<?>> spellings) {
      this.type = type;
      this.trigger = trigger;
      this.spellings = spellings;
      schema =
          new RowSchema(
              List.of(
                  new RowSchema.Field("k", RowSchema.Type.of(field), false),
                  new RowSchema.Field("v", RowSchema.Type.of(TypeName.INT), false)),
              List.of("k"));
    }

    boolean changesKeys() {
      return trigger.contains("NEW.k");
    }
  }

  private static List<String> cases(int number) {
    return List.of("ann" + number, "Ann" + number, "ANN" + number);
  }

  private static List<String> padded(String key) {
    return List.of(key, key + " ", key + "    ");
  }

  private static List<String> prefixed(String prefix) {
    return List.of(prefix + "a", prefix + "A");
  }

  private static List<BigDecimal> decimals(int whole, String... fractions) {
    return Arrays.stream(fractions).map(it -> new BigDecimal(whole + it)).toList();
  }

  private static List<LocalDateTime> times(int second) {
    var time = LocalDateTime.of(2024, 1, 1, 0, 0, second);
    return List.of(time, time.plusNanos(1_000_000), time.minusNanos(1_000_000));
  }

  private static List<String> uuids(int number) {
    String usual = new UUID(0xabc, number).toString();
    return List.of(usual, usual.toUpperCase(Locale.ROOT), "{" + usual.replace("-", "") + "}");
  }

  /** A row of the model, and the spellings that have written it since it was added. */
  private record Held(int value, String writer, Set<String> writers) {}

  /** Its last rows are only each key's last, as a staged part's are. */
  record Rows(RowSchema schema, List<TableRow> rows, boolean rewinds) implements Sink.Part {
    Rows(RowSchema schema, List<TableRow> rows) {
      this(schema, rows, false);
    }

    @Override
    public String name() {
      return "part";
    }

    @Override
    public int task() {
      return 0;
    }

    @Override
    public long records() {
      return rows.size();
    }

    @Override
    public void readInto(Sink.Receiver receiver) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void readRows(TableRow.Receiver receiver) throws IOException {
      for (TableRow row : rows) {
        receiver.accept(row);
      }
    }

    @Override
    public void readLastRows(TableRow.Receiver receiver) throws IOException {
      var last = new LinkedHashMap<@Nullable String, TableRow>();
      rows.forEach(it -> last.putLast(it.key(), it));
      new Rows(schema, List.copyOf(last.values())).readRows(receiver);
    }
  }

  private static PostgresServer server;
  private long epoch;

  @BeforeAll
  static void start() throws IOException {
    server = PostgresServer.start();
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  private static Sink sink() {
    return new PostgresConnector()
        .sink(
            new Address(
                "127.0.0.1:" + server.port() + "/postgres/t",
                Map.of("user", "postgres", "refused", "set-aside"),
                "p",
                "out"));
  }

  private static void create(Kind kind) throws IOException {
    server.sql(
        """
        DROP SCHEMA public CASCADE; CREATE SCHEMA public;
        DROP SCHEMA IF EXISTS aside CASCADE; CREATE SCHEMA aside; CREATE EXTENSION citext %s;
        CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        %s;
        CREATE TABLE t (k %s PRIMARY KEY, v int NOT NULL CHECK (v >= 0));
        """
                .formatted(
                    switch (kind) {
                      case OLD_CITEXT -> "VERSION '1.5'";
                      case CITEXT_OFF_THE_PATH -> "SCHEMA aside";
                      default -> "";
                    },
                    kind == Kind.DOMAIN_OF_A_DOMAIN
                        ? "CREATE DOMAIN inner_name AS citext; CREATE DOMAIN outer_name AS"
                            + " inner_name"
                        : "",
                    kind.type)
            + (kind == Kind.CASELESS_INDEX ? "CREATE UNIQUE INDEX ON t (k COLLATE caseless);" : "")
            + (kind.trigger.isEmpty()
                ? ""
                : """
                CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN %s; RETURN NEW; END$$;
                CREATE TRIGGER f BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()
                """
                    .formatted(kind.trigger)));
  }

  private static TableRow change(Object key, @Nullable Integer value, String id) {
    return new TableRow(
        value == null ? TableRow.Change.DELETE : TableRow.Change.UPSERT,
        id,
        key.toString(),
        Arrays.<@Nullable Object>asList(key, value));
  }

  private void publish(Sink sink, String publisher, Kind kind, List<TableRow> rows)
      throws IOException {
    sink.publish(
        new Sink.Output(publisher, ++epoch, Instant.EPOCH, List.of(new Rows(kind.schema, rows))));
  }

  @ParameterizedTest
  @EnumSource
  void aTableAgreesWithAMapWhereverTheBarriersFall(Kind kind) throws IOException {
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new Random(31L * seed + kind.name().hashCode());
      Map<Integer, Held> model = new HashMap<>();
      List<TableRow> changes = new ArrayList<>();
      List<List<Integer>> states = new ArrayList<>();
      while (changes.size() < CHANGES) {
        int row = random.nextInt(ROWS);
        List<?> spellings = kind.spellings.apply(row);
        Object key = spellings.get(random.nextInt(spellings.size()));
        String spelling = key.toString();
        Held held = model.get(row);
        if (random.nextInt(5) < 3) {
          Set<String> writers = held == null ? new HashSet<>() : held.writers;
          writers.add(spelling);
          model.put(row, new Held(changes.size(), spelling, writers));
          changes.add(change(key, changes.size(), "r" + changes.size()));
        } else if (held != null
            && held.writers.contains(spelling)
            && !held.writer.equals(spelling)) {
          changes.add(change(key, null, "r" + changes.size()));
        } else if (held == null || held.writer.equals(spelling) || !kind.changesKeys()) {
          model.remove(row);
          changes.add(change(key, null, "r" + changes.size()));
        } else {
          continue; // Nothing can tell which row such a key names, so it would be refused.
        }
        states.add(model.values().stream().map(Held::value).sorted().toList());
      }
      Set<List<String>> ends = new HashSet<>();
      for (int longest : List.of(12, CHANGES)) {
        create(kind);
        publishInEpochs(kind, changes, states, longest, random, "seed " + seed);
        ends.add(server.sql("SELECT k, v FROM t WHERE v < 999 ORDER BY v"));
      }
      // The server keeps the scale of a number that it updates.
      if (kind != Kind.NUMERIC) {
        assertThat(ends).as("the spellings of seed %d", seed).hasSize(1);
      }
    }
  }

  /** Another writer has a row, and some epochs have one that the table refuses. */
  private void publishInEpochs(
      Kind kind,
      List<TableRow> changes,
      List<List<Integer>> states,
      int longest,
      Random random,
      String seed)
      throws IOException {
    try (Sink sink = sink()) {
      List<?> others = kind.spellings.apply(ROWS);
      Object other = longest == CHANGES ? others.getLast() : others.getFirst();
      publish(sink, "other", kind, List.of(change(other, 999, "o")));
      for (int from = 0, to; from < CHANGES; from = to) {
        to = Math.min(CHANGES, from + 1 + random.nextInt(longest));
        List<TableRow> rows = new ArrayList<>(changes.subList(from, to));
        if (random.nextInt(4) == 0) {
          rows.add(
              random.nextInt(rows.size()),
              change(kind.spellings.apply(ROWS + 1).getLast(), -1, "bad" + from));
        }
        publish(sink, "p-1", kind, rows);
        List<Integer> expected = new ArrayList<>(states.get(to - 1));
        expected.add(999);
        assertThat(server.sql("SELECT v FROM t ORDER BY v").stream().map(Integer::valueOf))
            .as("%s, after %s", seed, changes.subList(0, to))
            .isEqualTo(expected);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void keysAreStoredAlikeJustIfTheyAreOneRow(Kind kind) throws IOException {
    create(kind);
    try (Sink sink = sink()) {
      // Only writing a key shows what a trigger makes of it.
      for (int row = 0; kind.changesKeys() && row < 3; row++) {
        publish(
            sink,
            "p-1",
            kind,
            kind.spellings.apply(row).stream().map(it -> change(it, 1, "")).toList());
      }
      List<Set<@Nullable String>> names = new ArrayList<>();
      for (int row : IntStream.range(0, 3).toArray()) {
        Set<@Nullable String> own = new HashSet<>();
        for (Object key : kind.spellings.apply(row)) {
          own.addAll(requireNonNull(sink.storedKeys(kind.schema, List.of(change(key, 1, "")))));
        }
        names.add(own);
      }
      assertThat(names).doesNotHaveDuplicates().allMatch(it -> it.size() == 1);
    }
    assertThat(server.sql("TABLE t")).hasSize(kind.changesKeys() ? 3 : 0);
  }
}
