package dev.reprise.runtime.planning.origins;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.fixtures.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each edit of one program must cast doubt on just the operators whose keys it may change. */
class OriginChangesTest {
  private static final String PROGRAM =
      """
      import dev.reprise.api.*;
      import java.time.Duration;
      import java.util.*;
      public class Job implements PipelineDefinition {
        static final String SEPARATOR = String.valueOf('-');
        public record Sale(String card, String shop, long cents, List<String> tags) {
          public Sale { cents = Math.abs(cents); }
        }
        public record Shop(String id, String region, String city) {}
        public record Sum(String name, long cents) {}
        public record Pair(String card, String shop) {}
        public static class Note { public String topic; public long size; }
        static String tidy(String card) { return card.isEmpty() ? "none" : card.trim(); }
        static void total(String name, KeyedFlow<?, ?> flow) {
          flow.process(name, Long.class, Long.class, (it, s, out) -> out.emit(s.set(s.orElse(0L) + 1))).writeTo("out");
        }
        public void define(Pipeline p) {
          int buckets = Integer.parseInt(p.parameter("buckets", "10"));
          long fee = Long.parseLong(p.parameter("fee", "0"));
          var sales = p.read("sales", Sale.class).eventTime(Sale::cents, Duration.ZERO);
          var shops = p.read("shops", Shop.class).untimed().keyBy(Shop::id).broadcast("table");
          total("bucket", sales.keyBy(Long.class, it -> it.cents() % buckets));
          total("pair", sales.keyBy(Pair.class, it -> new Pair(it.card(), it.shop() + SEPARATOR)));
          total("tag", sales.keyBy(it -> it.tags().getFirst()));
          var clean = sales.filter(it -> it.cents() > 0).map(Sum.class, it -> new Sum(tidy(it.card()), it.cents() + fee)).operator("clean");
          total("card", clean.keyBy(Sum::name));
          total("place", sales.keyBy(Sale::shop).reading(shops).process("enrich", Long.class, Sum.class, (sale, s, out) -> {
            Shop shop = shops.get(sale.shop());
            out.emit(new Sum(shop == null ? "unknown" : shop.region(), sale.cents()));
          }).keyBy(Sum::name));
          total("leg", sales.keyBy(Sale::card).mapValues(Sale.class, it -> it).process("track", Long.class, Sum.class, (sale, last, out) -> {
            if (last.get() != null) { sale.tags().forEach(tag -> out.emit(new Sum(sale.shop(), 7 - last.get()))); }
            last.set(sale.cents());
          }).keyBy(Sum::name));
          total("ofWindow", clean.keyBy(Sum::name).window(Windows.tumbling(Duration.ofSeconds(1)))/*spread*/
              .aggregate("window", Sum.class, Aggregate.sum(Sum::cents), (key, w, n) -> new Sum(key, n * 2)).keyBy(Sum::name));
          total("ofJoin", sales.keyBy(Sale::card).join(sales.keyBy(Sale::card), Duration.ZERO, Duration.ZERO)
              .inner("join", Sum.class, (a, b) -> new Sum(a.shop(), a.cents() - b.cents())).keyBy(Sum::name));
          total("note", p.read("notes", Note.class).untimed().map(Note.class, it -> { it.size += 3; return it; }).keyBy(it -> it.topic));
        }
      }
      """;

  private static final List<String> OPERATORS =
      List.of(
          "bucket pair tag card enrich place track leg window ofWindow join ofJoin note"
              .split(" "));

  @TempDir static Path dir;
  private static Path first;

