import com.github.nexmark.flink.NexmarkConfiguration;
import com.github.nexmark.flink.generator.GeneratorConfig;
import com.github.nexmark.flink.generator.NexmarkGenerator;
import com.github.nexmark.flink.model.Event;
import java.io.Writer;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.StringJoiner;

/**
 * Writes the events of Nexmark's own generator as JSON, with 100,000 in a second of event time. The
 * arguments are a folder and a count. It is compiled against a checkout of Nexmark.
 */
class NexmarkEvents {
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss.SSS").withZone(ZoneOffset.UTC);

  void main(String[] args) throws Exception {
    var settings = new NexmarkConfiguration();
    settings.firstEventRate = settings.nextEventRate = 100_000;
    settings.numEventGenerators = 1;
    long start = Instant.parse("2021-01-04T12:00:00Z").toEpochMilli();
    var events =
        new NexmarkGenerator(
            new GeneratorConfig(settings, start, 1, Long.parseLong(args[1]), -1, 1));
    Path file = Files.createDirectories(Path.of(args[0])).resolve("rows.json");
    try (Writer out = Files.newBufferedWriter(file)) {
      while (events.hasNext()) {
        Event event = events.next().event;
        Object body =
            event.bid != null
                ? event.bid
                : event.newAuction != null ? event.newAuction : event.newPerson;
        String kind = event.type.name().toLowerCase(Locale.ROOT);
        var line =
            new StringJoiner(
                ",", "{\"event_type\":" + event.type.value + ",\"" + kind + "\":{", "}}\n");
        for (Field field : body.getClass().getFields()) {
          line.add('"' + field.getName() + "\":" + json(field.get(body)));
        }
        out.write(line.toString());
      }
    }
  }

  private static String json(Object value) {
    return value instanceof Long
        ? value.toString()
        : "\""
            + (value instanceof Instant time
                ? TIME.format(time)
                : value.toString().replace("\\", "\\\\"))
            + '"';
  }
}
