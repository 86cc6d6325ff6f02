package dev.reprise.flink;

import static dev.reprise.flink.HostingTest.hosting;
import static dev.reprise.flink.HostingTest.keyed;
import static dev.reprise.flink.KeptWholeTest.last;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Format;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.flink.HostingTest.Opening;
import dev.reprise.junit.TestPipeline;
import java.text.SimpleDateFormat;
import java.time.DayOfWeek;
import java.time.Duration;
import java.util.Date;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RuntimeContext;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple1;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.functions.ProcessFunction;
import org.apache.flink.streaming.api.functions.co.KeyedBroadcastProcessFunction;
import org.apache.flink.streaming.api.windowing.assigners.EventTimeSessionWindows;
import org.apache.flink.streaming.api.windowing.assigners.TumblingProcessingTimeWindows;
import org.apache.flink.types.Row;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** The records, keys and times that functions are given. */
@SuppressWarnings({"NullAway", "serial", "JavaUtilDate"})
public class RecordsAsOnFlinkTest {
  private static final FlinkType<String> TEXT = FlinkType.of(String.class);
  private static final FlinkType<Tuple1<Long>> PRICE = new FlinkType<>() {};

  private static TestPipeline job(Consumer<FlinkJob> wiring) {
    PipelineDefinition definition = pipeline -> wiring.accept(new FlinkJob(pipeline));
    return TestPipeline.of(() -> definition).partitions("in", 1);
  }

  private static List<String> output(
      Function<FlinkInput<String>, FlinkStream<String>> steps, String... lines) {
    try (var test =
        job(it -> steps.apply(it.read("in", TEXT, Format.text())).writeTo("out", Format.text()))) {
      return test.send("in", (Object[]) lines).finish().lines("out");
    }
  }

  private static Tuple1<Long> doubled(Tuple1<Long> price) {
    price.f0 *= 2;
    return price;
  }

  @Test
  void aStepBehindAnInputsMapGetsACopy() {
    for (Function<FlinkInput<Tuple1<Long>>, FlinkStream<Tuple1<Long>>> next :
        List.<Function<FlinkInput<Tuple1<Long>>, FlinkStream<Tuple1<Long>>>>of(
            in -> in.map(PRICE, RecordsAsOnFlinkTest::doubled).untimed(),
            in -> in.untimed().map(PRICE, RecordsAsOnFlinkTest::doubled))) {
      assertThat(
              output(
                  in -> {
                    var listed = Tuple1.of(100L);
                    return next.apply(in.map(PRICE, _ -> listed))
                        .map(TEXT, it -> it.f0 + " of " + listed.f0);
                  },
                  "a",
                  "b"))
          .containsExactly("200 of 100", "200 of 100");
    }
  }

  @Test
  void onlyAFilterMayDropTheNullOfAnInputsMap() {
    UnaryOperator<FlinkInput<String>> parse = in -> in.map(TEXT, it -> it.equals("?") ? null : it);
    assertThat(output(in -> parse.apply(in).filter(it -> it != null).untimed(), "a", "?"))
        .containsExactly("a");
    for (UnaryOperator<FlinkInput<String>> next :
        List.<UnaryOperator<FlinkInput<String>>>of(
            in -> in, in -> in.filter(_ -> true), in -> in.map(TEXT, String::valueOf))) {
      assertThatThrownBy(() -> output(in -> next.apply(parse.apply(in)).untimed(), "a", "?"))
          .hasStackTraceContaining("the null record that");
    }
  }

  static final class Stamping implements KafkaRecordSerializationSchema<String> {
    @Override
    public ProducerRecord<byte[], byte[]> serialize(
        String it, KafkaSinkContext context, Long time) {
      return new ProducerRecord<>("out", (it + "@" + time).getBytes(UTF_8));
    }
  }

  private static List<String> stamps(
      BiFunction<FlinkStream<String>, FlinkStream<String>, FlinkStream<String>> steps) {
    try (var test =
        job(it -> {
          var timed = it.read("in", TEXT, Format.text()).eventTime(Long::parseLong, Duration.ZERO);
          var untimed = it.read("other", TEXT, Format.text()).untimed();
          FlinkKafka.write(steps.apply(timed, untimed), "out", "out", new Stamping());
        })) {
      return test.send("in", "0", "7").send("other", "x").finish().messages("out").stream()
          .map(it -> new String(it.value(), UTF_8))
          .sorted()
          .toList();
    }
  }

  @Test
  void aKafkaSchemaGetsTheTimeOfEachRecordThatHasOne() {
    assertThat(stamps((timed, _) -> timed.job.from(timed.flow().operator("op"), TEXT)))
        .containsExactly("0@0", "7@7");
    assertThat(stamps((_, untimed) -> untimed.job.from(untimed.flow().operator("op"), TEXT)))
        .containsExactly("x@null");
    assertThat(stamps(FlinkStream::union)).containsExactly("0@0", "7@7", "x@null");
  }

