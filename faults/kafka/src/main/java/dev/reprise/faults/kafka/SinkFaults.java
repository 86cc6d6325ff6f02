package dev.reprise.faults.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.Message;
import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Sink;
import dev.reprise.bench.referee.Options;
import dev.reprise.faults.rig.Wait;
import dev.reprise.kafka.KafkaConnector;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Kills brokers under sinks that do nothing but commit, in the ways that make Kafka tear a
 * transaction. A pipeline spends too little of its time in commits to meet that often.
 */
final class SinkFaults {
  private static final int OUTPUTS = 4;
  private static final int TASKS = 4;
  private static final int PART_RECORDS = 40;
  private static final Duration RECOVERY = Duration.ofMinutes(2);

  /** Kafka's default, which lets a broker start again before it is given up. */
  private static final Duration SESSION = Duration.ofSeconds(9);

  private final Brokers brokers;
  private final Map<String, Integer> errors = new ConcurrentHashMap<>();
  private volatile boolean stopping;

  private SinkFaults(Brokers brokers) {
    this.brokers = brokers;
  }

  static boolean run(Options options) throws Exception {
    int blows = options.get("blows", 12, Integer::parseInt);
    int count = options.get("brokers", 3, Integer::parseInt);
    var controller = options.get("controller", Brokers.Controller.APART, Brokers.Controller::named);
    var random = new Random(options.get("seed", 1L, Long::parseLong));
    Path dir = options.emptyFolder("dir").toAbsolutePath();
    options.done();
    try (var brokers = new Brokers(dir, count, controller, SESSION);
        var kafka = new Kafka(brokers)) {
      var run = new SinkFaults(brokers);
      List<Publisher> publishers = new ArrayList<>();
      for (int i = 0; i < OUTPUTS; i++) {
        kafka.create("out" + i, 6);
        publishers.add(run.new Publisher("out" + i));
      }
      var threads = publishers.stream().map(Thread.ofPlatform().daemon()::start).toList();
      int dealt = 0;
      boolean live = recovers(publishers, kafka);
      for (; live && dealt < blows; dealt++) {
        run.strike(random);
        live = recovers(publishers, kafka);
      }
      run.stopping = true;
      for (Thread thread : threads) {
        live &= thread.join(live ? RECOVERY : Duration.ZERO);
      }
      new TreeMap<>(run.errors).forEach((text, times) -> System.out.println(times + "x " + text));
      boolean right = live;
      for (Publisher publisher : publishers) {
        right &= publisher.check(kafka);
      }
      System.out.printf("%s: blows=%d stalled=%b%n", right ? "PASS" : "FAIL", dealt, !live);
      return right;
    }
  }

  /** The other brokers are held for a moment, so that the victim dies with unreplicated writes. */
  private void strike(Random random) throws IOException, InterruptedException {
    Thread.sleep(random.nextInt(1000));
    int victim = random.nextInt(brokers.count());
    int[] others = IntStream.range(0, brokers.count()).filter(each -> each != victim).toArray();
    for (int other : others) {
      brokers.signal(other, "STOP");
    }
    Thread.sleep(random.nextInt(200));
    brokers.kill(victim);
    for (int other : others) {
      brokers.signal(other, "CONT");
    }
    brokers.start();
  }

  /** Until every output has gone on, and every replica has caught up. */
  private static boolean recovers(List<Publisher> publishers, Kafka kafka)
      throws IOException, InterruptedException {
    Map<Publisher, Long> from = new HashMap<>();
    publishers.forEach(publisher -> from.put(publisher, publisher.published));
    return Wait.until(
            RECOVERY,
            () ->
                from.entrySet().stream().allMatch(at -> at.getKey().published > at.getValue() + 5))
        && Wait.until(RECOVERY, kafka::isInSync);
  }

  /** Records are numbered through all of an output's epochs, and every other task's have keys. */
  private record Part(long epoch, int task) implements Sink.Part {
    @Override
    public String name() {
      return epoch + "-" + task;
    }

    @Override
    public long records() {
      return PART_RECORDS;
    }

    @Override
    public void readInto(Sink.Receiver receiver) throws IOException {
      for (int i = 0; i < PART_RECORDS; i++) {
        long number = ((epoch - 1) * TASKS + task) * PART_RECORDS + i;
        byte[] key = task % 2 == 0 ? (task + "-" + i % 13).getBytes(UTF_8) : null;
        receiver.accept("" + number, new Message(key, new byte[20], List.of(), -1));
      }
    }
  }

  /** Gives epochs to a sink as a leader does. */
  private final class Publisher implements Runnable {
    private final String topic;
    private @Nullable Sink sink;
    volatile long published;

    Publisher(String topic) {
      this.topic = topic;
    }

    @Override
    public void run() {
      try {
        for (long epoch = 1; !stopping; epoch++) {
          List<Sink.Part> parts = new ArrayList<>();
          for (int task = 0; task < TASKS; task++) {
            parts.add(new Part(epoch, task));
          }
          var output = new Sink.Output("faults", epoch, Instant.now(), parts);
          while (!tryToPublish(output)) {
            Thread.sleep(200);
          }
          published = epoch;
        }
      } catch (IOException | InterruptedException e) {
        throw new IllegalStateException(e);
      }
    }

    private boolean tryToPublish(Sink.Output output) throws IOException {
      var address = new Address(brokers.address() + "/" + topic, Map.of(), "faults", topic);
      Sink current = sink != null ? sink : new KafkaConnector().sink(address);
      sink = null;
      try {
        current.publish(output);
        sink = current;
        return true;
      } catch (IOException e) {
        String why = String.valueOf((e.getCause() == null ? e : e.getCause()).getMessage());
        errors.merge(why.replaceAll("\\d+", "N"), 1, Integer::sum);
        current.close();
        return false;
      }
    }

    boolean check(Kafka kafka) {
      var seen = new BitSet();
      Map<String, Integer> last = new HashMap<>();
      int doubled = 0;
      int disordered = 0;
      for (var record : kafka.records(topic)) {
        int number = Integer.parseInt(Kafka.id(record));
        if (seen.get(number)) {
          doubled++;
        } else if (record.key() != null
            && last.merge(new String(record.key(), UTF_8), number, Math::max) != number) {
          disordered++;
        }
        seen.set(number);
      }
      int all = Math.toIntExact(published * TASKS * PART_RECORDS);
      int missing = all - seen.get(0, all).cardinality();
      System.out.printf(
          "%s: epochs=%d missing=%d doubled=%d out_of_order=%d%n",
          topic, published, missing, doubled, disordered);
      return missing + doubled + disordered == 0;
    }
  }
}