  @BeforeAll
  static void compileTheFirst() throws IOException {
    first = jarOf(PROGRAM);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          % buckets | % (buckets + 1) | bucket
          String.valueOf('-') | String.valueOf('+') | pair
          new Pair(it.card(), it.shop() + | new Pair(it.shop(), it.card() + | pair
          getFirst() | getLast() | tag
          card.trim() | card.strip() | card window ofWindow
          shop.region() | shop.city() | place
          keyBy(Shop::id) | keyBy(Shop::city) | place
          new Sum(sale.shop(), 7 | new Sum(sale.card(), 7 | leg
          new Sum(sale.shop(), 7 | new Sum(tag, 7 | leg
          last.set(sale.cents()); | var escaped = List.of(out); | leg
          new Sum(key, n * 2) | new Sum(n > 9 ? "" : key, n * 2) | ofWindow
          new Sum(a.shop(), | new Sum(a.card(), | ofJoin
          new Sum(a.shop(), | new Sum(b.shop(), | ofJoin
          it.size += 3 | it.topic += 3 | note
          public String topic | @JsonName("subject") public String topic | note
          Math.abs(cents) | Math.abs(cents) / 2 | bucket tag place
          7 - last.get() | last.get() - 7 |
          s.orElse(0L) + 1 | s.orElse(0L) + 2 |
          it.cents() + fee | it.cents() - fee |
          it.cents() > 0 | it.cents() > 5 |
          n * 2 | n * 3 |
          a.cents() - b.cents() | a.cents() + b.cents() |
          it.size += 3 | it.size += 4 |
          /*spread*/ | .spreading(key -> key.isEmpty()) |
          keyBy(Sum::name) | keyBy(sum -> sum.name()) |
          var sales = | Runnable shifts = () -> {}; var sales = |
          """)
  void anEditCastsDoubtOnTheKeysThatItMayChange(String was, String is, String doubted)
      throws IOException {
    OriginChanges changes = edited(was, is);
    assertThat(String.join(" ", OPERATORS.stream().filter(changes::mayChangeKeysOf).toList()))
        .isEqualTo(doubted == null ? "" : doubted);
    assertThat(changes.changedFoldsOf("window")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          it.from().equals(it.to()) ? "local" : "far" | String town | , Optional<String> dock
          "/" + (it.code().isEmpty() ? it.from() : "direct") | String town | , Optional<String> dock
          Region.BY_CODE.get().getOrDefault(it.code(), Region.YORK).name() | YORK("YO") | , LEEDS("LS")
          "/" + it.via() | String road | , Optional<String> lane
          "/" + it.legs() | String road | , Optional<String> lane
          "/" + it.from() | String shire | , Optional<String> ward
          """)
  void anAdditionThatAKeyCanNoticeCounts(String key, String after, String added)
      throws IOException {
    String program =
        """
        import dev.reprise.api.*;
        import java.util.*;
        public class Job implements PipelineDefinition {
          public record Area(String shire) {}
          public record Place(Area area, String town) {}
          public record Way(String road) {}
          public record Trip(String code, Place from, Place to, Optional<Way> via, Map<String, List<Way>> legs) {}
          enum Region {
            YORK("YO");
            static class Index { static final Map<String, Region> ALL = new HashMap<>(); }
            static final java.util.function.Supplier<Map<String, Region>> BY_CODE = () -> Index.ALL;
            Region(String code) { Index.ALL.put(code, this); }
          }
          public void define(Pipeline p) {
            p.read("in", Trip.class).untimed().keyBy(it -> KEY)
                .process("count", Long.class, Long.class, (it, s, out) -> out.emit(s.set(1L))).writeTo("out");
          }
        }
        """
            .replace("KEY", key);
    OriginChanges changes =
        OriginChanges.between(
            new OriginChanges.Program(jarOf(program), Map.of()),
            new OriginChanges.Program(jarOf(program.replace(after, after + added)), Map.of()));
    assertThat(requireNonNull(changes).mayChangeKeysOf("count")).isTrue();
  }

  @Test
  void aParameterCountsWhereItIsUsed() throws IOException {
    assertThat(OPERATORS).filteredOn(with("buckets")::mayChangeKeysOf).containsExactly("bucket");
    assertThat(OPERATORS).noneMatch(with("fee")::mayChangeKeysOf);
  }

  /** The host of a Flink function does both. */
  @ParameterizedTest
  @CsvSource({"held", "p.clock().millis()"})
  void noParameterCountsWhereAFunctionOnlyHoldsAMethodOrReadsTheClock(String used)
      throws IOException {
    Path jar =
        jarOf(
            PROGRAM
                .replace("var sales =", "var held = Runnable.class.getMethods()[0]; var sales =")
                .replace("it.tags().getFirst()", "it.tags().getFirst() + " + used));
    OriginChanges changes =
        OriginChanges.between(
            new OriginChanges.Program(jar, Map.of()),
            new OriginChanges.Program(jar, Map.of("fee", "3")));
    assertThat(requireNonNull(changes).mayChangeKeysOf("tag")).isFalse();
  }

  @Test
  void aFixOfTheLastFunctionLeavesAllBeforeItAsItWas() throws IOException {
    OriginChanges changes = edited("s.orElse(0L) + 1", "\n\ns.orElse(0L) + 2");
    assertThat(OPERATORS).allMatch(changes::keepsAllBefore);
    assertThat(edited("it.cents() > 0", "true").keepsAllBefore("card")).isFalse();
  }

  @Test
  void anAggregateThatDiffersOnlyForRareRecordsIsNamed() throws IOException {
    assertThat(
            edited("sum(Sum::cents)", "sum(it -> it.cents() % 999_999)").changedFoldsOf("window"))
        .containsExactly("aggregate 1");
    assertThat(edited("sum(Sum::cents)", "max(Sum::cents)").changedFoldsOf("window"))
        .containsExactly("aggregate 1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Note.class, it -> { var n = new Note(); n.size = it.cents() * 2; return n; }, (a, b) -> b
          Note.class, it -> new Note(), (a, b) -> { a.size += b.size * 2; return a; }
          long[].class, it -> new long[1], (a, b) -> { a[0] += b[0] * 2; return a; }
          """)
  void soIsOneThatChangesItsTotalInPlace(String parts) throws IOException {
    String program =
        PROGRAM
            .replace("Aggregate.sum(Sum::cents)", "new Aggregate<>(" + parts + ")")
            .replace("n * 2", "0");
    var was = new OriginChanges.Program(jarOf(program), Map.of());
    var is = new OriginChanges.Program(jarOf(program.replace("* 2", "* 3")), Map.of());
    assertThat(requireNonNull(OriginChanges.between(was, is)).changedFoldsOf("window"))
        .containsExactly("aggregate 1");
  }

  @Test
  void aFixBeforeAKeyFromATableCastsDoubtThoughItKeepsTheKey() throws IOException {
    OriginChanges changes = edited("shop.region(), sale.cents()", "shop.region(), -sale.cents()");
    KnownBug.breaks(() -> assertThat(changes.mayChangeKeysOf("place")).isFalse());
  }

  @Test
  void aKeyIsPlainOnlyIfItIsCopied() throws IOException {
    OriginChanges changes = edited("n * 2", "n * 3");
    assertThat(OPERATORS)
        .filteredOn(it -> !changes.onlyCopiesKeysOf(it))
        .containsExactly("bucket", "pair", "tag", "card", "place", "window", "ofWindow");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CARDS.union(SHOPS) | CARDS.union(SHOPS).filter(it -> !it.isEmpty()) | true
          sales.map(String.class, Sale::card) | CARDS.union(SHOPS) | true
          CARDS.union(SHOPS) | sales.map(String.class, Sale::card) | true
          CARDS | CARDS.union(SHOPS) | false
          CARDS.union(SHOPS) | SHOPS | false
          CARDS.union(OTHERS) | sales.map(String.class, Sale::card).union(OTHERS) | false
          """)
  void aConditionCountsIfItMayChooseBetweenTwoKeysOfOneInput(String was, String is, boolean doubted)
      throws IOException {
    assertThat(requireNonNull(OriginChanges.between(tagging(was), tagging(is))))
        .matches(it -> it.mayChangeKeysOf("tag") == doubted);
  }

  private static OriginChanges.Program tagging(String flow) throws IOException {
    String tags =
        flow.replace("CARDS", "sales.filter(it -> it.cents() > 99).map(String.class, Sale::card)")
            .replace("SHOPS", "sales.filter(it -> it.cents() <= 99).map(String.class, Sale::shop)")
            .replace(
                "OTHERS",
                "p.read(\"more\", Sale.class).eventTime(Sale::cents,"
                    + " Duration.ZERO).map(String.class, Sale::shop)");
    return new OriginChanges.Program(
        jarOf(
            PROGRAM.replace("sales.keyBy(it -> it.tags().getFirst())", tags + ".keyBy(it -> it)")),
        Map.of());
  }

  @Test
  void aConverterOfStateCountsByItsCode() throws IOException {
    String program =
        """
        import dev.reprise.api.*;
        import java.time.Duration;
        public class Job implements PipelineDefinition {
          public static class Ticks implements Converter<Duration, Long> {
            public Long toStored(Duration time) { return time.toSeconds(); }
            public Duration fromStored(Long ticks) { return Duration.ofSeconds(ticks); }
          }
          public record Waited(@StoredAs(Ticks.class) Duration time) {}
          public void define(Pipeline p) {
            p.read("in", String.class).untimed().keyBy(it -> it)
                .process("wait", Waited.class, Long.class, (it, s, out) -> s.set(new Waited(Duration.ofDays(1))));
          }
        }
        """;
    var first = new OriginChanges.Program(jarOf(program), Map.of());
    var fixed = new OriginChanges.Program(jarOf(program.replace("Days", "Hours")), Map.of());
    var finer = new OriginChanges.Program(jarOf(program.replace("Seconds", "Millis")), Map.of());

    assertThat(requireNonNull(OriginChanges.between(first, fixed)).changedConvertersOf("wait"))
        .isEmpty();
    assertThat(requireNonNull(OriginChanges.between(first, finer)).changedConvertersOf("wait"))
        .containsExactly("Ticks");
  }

  /** Each flow is keyed for one operator. A fix of that operator must cast no doubt on the key. */
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          sales.filter(Predicate.not(it -> it.cents() < 0)).keyBy(Sale::card) | Sale::card) | Sale::shop)
          sales.map(String.class, Sale::card).keyBy(Function.identity()) | Sale::card) | Sale::shop)
          sales.keyBy(((Function<Sale, String>) Sale::card).andThen(it -> it + "a")) | "a" | "b"
          sales.keyBy(it -> it.card() + "/" + it.kind()) | refnud | refund
          sales.keyBy(it -> names.get(it.kind())) | "kind " | "sort "
          sales.keyBy(it -> DASH.matcher(it.card()).replaceAll("")) | "-+" | "-"
          sales.keyBy(Long.class, it -> it.cents() % buckets) | load(1000) | load(500)
          sales.keyBy(it -> ALIASES.get(it.card())) | "first" | "second"
          sales.keyBy(it -> { lock.lock(); return it.card().isEmpty() ? "" : it.shop(); }) | it.shop() | it.card()
          sales.keyBy(Sale::card).connect(sales.keyBy(it -> it.card())) | it.card() | it.shop()
          sales.keyBy(Long.class, it -> it.cents() % SETTINGS.size) | size = 9 | size = 8
          sales.keyBy(it -> RULES.getFirst().id() + it.card()) | "rule" | "other"
          sales.keyBy(it -> it.cents() > Start.AT ? it.card() : "") | ? it.card() | ? it.shop()
          sales.keyBy(it -> it.cents() > Rare.size ? it.card() : "") | ? it.card() | ? it.shop()
          sales.keyBy(it -> order.compare(it, it) > 0 ? "" : it.card()) | comparing(Sale::shop) | comparing(Sale::card)
          sales.map(String.class, Sale::card).union(sales.map(String.class, Sale::shop)).union(sales.map(String.class, it -> it.card())).keyBy(it -> it) | it.card() | it.shop()
          sales.filter(it -> it.cents() > 99).keyBy(Sale::card).connect(sales.filter(it -> it.cents() <= 99).keyBy(Sale::shop)) | 99 | 999
          sales.map(Owner.class, it -> it.cents() > 99 ? new Card(it.card()) : new Shop(it.shop())).keyBy(Owner.class, it -> it) | 99 | 999
          sales.keyBy(it -> days.format(new Date(it.cents()))) | "yyyy-MM" | "yyyy-ww"
          sales.keyBy(it -> days.format(new Date(it.cents()))) | "Etc/UTC" | "Asia/Tokyo"
          sales.keyBy(it -> hours.format(java.time.Instant.ofEpochMilli(it.cents()))) | ofHours(1) | ofHours(2)
          sales.keyBy(it -> Formats.NUMBERS.format(it.cents())) | Digits(3) | Digits(4)
          sales.keyBy(it -> nulls.compare(it, it) > 0 ? "" : it.card()) | it.cents() / 7 | it.cents() / 8
          sales.keyBy(it -> current.get() + it.card()) | "held" | "kept"
          sales.map(Box.class, it -> { var box = new Box(); box.id = it.card(); return box; }).filter(box -> { box.id = box.id.trim(); return true; }).keyBy(box -> box.id) | trim() | strip()
          sales.map(Box.class, it -> new Box()).filter(box -> !box.stops.remove("hub")).keyBy(box -> box.stops.getFirst()) | "hub" | "depot"
          sales.keyBy(it -> it.tier().name()) | GOLD, | @JsonName("GOLD") AMBER,
          sales.keyBy(it -> it.tier().of(it)) | "" + sale.shop() | "" + sale.card()
          sales.keyBy(it -> Ways.WAYS.get("a").apply(it)) | way -> way.card() | way -> way.shop()
          sales.flatMap(Owner.class, (it, to) -> { to.emit(new Card(it.card())); to.emit(new Shop(it.shop())); }).keyBy(it -> it.id()) | Shop(it.shop()) | Shop(it.card())
          sales.keyBy(Owner.class, it -> new Card(it.card())) | new Card( | new Shop(
          """)
  void onlyAChangeOfTheKeyCastsDoubt(String flow, String was, String is) throws IOException {
    String program =
        """
        import dev.reprise.api.*;
        import java.util.*;
        import java.util.function.*;
        public class Job implements PipelineDefinition {
          static final java.util.regex.Pattern DASH = java.util.regex.Pattern.compile("-+");
          static final String LABEL = String.valueOf("seen");
          static final Map<String, String> ALIASES = new HashMap<>();
          static long buckets;
          static class Ways { static final Map<String, Function<Sale, String>> WAYS = new HashMap<>(); }
          static class Formats { static final java.text.NumberFormat NUMBERS = new java.text.DecimalFormat(); }
          static final Settings SETTINGS = new Settings();
          record Rule(String id) {}
          public static class Box { public String id; public List<String> stops = new ArrayList<>(); }
          static final List<Rule> RULES = new ArrayList<>();
          static class Settings { long size; }
          static class Start { static final long AT = System.nanoTime(); static void touch() {} }
          static class Rare { static long size; static { while (size == 0) Thread.onSpinWait(); } }
          static void load(long count) { buckets = count; }
          public enum Kind { A, B, C, D, E, F; public String toString() { return this == A ? "refnud" : name(); } }
          public record Sale(String card, String shop, long cents, Kind kind, Tier tier) {}
          public enum Tier { GOLD, PLAIN { String of(Sale sale) { return "" + sale.shop(); } }; String of(Sale sale) { return sale.card(); } }
          public sealed interface Owner { String id(); }
          public record Card(String id) implements Owner {}
          public record Shop(String id) implements Owner {}
          public void define(Pipeline p) {
            load(1000);
            Start.touch();
            SETTINGS.size = 9;
            RULES.add(new Rule("rule"));
            var order = Comparator.comparing(Sale::shop).reversed();
            ALIASES.put("a", "first");
            Ways.WAYS.put("a", way -> way.card());
            var days = new java.text.SimpleDateFormat("yyyy-MM");
            days.setTimeZone(TimeZone.getTimeZone("Etc/UTC"));
            var hours = java.time.format.DateTimeFormatter.ofPattern("dd HH").withZone(java.time.ZoneOffset.ofHours(1));
            Formats.NUMBERS.setMaximumIntegerDigits(3);
            var nulls = Comparator.nullsFirst(Comparator.<Sale>comparingLong(it -> it.cents() / 7));
            var current = new java.util.concurrent.atomic.AtomicReference<>(new Rule("held"));
            var lock = new java.util.concurrent.locks.ReentrantLock();
            Map<Kind, String> names = new HashMap<>();
            for (Kind each : Kind.values()) names.put(each, "kind " + each.name());
            var sales = p.read("sales", Sale.class).untimed();
            FLOW.process("count", Long.class, String.class, (it, s, out) -> out.emit(LABEL)).writeTo("out");
          }
        }
        """
            .replace("FLOW", flow);
    var first = new OriginChanges.Program(jarOf(program), Map.of());
    var fixed = new OriginChanges.Program(jarOf(program.replace("seen", "count")), Map.of());
    var rewritten =
        new OriginChanges.Program(
            jarOf(program.replace("out.emit(LABEL)", "{ s.set(1L); out.emit(LABEL + it); }")),
            Map.of());
    var rekeyed = new OriginChanges.Program(jarOf(program.replace(was, is)), Map.of());

    assertThat(requireNonNull(OriginChanges.between(first, fixed)).mayChangeKeysOf("count"))
        .isFalse();
    assertThat(requireNonNull(OriginChanges.between(first, rewritten)).mayChangeKeysOf("count"))
        .isFalse();
    assertThat(requireNonNull(OriginChanges.between(first, rekeyed)).mayChangeKeysOf("count"))
        .isTrue();
  }

  private static OriginChanges with(String parameter) throws IOException {
    return requireNonNull(
        OriginChanges.between(
            new OriginChanges.Program(first, Map.of()),
            new OriginChanges.Program(first, Map.of(parameter, "3"))));
  }

  private static OriginChanges edited(String was, String is) throws IOException {
    assertThat(PROGRAM).contains(was);
    return requireNonNull(
        OriginChanges.between(
            new OriginChanges.Program(first, Map.of()),
            new OriginChanges.Program(jarOf(PROGRAM.replace(was, is)), Map.of())));
  }

  private static Path jarOf(String source) throws IOException {
    Path own = Files.createTempDirectory(dir, "job");
    Path file = Files.writeString(own.resolve("Job.java"), source);
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, "-proc:none", "" + file))
        .isZero();
    Path jar = Files.createTempFile(dir, "job", ".jar");
    try (var out = new JarOutputStream(Files.newOutputStream(jar));
        Stream<Path> files = Files.list(own)) {
      out.putNextEntry(new JarEntry("META-INF/services/dev.reprise.api.PipelineDefinition"));
      out.write("Job".getBytes(UTF_8));
      for (Path each : files.filter(it -> !it.equals(file)).toList()) {
        out.putNextEntry(new JarEntry(each.getFileName().toString()));
        Files.copy(each, out);
      }
    }
    return jar;
  }
}
