package dev.reprise.effects.code;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import java.text.Collator;
import java.text.DateFormat;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.text.MessageFormat;
import java.text.NumberFormat;
import java.text.SimpleDateFormat;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.chrono.JapaneseDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.Collections;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TimeZone;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Each redirected call, directly and by reference. */
@SuppressWarnings("all")
public final class OrdinaryJava implements PipelineDefinition, Supplier<Map<String, String>> {
  private static final Random SHARED = new Random();

  interface Stamped {
    static Supplier<Instant> stamp() {
      return Instant::now;
    }
  }

  static final class Dice extends Random {
    private static final long serialVersionUID = 1;

    Dice() {
      super();
      setSeed(7);
    }
  }

  @Override
  public void define(Pipeline pipeline) {}

  @Override
  public Map<String, String> get() {
    Map<String, String> seen = new TreeMap<>();
    seen.put("clock", clock().toString());
    seen.put("local", local().toString());
    seen.put("locale", locale().toString());
    seen.put("seeded", seeded().toString());
    seen.put("math", math().toString());
    random().forEach(value -> seen.put("random " + seen.size(), value.toString()));
    return seen;
  }

  private static Object call(Supplier<?> reference) {
    return reference.get();
  }

  private static List<Object> clock() {
    return List.of(
        System.currentTimeMillis(),
        call(System::currentTimeMillis),
        Instant.now().toEpochMilli(),
        Stamped.stamp().get().toEpochMilli(),
        InstantSource.system().millis(),
        Clock.systemUTC().millis(),
        Clock.systemDefaultZone().millis(),
        Clock.system(ZoneOffset.UTC).millis(),
        Clock.tickMinutes(ZoneOffset.UTC).millis(),
        OffsetDateTime.now(ZoneOffset.UTC).toInstant().toEpochMilli(),
        new Date().getTime(),
        ((Date) call(Date::new)).getTime(),
        Calendar.getInstance().getTimeInMillis(),
        Calendar.getInstance(TimeZone.getTimeZone("UTC")).getTimeInMillis(),
        Calendar.getInstance(TimeZone.getTimeZone("UTC"), Locale.ROOT).getTimeInMillis(),
        GregorianCalendar.getInstance().getTimeInMillis(),
        GregorianCalendar.getInstance(Locale.ROOT).getTimeInMillis(),
        GregorianCalendar.getInstance(TimeZone.getTimeZone("UTC")).getTimeInMillis(),
        GregorianCalendar.getInstance(TimeZone.getTimeZone("UTC"), Locale.ROOT).getTimeInMillis(),
        new GregorianCalendar().getTimeInMillis());
  }

  private static List<Object> local() {
    return List.of(
        ZoneId.systemDefault(),
        TimeZone.getDefault().getID(),
        LocalDate.now(),
        call(LocalTime::now),
        LocalDateTime.now(),
        OffsetTime.now(),
        ZonedDateTime.now().getHour(),
        Year.now(),
        YearMonth.now(),
        MonthDay.now(),
        LocalDate.from(JapaneseDate.now()),
        Calendar.getInstance(Locale.ROOT).get(Calendar.HOUR_OF_DAY),
        new SimpleDateFormat("HH", Locale.ROOT).format(new Date()));
  }

  private static List<Object> locale() {
    Function<String, String> upper = String::toUpperCase;
    return List.of(
        Locale.getDefault(),
        Locale.getDefault(Locale.Category.FORMAT),
        upper.apply("i"),
        call("I"::toLowerCase),
        String.format("%.1f", 1.5),
        "%.1f".formatted(1.5),
        MessageFormat.format("{0}", 1.5),
        new MessageFormat("{0}").format(new Object[] {1.5}),
        NumberFormat.getInstance().format(1.5),
        new DecimalFormat("0.0").format(1.5),
        new DecimalFormatSymbols().getDecimalSeparator(),
        Collator.getInstance().compare("ı", "j") < 0,
        DateTimeFormatter.ofPattern("MMMM").format(LocalDate.EPOCH),
        new DateTimeFormatterBuilder().appendPattern("MMMM").toFormatter().format(LocalDate.EPOCH),
        new SimpleDateFormat(Locale.getDefault() == null ? "" : "MMMM HH").format(new Date()),
        DateFormat.getTimeInstance(DateFormat.SHORT).format(new Date()));
  }

  private static List<Object> random() {
    List<Integer> shuffled = new ArrayList<>(IntStream.range(0, 30).boxed().toList());
    Collections.shuffle(shuffled);
    ThreadLocalRandom local = ThreadLocalRandom.current();
    return List.of(
        Math.random(),
        call(StrictMath::random),
        UUID.randomUUID(),
        call(UUID::randomUUID),
        new Random().nextLong(),
        ((Random) call(Random::new)).nextGaussian(),
        SHARED.nextGaussian(),
        SHARED.ints(3).boxed().toList(),
        local.nextLong(1, Long.MAX_VALUE),
        ((Random) call(ThreadLocalRandom::current)).nextDouble(),
        new SplittableRandom().nextLong(),
        RandomGenerator.getDefault().nextLong(),
        shuffled);
  }

  private static List<Object> seeded() {
    var later = new Random();
    later.setSeed(7);
    return List.of(new Random(7).nextLong(), later.nextLong(), new Dice().nextLong());
  }

  /** A hash of many results, of which a few in a hundred differ between Math and StrictMath. */
  private static List<Object> math() {
    List<DoubleUnaryOperator> functions =
        List.of(
            Math::sin,
            Math::cos,
            Math::exp,
            Math::log,
            Math::cbrt,
            Math::tanh,
            x -> Math.pow(x, 1.3));
    return List.of(functions.stream().map(OrdinaryJava::digest).toList());
  }

  static int digest(DoubleUnaryOperator function) {
    return new Random(1).doubles(5000).map(function).boxed().toList().hashCode();
  }
}
