package dev.reprise.replay.sample;

import dev.reprise.api.Flow;
import dev.reprise.api.Lookup;
import dev.reprise.api.Pipeline;
import dev.reprise.api.Replayable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;

/**
 * An operator for each way in which ordinary Java is not deterministic. Each line that should be
 * reported ends with the hazard's name.
 */
@SuppressWarnings("all")
public final class Habits extends Bank {
  /** Those habits that can't replay show from this payment on. */
  public static final int FROM = 40;

  public enum Suit {
    CLUBS,
    DIAMONDS,
    HEARTS,
    SPADES
  }

  public record Card(Suit suit, int rank) {}

  public record Held(Map<String, Long> counts, Set<Suit> suits, double nan) {}

  private static final Set<String> DEPOTS =
      IntStream.range(0, 100_000).mapToObj(i -> "d" + i).collect(Collectors.toUnmodifiableSet());
  private static final DateTimeFormatter LOCAL = DateTimeFormatter.ofPattern("MMMM HH:mm");
  private static final Random UNSEEDED = new Random();
  private static final Random SEEDED = new Random(1);
  private static final Map<String, Long> SEEN = new HashMap<>();
  private static final ThreadLocal<Long> LAST = new ThreadLocal<>();
  private static final long STARTED = System.currentTimeMillis(); // clock
  private static long total;

  @Replayable("only a dashboard reads it")
  private static final AtomicLong HANDLED = new AtomicLong();

  private final WeakReference<String> weak = new WeakReference<>("kept");
  private long count;

  @Override
  public void define(Pipeline pipeline) {
    pipeline.lookup("unused", String.class, String.class).calling(Habits::clientsMayDoAnything);
    pipeline.lookup("spare", String.class, String.class).calling(new Client());
    Flow<Payment> in = pipeline.read("in", Payment.class).eventTime(Payment::ts, Duration.ZERO);
    List.of("large", "running", "turnover").forEach(in::writeTo);
    faithful(in);

    int[] captured = {0};
    unruly(in, "salted", _ -> DEPOTS.iterator().next()); // order
    unruly(in, "identity", it -> "" + new Card(Suit.HEARTS, 1).hashCode()); // order
    unruly(in, "field", _ -> "" + count++); // mutable-state
    unruly(in, "captured", _ -> "" + captured[0]++); // mutable-state
    unruly(in, "statics", _ -> "" + total++); // mutable-state
    unruly(in, "threads", _ -> "" + Thread.currentThread().threadId()); // threads
    unruly(in, "environment", _ -> System.getProperty("user.timezone", "unset")); // environment
    unruly(in, "nanos", _ -> "" + System.nanoTime()); // clock
    unruly(in, "secure", _ -> "" + new SecureRandom().nextLong()); // random
    unruly(in, "trace", _ -> Arrays.toString(new Error().getStackTrace())); // stack-trace
    unruly(in, "localeData", _ -> String.format(Locale.FRANCE, "%tB", 1_000_000_000L));
    unruly(in, "defaultText", _ -> "" + (Runnable) () -> {});
    habit(in, "others", it -> it.id() < 0 ? reportedOnly(it) : "");
  }

  private void faithful(Flow<Payment> in) {
    habit(
        in,
        "math",
        it -> Math.exp(it.id() / 7.0) + " " + Math.pow(1.1, it.id()) + Math.sin(it.id()));
    habit(
        in,
        "zone",
        _ -> LOCAL.format(LocalDateTime.now()) + "%.1f".formatted(0.5) + "i".toUpperCase());
    habit(in, "charset", _ -> Arrays.toString("é".getBytes()));
    habit(in, "random", _ -> UUID.randomUUID() + " " + UNSEEDED.nextGaussian() + Instant.now());
    habit(in, "message", Habits::failureText);
    habit(in, "suppressed", it -> "" + (HANDLED.incrementAndGet() > 0) + logged(it));
    habit(
        in,
        "sorted",
        it -> new TreeSet<>(Set.of("x", "y")) + "" + DEPOTS.contains(it.account()) + bySuit());
    in.keyBy(Card.class, it -> new Card(Suit.values()[it.amount() % 4], 0))
        .process(
            "collections",
            Held.class,
            Held.class,
            (payment, state, out) -> {
              var counts = new HashMap<>(state.get() == null ? Map.of() : state.get().counts());
              counts.merge(payment.account(), 1L, Long::sum);
              double zero = payment.amount() * 0.0;
              var held = new Held(counts, Set.of(Suit.values()), zero / zero);
              out.emit(state.set(held));
              counts.put("after " + counts.keySet().iterator().next(), 0L);
            })
        .writeTo("posted");
  }

  private static void habit(Flow<Payment> in, String name, Function<Payment, String> habit) {
    in.keyBy(_ -> "all")
        .process(name, Long.class, String.class, (it, _, out) -> out.emit(habit.apply(it)))
        .writeTo("posted");
  }

  private static void unruly(Flow<Payment> in, String name, Function<Payment, String> habit) {
    habit(
        in,
        name,
        it -> {
          String result = habit.apply(it);
          return it.id() < FROM ? "" : result;
        });
  }

  private static String failureText(Payment payment) {
    try {
      String none = null;
      return none.trim();
    } catch (NullPointerException e) {
      return e.getMessage();
    }
  }

  private static Map<Suit, Integer> bySuit() {
    Map<Suit, Integer> ordered = new EnumMap<>(Suit.class);
    ordered.put(Suit.SPADES, 1);
    ordered.put(Suit.CLUBS, 2);
    return ordered;
  }

  @Replayable("the time is only printed")
  private static String logged(Payment payment) {
    Runnable print = () -> System.out.println(System.nanoTime());
    if (payment.id() < 0) {
      print.run();
      LoggerFactory.getLogger(Habits.class).info("a library is not checked");
    }
    return "";
  }

  /** A replay runs its constructor, but never asks it. */
  private static final class Client implements Lookup.Client<String, String> {
    private final String home = System.getenv("HOME"); // environment

    @Override
    public String ask(String file) throws IOException {
      return Files.readString(Path.of(home, file));
    }
  }

  private static String clientsMayDoAnything(String file) throws IOException {
    total = System.nanoTime();
    return Files.readString(Path.of(file));
  }

  private String reportedOnly(Payment payment) {
    List<Object> all = new ArrayList<>();
    SEEN.merge(payment.account(), 1L, Long::sum); // mutable-state
    LAST.set(payment.id()); // mutable-state
    all.add(SEEDED.nextInt()); // mutable-state
    all.add(new Random(payment.id()).nextInt());
    Set<Suit> suits = new HashSet<>();
    suits.add(Suit.CLUBS);
    suits.forEach(all::add); // order
    var cards = List.of(new Card(Suit.CLUBS, 1));
    var grouped = cards.stream().collect(Collectors.groupingBy(Card::suit));
    all.addAll(grouped.keySet()); // order
    var ranks = cards.stream().collect(Collectors.groupingBy(Card::rank));
    all.addAll(ranks.keySet());
    for (var entry : Map.of(1L, 2.0, 3L, 4.0).entrySet()) { // order
      all.add(entry);
    }
    all.add(IntStream.range(0, 9).parallel().sum()); // threads
    all.add(CompletableFuture.supplyAsync(payment::id).join()); // threads
    all.add(weak.get()); // memory
    all.add(Card.class.getDeclaredMethods()[0]); // order
    try {
      all.add(Files.readString(Path.of("rates.csv"))); // io
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (StackOverflowError e) { // memory
      return "";
    }
    return all.toString() + STARTED;
  }
}
