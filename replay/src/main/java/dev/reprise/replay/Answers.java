package dev.reprise.replay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.capture.log.Origin;
import dev.reprise.capture.log.OutsideReadings.Answer;
import dev.reprise.capture.log.OutsideReadings.Outcome;
import dev.reprise.capture.log.OutsideReadings.Question;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.JsonLines;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.store.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a person tells replayed code that production did not: lookups' answers, and parameters. */
public final class Answers {
  /**
   * Code that is replayed with these answers.
   *
   * @param watcher is shown each dataflow that is made of it
   * @param draws hears each random value that it draws
   */
  public record Supplied(
      Supplier<PipelineDefinition> code,
      Answers answers,
      Consumer<Dataflow> watcher,
      @Nullable BiConsumer<Origin, Origin.Drawn> draws)
      implements Supplier<PipelineDefinition> {
    @Override
    public PipelineDefinition get() {
      return code.get();
    }

    public Supplied watchedBy(Consumer<Dataflow> other) {
      return new Supplied(code, answers, other, draws);
    }

    public Supplied withDrawsHeardBy(BiConsumer<Origin, Origin.Drawn> listener) {
      return new Supplied(code, answers, watcher, listener);
    }

    /** With the answers' parameters, and with production's names for operators renamed since. */
    Dataflow define(Frame.Opening opening) {
      Dataflow dataflow = Code.define(code, opening, answers.parametersFor(opening));
      dataflow.parameterUse().refuseMisspelt(answers.parameters.keySet());
      dataflow.rename(Renames.between(opening.plan(), dataflow.plan(1, Map.of())));
      watcher.accept(dataflow);
      return dataflow;
    }
  }

  private static final String WITHHOLD = "withhold";

  private final Map<String, String> parameters = new TreeMap<>();
  private final Set<String> unset = new HashSet<>();
  private final Map<String, String> defaults = new HashMap<>();
  private final Map<List<Object>, Answer> known = new HashMap<>();

  private final Set<String> withheld = new TreeSet<>();
  private boolean takesOlderAnswers;

  /** Those of a file, or with null none. */
  public static Answers of(@Nullable Path file) throws IOException {
    return file == null ? new Answers() : new Answers().read(file);
  }

  public Supplied givenTo(Supplier<PipelineDefinition> code) {
    return new Supplied(code, this, _ -> {}, null);
  }

  /** Gives these parameters in place of production's. */
  public Answers set(Map<String, String> values) {
    parameters.putAll(values);
    return this;
  }

  /** Leaves these parameters of production's out of a trial. */
  public Answers unset(Collection<String> keys) {
    unset.addAll(keys);
    return this;
  }

  /** Edits production's parameters into those that the code is to get. */
  public void applyTo(Map<String, String> production) {
    production.keySet().removeAll(unset);
    production.putAll(parameters);
  }

  /** All that the code gets in one of production's epochs. */
  Map<String, String> parametersFor(Frame.Opening opening) {
    Map<String, String> all = new HashMap<>(defaults);
    all.putAll(opening.header().parameters());
    applyTo(all);
    return all;
  }

  public Map<String, String> parameters() {
    return Collections.unmodifiableMap(parameters);
  }

  /** Lets production's answers stand though their type has gained fields, as in a kept test. */
  public Answers takingOlderAnswers() {
    takesOlderAnswers = true;
    return this;
  }

  public boolean takesOlderAnswers() {
    return takesOlderAnswers;
  }

  /** Lets none of production's answers to these lookups stand. */
  void withhold(Set<String> lookups) {
    withheld.addAll(lookups);
  }

  public Set<String> withheld() {
    return Collections.unmodifiableSet(withheld);
  }

  /** Lines that make a file withhold the same, for a test that lacks production's code. */
  public String linesOfWithheld() {
    return withheld.stream()
        .map(it -> Json.MAPPER.createObjectNode().put(WITHHOLD, it) + "\n")
        .collect(joining());
  }

  /** Gives a parameter where production had none of that name. */
  public void setDefault(String key, String value) {
    defaults.put(key, value);
  }

  public void add(String lookup, Object question, @Nullable Object answer) {
    put(
        lookup,
        tree(json(question)),
        Outcome.ANSWERED,
        answer == null ? new byte[0] : json(answer));
  }

  public void addFailure(String lookup, Object question, String message) {
    put(lookup, tree(json(question)), Outcome.FAILED, message.getBytes(UTF_8));
  }

  /** Reads lines of JSON, each with a lookup, a question, and an answer or a failure. */
  public Answers read(Path file) throws IOException {
    for (String line : Files.readAllLines(file)) {
      if (line.isBlank()) {
        continue;
      }
      JsonNode entry = Json.parse(line.getBytes(UTF_8), JsonNode.class);
      if (entry.has(WITHHOLD)) {
        withheld.add(entry.get(WITHHOLD).asText());
        continue;
      }
      if (!entry.path("lookup").isTextual()
          || !entry.has("question")
          || entry.has("answer") == entry.has("failure")) {
        throw new IllegalArgumentException(
            "each line of %s needs a lookup, a question, and an answer or a failure, unlike %s"
                .formatted(file, line));
      }
      boolean failed = entry.has("failure");
      JsonNode answer = entry.path("answer");
      String body =
          failed ? entry.get("failure").asText() : answer.isNull() ? "" : answer.toString();
      put(
          entry.get("lookup").asText(),
          entry.get("question"),
          failed ? Outcome.FAILED : Outcome.ANSWERED,
          body.getBytes(UTF_8));
    }
    return this;
  }

  private void put(String lookup, JsonNode question, Outcome outcome, byte[] body) {
    known.put(List.of(lookup, question), new Answer(outcome, Bytes.of(body), 0, 0));
  }

  public @Nullable Answer to(Question question) {
    return known.get(List.of(question.lookup(), tree(question.json().toArray())));
  }

  @SuppressWarnings("unchecked")
  private static byte[] json(Object value) {
    Class<?> type = value instanceof Enum<?> one ? one.getDeclaringClass() : value.getClass();
    var out = new ByteWriter();
    JsonLines.writer((Class<Object>) type).write(value, out);
    return out.toArray();
  }

  private static JsonNode tree(byte[] json) {
    try {
      return Json.parse(json, JsonNode.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
