package dev.reprise.junit;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.internal.Recompiler;
import dev.reprise.effects.Confined;
import dev.reprise.effects.code.Reloaded;
import dev.reprise.incident.keep.Approval;
import dev.reprise.incident.keep.Transcript;
import dev.reprise.replay.Answers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.EventId;
import dev.reprise.replay.PlanVersions;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.verify.EarlierCopies;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A bundle in a test.
 *
 * {@snippet :
 * Incident.resource("incidents/skewed-eta.bundle")
 *     .replay(ParcelEta.class)
 *     .assertMatchesApproved("incidents/skewed-eta.approved.jsonl");
 * }
 */
public final class Incident {
  static {
    Logging.quiet();
    SoundCompiler.ensure();
  }

  /** Has the values of parameters that are newer than a bundle. */
  private static final String DEFAULTS = "incidents/parameters.properties";

  private static final int MOST_CAUSES = 16;

  private final Path bundle;
  private final Path resources;
  private final Answers answers = new Answers().takingOlderAnswers();
  private final List<String> watched = new ArrayList<>();
  private boolean allowsIo;

  private Incident(Path bundle, Path resources) {
    this.resources = resources;
    this.bundle = bundle;
  }

  /** A bundle under {@code src/test/resources} of the project that the test runs in. */
  public static Incident resource(String name) {
    Path resources = Resources.folderOf(name);
    return new Incident(resources.resolve(name), resources);
  }

  /**
   * A bundle anywhere. Approved files are under the working folder's {@code src/test/resources}.
   */
  public static Incident file(Path bundle) {
    return new Incident(bundle, Path.of(Approval.RESOURCES));
  }

  /** Gives the pipeline a parameter, in place of any that production had. */
  public Incident set(String key, String value) {
    answers.set(Map.of(key, value));
    return this;
  }

  /**
   * Lets the pipeline's code write files, use the network, start programs and load native code. Its
   * side effects then happen at each run, at production's addresses unless {@link #set} gives
   * others.
   */
  public Incident allowingIo() {
    allowsIo = true;
    return this;
  }

  /** Says what a lookup answers to a question that production did not ask. */
  public Incident answering(String lookup, Object question, @Nullable Object answer) {
    answers.add(lookup, question, answer);
    return this;
  }

