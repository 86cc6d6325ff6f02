package dev.reprise.bench;

import dev.reprise.bench.referee.Folders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Writes Nexmark's events, 10,000 to an event second, dealt to the partitions in turn. Of every 50,
 * one is a person, three are auctions and the rest are bids. Half of the bids go to one hot
 * auction; three quarters of bids and of auctions come from one hot person. Both change as new ones
 * appear.
 */
final class NexmarkInput {
  private static final long START_MILLIS = 1_798_761_600_000L;
  private static final int ROUND = 50;
  private static final int AUCTIONS_A_ROUND = 3;
  private static final int OPEN_AUCTIONS = 100;
  private static final int ACTIVE_PEOPLE = 1000;
  private static final int HOT_FOR = 100;
  private static final int DISORDER_MILLIS = 1000;
  private static final List<String> STATES = List.of("AZ", "CA", "ID", "OR", "WA", "WY");

  private final SplittableRandom random;
  private final StringBuilder line = new StringBuilder();

  private NexmarkInput(long seed) {
    random = new SplittableRandom(seed);
  }

  static Path generate(Path folder, long events, long seed) throws IOException {
    List<Path> files = Folders.partitions(Files.createDirectories(folder));
    IntStream.range(0, files.size())
        .parallel()
        .forEach(p -> new NexmarkInput(seed * files.size() + p).write(files.get(p), p, events));
    long bytes = files.stream().mapToLong(file -> file.toFile().length()).sum();
    Files.writeString(Folders.meta(folder), "{\"scans\":" + events + ",\"bytes\":" + bytes + "}\n");
    return folder;
  }

  private void write(Path file, long first, long events) {
    try (Writer out = Files.newBufferedWriter(file)) {
      for (long number = first; number < events; number += Folders.PARTITIONS) {
        line.setLength(0);
        event(number);
        out.append(line.append("}\n"));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void event(long number) {
    long ts = START_MILLIS + number / 10 + random.nextInt(DISORDER_MILLIS);
    long person = number / ROUND;
    long place = number % ROUND;
    long auction = person * AUCTIONS_A_ROUND + Math.min(place, AUCTIONS_A_ROUND) - 1;
    if (place == 0) {
      line.append("{\"@type\":\"Person\"");
      put("id", person).text("name", 13).text("email", 17).text("card", 19).text("city", 10);
      line.append(",\"state\":\"").append(STATES.get(random.nextInt(STATES.size()))).append('"');
      put("ts", ts).text("extra", 120);
    } else if (place <= AUCTIONS_A_ROUND) {
      line.append("{\"@type\":\"Auction\"");
      long initial = price();
      put("id", auction).text("item", 20).text("description", 100);
      put("initial_bid", initial).put("reserve", initial + price());
      put("ts", ts).put("expires", ts + random.nextInt(20_000));
      put("seller", recent(person, ACTIVE_PEOPLE, 0.75)).put("category", 10 + random.nextLong(5));
      text("extra", 320);
    } else {
      line.append("{\"@type\":\"Bid\"");
      put("auction", recent(auction, OPEN_AUCTIONS, 0.5));
      put("bidder", recent(person, ACTIVE_PEOPLE, 0.75));
      put("price", price()).put("ts", ts).text("extra", 68);
    }
  }

  private long recent(long newest, int among, double hotShare) {
    return random.nextDouble() < hotShare
        ? newest / HOT_FOR * HOT_FOR
        : Math.max(0, newest - random.nextInt(among));
  }

  private long price() {
    return Math.round(StrictMath.pow(10, random.nextDouble(6)) * 100);
  }

  private NexmarkInput put(String name, long value) {
    line.append(",\"").append(name).append("\":").append(value);
    return this;
  }

  private NexmarkInput text(String name, int meanLength) {
    line.append(",\"").append(name).append("\":\"");
    for (int i = meanLength * 4 / 5 + random.nextInt(meanLength * 2 / 5); i > 0; i--) {
      line.append((char) ('a' + random.nextInt(26)));
    }
    line.append('"');
    return this;
  }
}
