package dev.reprise.cluster.pipelines;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.api.Windows;
import dev.reprise.cluster.pipelines.Counting.Word;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Has windows with one aggregate and with two, and an operator without state. */
public class Measuring implements PipelineDefinition {
  /** Other code with the same meaning. */
  public static final class Rewritten extends Measuring {}

  /** Its first operator keeps a total, and would change a file. */
  public static class Auditing extends Measuring {
    @Override
    void begin(Flow<Word> words) {
      var total = StateField.total("total", Aggregate.<Word>count());
      words
          .keyBy(Word::word)
          .keeping(total)
          .process(
              "audited",
              Long.class,
              Long.class,
              (word, state, _) -> {
                state.get(total).add(word);
                var _ = new File("no-such-file").setReadOnly();
              });
    }
  }

  public static final class AuditingRewritten extends Auditing {}

  public static final class Capitalized extends Measuring {
    @Override
    String key(Word word) {
      return "W" + word.word().substring(1);
    }
  }

  /** Only a word that no test sends gets another key. */
  public static final class Shortened extends Measuring {
    @Override
    String key(Word word) {
      return word.word().length() > 99 ? word.word().substring(0, 99) : word.word();
    }
  }

  /** Its keys have the default zone, as the JDK's own code finds it. */
  public static final class Zoned extends Measuring {
    @Override
    String key(Word word) {
      return word.word() + String.format("%tz", 0L);
    }
  }

  public static final class InOneZone extends Measuring {
    @Override
    String key(Word word) {
      return word.word() + "+1337";
    }
  }

  public static final class Throwing extends Measuring {
    @Override
    String key(Word word) {
      throw new IllegalStateException("no key");
    }
  }

  /** Reads as its class is initialised, and again as it is defined. */
  public static class Configured extends Measuring {
    private static final boolean HAS_SETTINGS = new File("settings").isFile();

    @Override
    public void define(Pipeline pipeline) {
      pipeline.parameter("by", HAS_SETTINGS + " " + Files.exists(Path.of("more")));
      super.define(pipeline);
    }
  }

  public static final class Misconfigured extends Configured {
    @Override
    String key(Word word) {
      return "W" + word.word().substring(1);
    }
  }

  /** Would change a file as its class is initialised. */
  public static final class Locking extends Measuring {
    static {
      var _ = new File("no-such-file").setReadOnly();
    }
  }

  /** Has other keys, unless it is kept from changing a file. */
  public static final class FallingBack extends Measuring {
    private static final String PREFIX = prefix();

    private static String prefix() {
      try {
        return "" + new File("no-such-file").setReadOnly();
      } catch (Throwable _) {
        return "";
      }
    }

    @Override
    String key(Word word) {
      return PREFIX + word.word();
    }
  }

  /** Would change a file as it is defined. It has state, and no function for timers. */
  public static final class Writing implements PipelineDefinition {
    @Override
    public void define(Pipeline pipeline) {
      pipeline.parameter("by", "" + new File("no-such-file").setReadOnly());
      new Counting().define(pipeline);
    }
  }

  String key(Word word) {
    return word.word();
  }

  void begin(Flow<Word> words) {}

  @Override
  public void define(Pipeline pipeline) {
    var words = pipeline.read("words", Word.class).eventTime(_ -> 0, Duration.ZERO);
    begin(words);
    var second = Windows.tumbling(Duration.ofSeconds(1));
    words
        .keyBy(this::key)
        .window(second)
        .aggregate("one", Long.class, Aggregate.count(), (_, _, n) -> n);
    words
        .keyBy(this::key)
        .window(second)
        .aggregate(
            "two",
            Long.class,
            Aggregate.count(),
            Aggregate.<Word>sum(it -> it.word().length()),
            (_, _, n, letters) -> n + letters)
        .writeTo("counts");
    words.keyBy(this::key).process("stateless", Long.class, Long.class, (_, _, _) -> {});
  }
}