  static final class Stamp extends ProcessFunction<String, String> {
    @Override
    public void processElement(String record, Context context, Collector<String> out) {
      out.collect(record + "@" + context.timestamp() % 10_000);
    }
  }

  @Test
  void theResultOfAClockWindowHasItsLastInstant() {
    try (var test =
        hosting(in ->
            keyed(in)
                .window(TumblingProcessingTimeWindows.of(ofSeconds(10)))
                .reduce("op", String::concat)
                .process(TEXT, new Stamp())
                .keyBy(TEXT, it -> it)
                .process("next", TEXT, new Stamp()))) {
      assertThat(test.send("in", "a").run().advanceClock(ofSeconds(10)).finish().lines("out"))
          .containsExactly("a@9999@9999");
    }
  }

  @Test
  void aRecordExactlyAGapLaterJoinsTheSessionThatItsOwnWatermarkWouldEnd() {
    var times =
        WatermarkStrategy.<String>forMonotonousTimestamps()
            .withTimestampAssigner((line, _) -> Long.parseLong(line));
    assertThat(
            output(
                in ->
                    keyed(in.assignTimestampsAndWatermarks(times))
                        .window(EventTimeSessionWindows.withGap(ofSeconds(1)))
                        .reduce("op", (one, other) -> one + "+" + other),
                "0",
                "1000",
                "2000",
                "3001"))
        .containsExactly("0+1000+2000", "3001");
  }

  @Test
  void aRowGetsTheNamesAndPositionsOfItsType() {
    var type = Types.ROW_NAMED(new String[] {"k", "v"}, Types.STRING, Types.STRING);
    Function<Row, String> look = it -> it + " " + it.getField(0) + it.getField("v");
    Row named = Row.withNames();
    named.setField("v", "x");
    named.setField("k", "a");
    for (Row row : List.of(named, Row.of("a", "x"))) {
      Function<FlinkStream<String>, FlinkStream<Row>> made =
          in -> in.map(FlinkType.of(type), _ -> Row.copy(row));
      assertThat(
              List.of(
                  last(in ->
                      made.apply(in)
                          .filter(it -> it.getField(0).equals(it.getField("k")))
                          .map(TEXT, look::apply)),
                  last(in -> made.apply(in).keyBy(TEXT, _ -> "").map("op", TEXT, look::apply)),
                  KeptWholeTest.fromState(
                      new ValueStateDescriptor<>("kept", type), () -> Row.copy(row), look)))
          .containsOnly("+I[a, x] ax");
    }
  }

  @Test
  void aRowIsTheSameKeyWithItsNames() {
    Row row = Row.of("a");
    var copies = new ObjectCopies(null, FlinkType.of(Types.ROW(Types.STRING)).sharing);
    assertThat(ObjectTextWriter.keyOf(copies.of(row))).isEqualTo(ObjectTextWriter.keyOf(row));
  }

  public static final class Customer {
    public String id;
    public String label;

    @Override
    public boolean equals(Object other) {
      return other instanceof Customer it && it.id.equals(id);
    }

    @Override
    public int hashCode() {
      return id.hashCode();
    }
  }

  record Whole(String id, Tuple1<Long> part, Date day) {}

  record Prehashed(String id, int hash) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Prehashed it && it.id.equals(id);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  private static <K> String keyedBy(FlinkType<K> type, K key, Consumer<FlinkJob> options) {
    return last(in -> {
      options.accept(in.job);
      return in.keyBy(type, _ -> key).map("op", TEXT, it -> it);
    });
  }

  @Test
  void aKeyWhoseEqualsLeavesOutAFieldMustBeVouchedFor() {
    var nested = new FlinkType<Tuple1<Customer>>() {};
    var key = Tuple1.of(new Customer());
    assertThatThrownBy(() -> keyedBy(nested, key, _ -> {}))
        .hasStackTraceContaining("the field label of " + Customer.class.getName());
    assertThat(keyedBy(FlinkType.of(Prehashed.class), new Prehashed("", 0), _ -> {}))
        .isEqualTo("a");
    assertThat(keyedBy(nested, key, job -> job.keyingByAllFields(Customer.class))).isEqualTo("a");
    assertThat(
            keyedBy(FlinkType.of(Whole.class), new Whole("", Tuple1.of(1L), new Date(0)), _ -> {}))
        .isEqualTo("a");
  }

  @Test
  void aGaugeThatThrowsStopsNothing() {
    Consumer<RuntimeContext> failing =
        it -> it.getMetricGroup().gauge("first", () -> List.of().getFirst());
    assertThat(output(in -> in.untimed().map(TEXT, new Opening(failing)), "a"))
        .containsExactly("a");
  }

