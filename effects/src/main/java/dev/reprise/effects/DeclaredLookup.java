package dev.reprise.effects;

import dev.reprise.api.Lookup;
import dev.reprise.api.LookupFailed;
import dev.reprise.capture.log.OutsideReadings.Answer;
import dev.reprise.capture.log.OutsideReadings.Outcome;
import dev.reprise.capture.log.OutsideReadings.Question;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Shape;
import dev.reprise.data.json.JsonLines;
import dev.reprise.data.json.LineReader;
import dev.reprise.data.json.LineWriter;
import dev.reprise.data.json.ScalarText;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A lookup as one task's functions see it. Questions and answers pass through JSON in production
 * too, so the code gets from a client exactly what it will get from a log.
 */
public final class DeclaredLookup<Q, A> implements Lookup<Q, A> {
  /**
   * A lookup's declaration, up to its client.
   *
   * @param onTable hears the URL of its table, if it is given one
   */
  public record Settings<Q, A>(
      String name,
      Class<Q> questionType,
      Class<A> answerType,
      Duration timeout,
      int retries,
      int concurrency,
      int cached,
      Duration cacheLifetime,
      Consumer<String> onTable)
      implements Builder<Q, A> {

    public Settings {
      require(name, timeout.isPositive() && timeout.toDays() < 1, "a timeout of " + timeout);
      require(name, retries >= 0, retries + " retries");
      require(name, concurrency > 0, "a concurrency of " + concurrency);
      require(
          name,
          cached >= 0 && !cacheLifetime.isNegative(),
          "a cache of " + cached + " answers for " + cacheLifetime);
    }

    public Settings(
        String name, Class<Q> questionType, Class<A> answerType, Consumer<String> onTable) {
      this(name, questionType, answerType, Duration.ofSeconds(5), 2, 64, 0, Duration.ZERO, onTable);
    }

    private static void require(String name, boolean valid, String what) {
      if (!valid) {
        throw new IllegalArgumentException("the lookup " + name + " can't have " + what);
      }
    }

    @Override
    public Builder<Q, A> timeout(Duration each) {
      return new Settings<>(
          name,
          questionType,
          answerType,
          each,
          retries,
          concurrency,
          cached,
          cacheLifetime,
          onTable);
    }

    @Override
    public Builder<Q, A> retries(int more) {
      return new Settings<>(
          name,
          questionType,
          answerType,
          timeout,
          more,
          concurrency,
          cached,
          cacheLifetime,
          onTable);
    }

    @Override
    public Builder<Q, A> concurrency(int calls) {
      return new Settings<>(
          name, questionType, answerType, timeout, retries, calls, cached, cacheLifetime, onTable);
    }

    @Override
    public Builder<Q, A> cache(int answers, Duration lifetime) {
      return new Settings<>(
          name,
          questionType,
          answerType,
          timeout,
          retries,
          concurrency,
          answers,
          lifetime,
          onTable);
    }

    @Override
    public Lookup<Q, A> inTable(String url) {
      require(name, url.contains("://"), "a table that is not a URL");
      require(
          name,
          !url.matches("(?is).*password=(?!\\$\\{).*"),
          "a password in its URL; use ${secret:NAME}");
      for (Class<?> type :
          List.of(questionType, answerType.isArray() ? answerType.componentType() : answerType)) {
        require(
            name,
            Shape.of(Codecs.of(type).schema()).kind() == Kind.RECORD,
            "a "
                + type.getSimpleName()
                + " for a table; use a record whose fields name its columns");
      }
      onTable.accept(url);
      return opening(new TableClient.At<>(url));
    }

    @Override
    public Lookup<Q, A> opening(Opener<Q, A> opener) {
      return new DeclaredLookup<>(this, opener);
    }
  }

  final Settings<Q, A> settings;
  final Opener<Q, A> opener;

  private final LineWriter<Q> questions;
  private final LineReader<A> answers;
  private final Shape answerShape;
  private final ByteWriter out = new ByteWriter();
  private final ByteReader in = new ByteReader();

  private DeclaredLookup(Settings<Q, A> settings, Opener<Q, A> opener) {
    this.settings = settings;
    this.opener = opener;
    this.questions = JsonLines.writer(settings.questionType);
    this.answers = JsonLines.reader(settings.answerType);
    this.answerShape = Shape.of(Codecs.of(settings.answerType).schema());
  }

  @Override
  public @Nullable A get(Q question) {
    return decode(outside().ask(this, encode(question)));
  }

  @Override
  public List<@Nullable A> getAll(List<? extends Q> all) {
    Outside outside = outside();
    List<Question> encoded = all.stream().map(this::encode).toList();
    outside.expect(this, encoded);
    List<@Nullable A> results = new ArrayList<>();
    for (Question question : encoded) {
      results.add(decode(outside.ask(this, question)));
    }
    return results;
  }

  /** A field of the answer's type that a recorded answer lacks, or null. */
  @Nullable String missingIn(Answer recorded) {
    return AnswerFields.missing(answerShape, recorded);
  }

  private Outside outside() {
    Outside outside = Outside.current();
    if (outside == null) {
      throw new IllegalStateException(
          "the lookup %s can be asked only by a function that handles an event, on its thread"
              .formatted(settings.name));
    }
    return outside;
  }

  private Question encode(Q question) {
    out.clear();
    LineWriter<Q> writer = outside().hasOldRules() ? ScalarText.withOldRules(questions) : questions;
    writer.write(Objects.requireNonNull(question, "a lookup can't be asked for null"), out);
    return new Question(settings.name, Bytes.of(out.toArray()));
  }

  private @Nullable A decode(Answer answer) {
    if (answer.outcome() != Outcome.ANSWERED) {
      throw new LookupFailed(answer.text(), answer.outcome() == Outcome.TIMED_OUT);
    }
    Bytes json = answer.body();
    return json.length() == 0 ? null : answers.read(in.reset(json.array(), json.from(), json.to()));
  }
}
