package dev.reprise.cluster.lingering;

import static java.util.Collections.nCopies;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.Sink;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.Timer;
import java.util.TimerTask;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Leaves threads running in the ways that libraries do. As a connector, it can't be initialised.
 */
@SuppressWarnings("FutureReturnValueIgnored")
public final class Lingering
    implements PipelineDefinition, Connector, BiConsumer<String, CompletableFuture<Thread>> {
  public static final List<String> WAYS =
      List.of(
          ("idle scheduled pool subclass sleeper virtual timer forkJoin loop matches split pattern"
                  + " stream collector accumulator adder")
              .split(" ", -1));

  private static final String ENDLESS = "(.*,){20}end";
  private static final String TEXT =
      IntStream.range(0, 80).mapToObj(i -> i + ",").collect(joining());
  private static final Timer TIMER = new Timer(true);

  private static final class Client {
    static final Sink CONNECTED = connect();

    private static Sink connect() {
      throw new IllegalStateException("the server is down");
    }
  }

  @Override
  public void define(Pipeline pipeline) {}

  @Override
  public String scheme() {
    return "down";
  }

  @Override
  public Sink sink(Address address) {
    return Client.CONNECTED;
  }

  @Override
  public void accept(String way, CompletableFuture<Thread> running) {
    Runnable tell = () -> running.complete(Thread.currentThread());
    Runnable work =
        () -> {
          tell.run();
          runForEver(way);
        };
    switch (way) {
      case "idle" -> Executors.newFixedThreadPool(1).execute(tell);
      case "scheduled" ->
          Executors.newSingleThreadScheduledExecutor().scheduleAtFixedRate(tell, 0, 1, DAYS);
      case "pool" -> new ScheduledThreadPoolExecutor(1) {}.scheduleAtFixedRate(tell, 0, 1, DAYS);
      case "forkJoin" -> new ForkJoinPool(1).execute(work);
      case "virtual" -> ((Executor) Thread.ofVirtual()::start).execute(work);
      case "subclass" -> new Thread(work) {}.start();
      case "timer" ->
          TIMER.schedule(
              new TimerTask() {
                @Override
                public void run() {
                  tell.run();
                }
              },
              0,
              DAYS.toMillis(1));
      default -> Thread.ofPlatform().daemon().start(work);
    }
  }

  /** A stream that runs none of this class's code. */
  private static Stream<Integer> endless() {
    return nCopies(Integer.MAX_VALUE, nCopies(Integer.MAX_VALUE, 1)).stream().flatMap(List::stream);
  }

  @SuppressWarnings({"ReturnValueIgnored", "StringSplitter"})
  private static void runForEver(String way) {
    switch (way) {
      case "matches" -> TEXT.matches(ENDLESS);
      case "split" -> TEXT.split(ENDLESS);
      case "pattern" -> Pattern.compile(ENDLESS).matcher(TEXT).find();
      case "stream" -> LongStream.range(0, Long.MAX_VALUE).filter(it -> it < 0).sum();
      case "collector" -> endless().collect(toSet());
      case "accumulator" -> endless().collect(HashSet::new, Set::add, Set::addAll);
      case "adder" -> endless().forEach(new HashSet<>()::add);
      case "loop" -> {
        for (long n = 1; n != 0; ) {
          n = n * 3 | 1;
        }
      }
      default -> {
        while (true) {
          try {
            Thread.sleep(DAYS.toMillis(1));
          } catch (Throwable _) {
            // As code does that must never give up.
          }
        }
      }
    }
  }
}