  /** As {@link #answering}, from a file like that of {@code reprise replay --answers}. */
  public Incident answeringFrom(String resource) {
    try {
      answers.read(resources.resolve(resource));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return this;
  }

  /** Makes a lookup fail for a question that production did not ask. */
  public Incident failing(String lookup, Object question) {
    answers.addFailure(lookup, question, "the test says that " + lookup + " fails");
    return this;
  }

  /**
   * Has the approved file hold the key's state just after an event, as well as the outputs.
   *
   * @param event an id as {@code reprise show} prints it, such as {@code ledger.0.a1.e7.n12}
   */
  public Incident withStateAfter(String event) {
    if (EventId.parse(event) == null) {
      throw new IllegalArgumentException(
          event + " is not an event's id; `reprise show` lists them");
    }
    watched.add(event);
    return this;
  }

  /**
   * Runs the bundle's events through the definition's operator, on this thread. The definition is
   * made as a node makes it, from classes of its own, and gets production's clock, zone, locale and
   * random values. A bundle that is missing or damaged, or that the code can't read, fails the
   * test. So does a side effect, which is stopped before it happens: see {@link #allowingIo}.
   */
  public Replayed replay(Class<? extends PipelineDefinition> definition) {
    return run(Recompiler.fitting(definition, () -> PlanVersions.of(bundle)), null);
  }

  /**
   * As the other form, for a definition that the test has set up. If that holds more than simple
   * values, the JDK gives it this machine's clock, zone, locale and random values, and nothing
   * stops its side effects.
   */
  public Replayed replay(PipelineDefinition definition) {
    return Reloaded.isAsConstructed(definition)
        ? replay(definition.getClass())
        : run(definition.getClass(), definition);
  }

  private Replayed run(
      Class<? extends PipelineDefinition> type, @Nullable PipelineDefinition setUp) {
    try {
      readDefaults();
      return new Replayed(
          isConfined() ? confined(type, setUp) : transcript(type, setUp),
          resources,
          () -> noteOnCopies(type, setUp));
    } catch (CannotVerify e) {
      String why =
          String.valueOf(e.getMessage())
              .replaceFirst(
                  "add --set (?=.*=VALUE$)",
                  "for all kept tests at once, add a line to "
                      + Approval.RESOURCES
                      + "/"
                      + DEFAULTS
                      + ": ");
      throw new AssertionError("cannot verify " + bundle + ": " + why, e);
    }
  }

  private boolean isConfined() throws CannotVerify {
    try (Bundle opened = Bundle.open(bundle)) {
      return opened.isStrict() && !allowsIo;
    } catch (IOException e) {
      throw new CannotVerify(e);
    }
  }

  /** The code may catch a refusal, and nothing that follows would be right. */
  private Transcript confined(
      Class<? extends PipelineDefinition> type, @Nullable PipelineDefinition setUp)
      throws CannotVerify {
    var refused = new AtomicReference<@Nullable String>();
    try {
      Transcript transcript =
          transcript(
              Confined.toReading(
                  call -> refused.compareAndSet(null, call), () -> afresh(type, setUp)));
      if (refused.get() == null) {
        return transcript;
      }
    } catch (CannotVerify | RuntimeException | Error e) {
      if (refused.get() == null) {
        throw e;
      }
    }
    throw new CannotVerify(
        "the pipeline's code calls %s, which may change something outside this process, and was stopped before that. If that side effect may happen at each run, add .allowingIo() to the test, and give it a harmless address with .set(key, value)"
            .formatted(refused.get()));
  }

  private String noteOnCopies(
      Class<? extends PipelineDefinition> type, @Nullable PipelineDefinition setUp) {
    try {
      return !isConfined() && EarlierCopies.wereMade(bundle, answers.givenTo(afresh(type, setUp)))
          ? "\nThis incident was recorded with 0.4.0's copies of records, which were not always"
              + " exact and can't be repeated. If the same code passes with release 0.4.0, that is"
              + " the cause: check the new output, and approve it."
          : "";
    } catch (CannotVerify | IOException | RuntimeException _) {
      return ""; // A note must not hide the failure that it explains.
    }
  }

  private static Supplier<PipelineDefinition> afresh(
      Class<? extends PipelineDefinition> type, @Nullable PipelineDefinition setUp) {
    return setUp == null ? Reloaded.afresh(type) : Reloaded.afresh(setUp);
  }

  /** Code whose native library an earlier test has loaded can run only on that test's classes. */
  private Transcript transcript(
      Class<? extends PipelineDefinition> type, @Nullable PipelineDefinition setUp)
      throws CannotVerify {
    Supplier<PipelineDefinition> earlier = Reloaded.withNativeCode(type, setUp);
    Supplier<PipelineDefinition> fresh = afresh(type, setUp);
    if (earlier == null) {
      return transcript(fresh);
    }
    try {
      Transcript transcript = transcript(fresh);
      if (!isUnlinked(transcript.thrown())) {
        return transcript;
      }
    } catch (CannotVerify e) {
      if (!isUnlinked(e)) {
        throw e;
      }
    }
    return transcript(earlier);
  }

  private Transcript transcript(Supplier<PipelineDefinition> code) throws CannotVerify {
    return Transcript.of(bundle, answers.givenTo(code), watched);
  }

  private static boolean isUnlinked(@Nullable Throwable thrown) {
    return Stream.iterate(thrown, Objects::nonNull, Throwable::getCause)
        .limit(MOST_CAUSES)
        .anyMatch(it -> it.toString().contains(UnsatisfiedLinkError.class.getName()));
  }

  private void readDefaults() {
    Path file = resources.resolve(DEFAULTS);
    if (Files.exists(file)) {
      var defaults = new Properties();
      try (var lines = Files.newBufferedReader(file)) {
        defaults.load(lines);
      } catch (IOException e) {
        throw new UncheckedIOException("can't read " + file + " as UTF-8 text", e);
      }
      defaults.forEach((key, value) ->
          answers.setDefault(key.toString().replace("\uFEFF", ""), value.toString()));
    }
  }
}