  public static class Tally {
    public Map<DayOfWeek, Long> counts = new EnumMap<>(DayOfWeek.class);
  }

  @Test
  void noCopyOrdersAMapByHashesThatMayBeAddresses() {
    var tally = new Tally();
    List.of(DayOfWeek.values()).forEach(day -> tally.counts.put(day, 1L));
    assertThat(
            last(in ->
                in.map(FlinkType.of(Tally.class), _ -> tally).map(TEXT, it -> "" + it.counts)))
        .isEqualTo(tally.counts.toString());
  }

  private static String textOf(Object value) {
    return ObjectTextWriter.textOf(value, Sharing.KRYO);
  }

  @Test
  void aLetterInQuotesIsNoShortYear() {
    assertThat(textOf(new SimpleDateFormat("'day' D 'of' yyyy", Locale.ROOT))).isNotEmpty();
    assertThatThrownBy(() -> textOf(new SimpleDateFormat("'day' D 'of' yy 'AD'", Locale.ROOT)))
        .hasMessageContaining("short year");
  }

  @Test
  void anExceptionIsStoredWithoutTheFramesThatCalledTheJob() {
    Function<String, Exception> calledFrom =
        caller -> {
          var failure = new IllegalStateException("no");
          failure.setStackTrace(
              new StackTraceElement[] {
                new StackTraceElement(
                    caller, null, null, "com.example.Job", "parse", "Job.java", 3),
                new StackTraceElement("dev.reprise.flink.UserCode", "get", null, 1),
                new StackTraceElement(caller, "run", null, 1)
              });
          return failure;
        };
    String text = textOf(calledFrom.apply("node"));
    assertThat(textOf(calledFrom.apply("replay"))).isEqualTo(text);
    var back = (Exception) ObjectTextReader.read(text, getClass().getClassLoader());
    assertThat(List.of(back.getStackTrace()))
        .map(String::valueOf)
        .containsExactly("com.example.Job.parse(Job.java:3)");
  }

  @Test
  void aDateFormatIsStoredWithoutTheTimeAtWhichItWasMade() {
    var earlier = new SimpleDateFormat("yyyy-MM-dd", Locale.ROOT);
    earlier.set2DigitYearStart(new Date(5));
    assertThat(textOf(earlier)).isEqualTo(textOf(new SimpleDateFormat("yyyy-MM-dd", Locale.ROOT)));
    assertThatThrownBy(() -> textOf(new SimpleDateFormat("dd/MM/yy", Locale.ROOT)))
        .hasMessageContaining("SimpleDateFormat");
  }

  static class Screening extends KeyedBroadcastProcessFunction<String, String, String, String> {
    static final MapStateDescriptor<Customer, Long> SEEN =
        new MapStateDescriptor<>("seen", Customer.class, Long.class);

    private final boolean keyed;

    Screening(boolean keyed) {
      this.keyed = keyed;
    }

    @Override
    public void open(OpenContext context) {
      if (keyed) {
        getRuntimeContext().getMapState(SEEN);
      }
    }

    @Override
    public void processElement(String line, ReadOnlyContext context, Collector<String> out) {
      out.collect(line);
    }

    @Override
    public void processBroadcastElement(
        String line,
        KeyedBroadcastProcessFunction<String, String, String, String>.Context context,
        Collector<String> out) {}
  }

  @Test
  void aKeyedMapIsNotTakenForBroadcastState() {
    Function<Boolean, String> screened =
        keyed ->
            last(in ->
                in.keyBy(TEXT, _ -> "")
                    .connectBroadcast(in)
                    .process("op", TEXT, new Screening(keyed)));
    assertThat(screened.apply(true)).isEqualTo("a");
    assertThatThrownBy(() -> screened.apply(false)).hasStackTraceContaining("broadcast state");
  }

  static class Reminding extends KeyedProcessFunction<String, String, String> {
    @Override
    public void processElement(
        String line,
        KeyedProcessFunction<String, String, String>.Context context,
        Collector<String> out) {
      context.timerService().registerEventTimeTimer(context.timestamp() + 1000);
      out.collect(line);
    }

    @Override
    public void onTimer(long time, OnTimerContext context, Collector<String> out) {
      out.collect("timer " + time);
    }
  }

  @Test
  void aTimerFiresAfterTheRecordThatRaisesTheWatermarkAndBeforeTheNext() {
    assertThat(
            output(
                in ->
                    in.eventTime(Long::parseLong, Duration.ZERO)
                        .keyBy(TEXT, _ -> "")
                        .process("op", TEXT, new Reminding()),
                "0",
                "5000",
                "5001",
                "9000"))
        .containsExactly(
            "0", "5000", "timer 1000", "5001", "9000", "timer 6000", "timer 6001", "timer 10000");
  }
}
