package dev.reprise.sql.oracle;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Nexmark's queries, read from a checkout of github.com/nexmark/nexmark, on seeded events with no
 * ties.
 */
final class NexmarkQueries {
  private static final int EVENTS = 20_000;

  private static final LocalDateTime START = LocalDateTime.of(2021, 1, 4, 23, 58);

  private NexmarkQueries() {}

  /** Writes events that are this far apart in time into a folder. */
  private static Path events(Path folder, int count, Duration apart) throws IOException {
    Random random = new Random(1);
    IntFunction<String> time =
        number -> SampleTables.TIME.format(START.plus(apart.multipliedBy(number)));
    return SampleTables.folderOf(
        folder, () -> IntStream.range(0, count).mapToObj(i -> event(i, random, time)).iterator());
  }

  static List<Question> questions(Path checkout, Path dir) throws IOException {
    return questions(
        checkout, dir, events(dir.resolve("events"), EVENTS, Duration.ofMillis(20)), true);
  }

  /** {@code comparable} is whether the answers must not depend on the clock. */
  static List<Question> questions(Path checkout, Path dir, Path events, boolean comparable)
      throws IOException {
    Path queries = checkout.resolve("nexmark-flink/src/main/resources/queries");
    Path side =
        SampleTables.folderOf(
            dir.resolve("side"),
            IntStream.range(0, 300)
                .mapToObj(i -> "{\"key\":%d,\"value\":\"%1$d\"}".formatted(i))
                .toList());
    List<String> tables = new ArrayList<>();
    tables.add(
        statements(queries.resolve("ddl_gen.sql")).getFirst().replaceFirst("(?s)WITH \\(.*", "")
            + SampleTables.options(events));
    tables.addAll(statements(queries.resolve("ddl_views.sql")));
    tables.add(
        "CREATE TABLE side_input (key BIGINT, `value` VARCHAR) " + SampleTables.options(side));
    tables.add("CREATE FUNCTION count_char AS '" + CountChar.class.getName() + "'");

    List<Question> questions = new ArrayList<>();
    for (int number = 0; number <= 23; number++) {
      List<String> statements = statements(queries.resolve("q" + number + ".sql"));
      List<String> before = new ArrayList<>(tables);
      statements.stream().filter(it -> it.startsWith("CREATE VIEW")).forEach(before::add);
      String query =
          statements
              .getLast()
              .replaceFirst("INSERT INTO \\w+", "")
              .replace("A.dateTime", "A.`dateTime`");
      String name = "q" + number;
      switch (number) {
        case 6 -> {} // Flink refuses it.
        // Its windows go by the clock, so only their sum can be compared.
        case 12 ->
            questions.add(
                !comparable
                    ? new Question(name, before, query)
                    : new Question(
                        name,
                        before,
                        "SELECT bidder, SUM(bid_count) FROM (" + query + ") GROUP BY bidder",
                        "SELECT bidder, COUNT(*) FROM bid GROUP BY bidder"));
        // Flink's filesystem connector has no lookups.
        case 13 ->
            questions.add(
                new Question(
                    name, before, query, query.replace("FOR SYSTEM_TIME AS OF B.p_time", "")));
        default -> questions.add(new Question(name, before, query));
      }
    }
    return questions;
  }

  private static List<String> statements(Path file) throws IOException {
    String text =
        Files.readString(file).replaceAll("--.*", "").replace("${NEXMARK_TABLE}", "datagen");
    return Stream.of(text.strip().split(";")).map(String::strip).toList();
  }

  /** Of each 50 events, one is a person, three are auctions and the rest are bids. */
  private static String event(int number, Random random, IntFunction<String> time) {
    int people = number / 50;
    int person = Math.max(people - random.nextInt(1 + random.nextInt(60)), 0);
    String common =
        "\"dateTime\":\"%s\",\"extra\":\"%s\"}}"
            .formatted(time.apply(number), Integer.toHexString(random.nextInt()));
    if (number % 50 == 0) {
      return """
      {"event_type":0,"person":{"id":%d,"name":"n%1$d","emailAddress":"%1$d@example.com",\
      "creditCard":"%1$d","city":"c%d","state":"%s",\
      """
              .formatted(
                  people,
                  random.nextInt(9),
                  List.of("OR", "ID", "CA", "WA", "AZ").get(random.nextInt(5)))
          + common;
    } else if (number % 50 < 4) {
      return """
      {"event_type":1,"auction":{"id":%d,"itemName":"i%1$d","description":"d%1$d","initialBid":1,\
      "reserve":%d,"expires":"%s","seller":%d,"category":%d,\
      """
              .formatted(
                  people * 3 + number % 50,
                  random.nextInt(1000),
                  time.apply(number + random.nextInt(600)),
                  person,
                  10 + random.nextInt(5))
          + common;
    }
    int auction = Math.max(people * 3 + 5 - random.nextInt(1 + random.nextInt(50)), 0);
    return """
    {"event_type":2,"bid":{"auction":%d,"bidder":%d,"price":%d,"channel":"%s",\
    "url":"https://example.com/a%2$d/b/c%1$d/item.htm?query=1%s",\
    """
            .formatted(
                auction,
                person,
                random.nextInt(3) * random.nextInt(100) * EVENTS + number,
                List.of("Apple", "Google", "Baidu", "other").get(random.nextInt(4)),
                random.nextBoolean() ? "&channel_id=" + random.nextInt(99) : "")
        + common;
  }
}
