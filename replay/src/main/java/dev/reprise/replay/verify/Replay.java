package dev.reprise.replay.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.engine.task.EventFailed;
import dev.reprise.replay.Answers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.ChainParts;
import dev.reprise.replay.ChangedLookups;
import dev.reprise.replay.Code;
import dev.reprise.replay.Comparability;
import dev.reprise.replay.Premise;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.UnrecordedNeeds;
import dev.reprise.replay.UpstreamCode;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.describe.Describer;
import dev.reprise.replay.describe.Divergence;
import dev.reprise.store.manifest.Plan;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Replays a bundle, which needs no store and no cluster. */
public final class Replay {
  private static final int MOST_CAUSES = 4;
  private static final int MOST_FRAMES = 12;
  private static final String WIDENED =
      "With this code, events that the given chain lacks affect it, so a wide chain from the store"
          + " was replayed in its place. Given the store, keep does the same.";

  private static final String NEVER_IDENTICAL =
      "every event matched, but a chain has only what production's code needed, so it can't show"
          + " that other code changes nothing. Judge that with try";

  private Replay() {}

  /**
   * Gives a verdict, whatever is wrong with the bundle or the code.
   *
   * @param jar null for production's code, which is in the bundle
   * @param print takes what the code writes to its sinks, also after a divergence. An operator
   *     without a sink prints the records that it sends on, as JSON
   */
  public static Verdict run(Path file, @Nullable Path jar, @Nullable OutputStream print) {
    return run(file, jar, new Answers(), print);
  }

  /** As the shorter form, with answers to lookups that production did not make. */
  public static Verdict run(
      Path file, @Nullable Path jar, Answers answers, @Nullable OutputStream print) {
    try (var scratch = new Scratch()) {
      return judge(file, jar, answers, print, WideChains.NONE, scratch).verdict;
    } catch (IOException e) {
      return Verdict.cannotVerify(file.toString(), new CannotVerify(e));
    }
  }

  /**
   * A verdict, and the bundle that it is of: the given one, or one that was {@link #complete}d.
   *
   * @param changesNothingOfItsOwn whether other code matched on all of a chain's events
   */
  public record Judged(Verdict verdict, Path bundle, boolean changesNothingOfItsOwn) {
    Judged(Verdict verdict, Path bundle) {
      this(verdict, bundle, false);
    }
  }

  /**
   * The chain on which to judge some code.
   *
   * @param wide whether it is a wide one from the store, in place of the given one
   * @param lacks what it still lacks upstream, and why, in sentences
   */
  public record Completed(Path bundle, boolean wide, @Nullable String lacks) {}

  /**
   * Runs other code on the events upstream that a narrow chain lacks, if the store has them and
   * they are few. The result lasts as long as {@code scratch}.
   */
  public static Completed complete(
      Path file, @Nullable Path jar, Answers answers, WideChains store, Scratch scratch)
      throws IOException, CannotVerify {
    try (Bundle bundle = Bundle.open(file)) {
      if (bundle.contents().chain() == null || bundle.jars().isEmpty()) {
        return new Completed(file, false, null);
      }
      try (Code loaded = Code.of(jar, bundle, scratch);
          Code production = Code.of(bundle, scratch);
          var omitted = new OmittedEvents(bundle, scratch)) {
        if (omitted.isEmpty()) {
          return new Completed(file, false, null);
        }
        Supplier<PipelineDefinition> code = answers.givenTo(loaded);
        Verdict own = chain(bundle, code, production, scratch);
        if (!ranToTheEnd(own)) {
          return new Completed(file, false, null);
        }
        String changed = omitted.behindThem(own);
        var upstream = changed == null ? null : new UpstreamCode(bundle, jar, answers, scratch);
        if (upstream != null && upstream.isAlwaysAsBefore(bundle.contents().operator())) {
          return new Completed(omitted.lackingNothing(), false, null);
        }
        String lacks;
        try {
          Completed completed = omitted.run(store, code, production);
          if (completed.wide) {
            try (Bundle wide = Bundle.open(completed.bundle)) {
              UnrecordedNeeds.allowFor(wide, jar, answers, scratch);
              Comparability.check(wide, jar, answers, scratch);
            }
          }
          return completed;
        } catch (CannotVerify e) {
          lacks = omitted.unchecked(e.getMessage());
        } catch (IOException | RuntimeException e) {
          lacks = omitted.unchecked(new CannotVerify(e).getMessage());
        }
        return new Completed(file, false, lacks);
      }
    }
  }

  /**
   * As {@code run}, but other code is also run on what a narrow chain lacks upstream. The judged
   * bundle lasts as long as {@code scratch}.
   */
  public static Judged judge(
      Path file,
      @Nullable Path jar,
      Answers answers,
      @Nullable OutputStream print,
      WideChains store,
      Scratch scratch) {
    Judged judged = compare(file, jar, answers, print, store, scratch);
    Divergence first = judged.verdict.divergence();
    if (first == null
        || first.kind() != Divergence.Kind.UNRECORDED
        || answers.withheld().isEmpty()) {
      return judged;
    }
    var why =
        new CannotVerify(
            "for the lookup %s, %s.\n%s"
                .formatted(String.join(" and ", answers.withheld()), ChangedLookups.REASON, first));
    return new Judged(Verdict.cannotVerify(judged.verdict.scope(), why), judged.bundle);
  }

  private static Judged compare(
      Path file,
      @Nullable Path jar,
      Answers answers,
      @Nullable OutputStream print,
      WideChains store,
      Scratch scratch) {
    String scope = file.toString();
    try (Bundle bundle = Bundle.open(file)) {
      scope = bundle.contents().scope();
      boolean same =
          answers.parameters().isEmpty()
              && (jar == null || bundle.jars().isEmpty() || isProductions(jar, bundle, scratch));
      UnrecordedNeeds.allowFor(bundle, jar, answers, scratch);
      // A kept test's bundle has no jar, and claims only what its own events give.
      if (same || bundle.jars().isEmpty()) {
        return new Judged(verify(bundle, jar, answers, print, false, scratch), file);
      }
      Comparability.check(bundle, jar, answers, scratch);
      return ofOtherCode(
          bundle, complete(file, jar, answers, store, scratch), jar, answers, print, scratch);
    } catch (CannotVerify e) {
      return new Judged(Verdict.cannotVerify(scope, e), file);
    } catch (IOException | RuntimeException e) {
      return new Judged(Verdict.cannotVerify(scope, new CannotVerify(e)), file);
    }
  }

  private static boolean isProductions(Path jar, Bundle bundle, Scratch scratch)
      throws IOException, CannotVerify {
    Code.of(jar, bundle, scratch).close(); // Says what is wrong with the jar.
    return Code.isProductions(jar, bundle, scratch);
  }

  private static Judged ofOtherCode(
      Bundle given,
      Completed completed,
      @Nullable Path jar,
      Answers answers,
      @Nullable OutputStream print,
      Scratch scratch)
      throws IOException, CannotVerify {
    try (Bundle bundle = Bundle.open(completed.bundle);
        ChainParts parts = ChainParts.of(bundle, scratch)) {
      Verdict verdict = verify(bundle, jar, answers, print, true, scratch);
      boolean matched =
          verdict.verdict() == Verdict.Outcome.IDENTICAL && bundle.contents().chain() != null;
      if (matched) {
        verdict = Verdict.cannotVerify(verdict.scope(), new CannotVerify(NEVER_IDENTICAL));
      } else if (verdict.verdict() != Verdict.Outcome.CANNOT_VERIFY) {
        verdict = verdict.noting("This is " + Premise.of(parts.all(), parts) + ".");
        verdict = verdict.noting(completed.wide ? WIDENED : null);
        if (verdict.verdict() == Verdict.Outcome.DIVERGED && given.contents().chain() != null) {
          verdict = verdict.noting(Premise.toGoBack(parts.all(), given.contents()));
        }
      }
      return new Judged(verdict.noting(completed.lacks), completed.bundle, matched);
    }
  }

  /** {@code other} says whether to print only the lines that a real run is known to give. */
  private static Verdict verify(
      Bundle bundle,
      @Nullable Path jar,
      Answers answers,
      @Nullable OutputStream print,
      boolean other,
      Scratch scratch)
      throws IOException, CannotVerify {
    boolean unchanged = jar == null && answers.parameters().isEmpty();
    try (Code loaded = Code.of(jar, bundle, scratch);
        Code production =
            unchanged && checksAllStates(bundle.contents()) ? null : Code.ifAny(bundle, scratch)) {
      Supplier<PipelineDefinition> code = answers.givenTo(loaded);
      if (bundle.contents().chain() == null) {
        Verdict found =
            StateDiff.explain(
                run(bundle, code, production, scratch, print), bundle, code, bundle, scratch);
        return unchanged ? EarlierCopies.allowFor(found, bundle, code, scratch) : found;
      } else if (unchanged) {
        Verdict found = run(bundle, code, production, scratch, print);
        found = EarlierCopies.allowFor(found, bundle, code, scratch);
        return found.verdict() == Verdict.Outcome.DIVERGED
            ? unlessInDoubt(found, bundle, code, production, scratch)
            : found;
      }
      Verdict verdict =
          unlessInDoubt(
              chain(bundle, code, production, scratch), bundle, code, production, scratch);
      Set<String> withheld = printChain(bundle, code, other ? production : null, scratch, print);
      return withheld.isEmpty()
          ? verdict
          : verdict.noting(
              "The lines of %s were not printed, since events that the chain lacks may change them."
                  .formatted(String.join(" and ", withheld)));
    }
  }

  private static boolean ranToTheEnd(Verdict verdict) {
    Divergence first = verdict.divergence();
    return verdict.verdict() != Verdict.Outcome.CANNOT_VERIFY
        && (first == null
            || (first.kind() != Divergence.Kind.EXCEPTION
                && first.kind() != Divergence.Kind.UNRECORDED));
  }

  /** The verdict, unless the chain can't show what comes of a change in its later parts. */
  private static Verdict unlessInDoubt(
      Verdict verdict,
      Bundle chain,
      Supplier<PipelineDefinition> code,
      @Nullable Supplier<PipelineDefinition> production,
      Scratch scratch)
      throws IOException {
    if (verdict.verdict() == Verdict.Outcome.CANNOT_VERIFY) {
      return verdict;
    }
    try (ChainParts parts = ChainParts.of(chain, scratch);
        var rerun = new Rerun(parts, code, scratch, Rerun.NO_STATES).against(production)) {
      while (rerun.doubt() == null && rerun.next() != null) {}
      String doubt = rerun.doubt();
      return doubt == null
          ? verdict
          : Verdict.cannotVerify(verdict.scope(), new CannotVerify(doubt));
    } catch (CannotVerify | RuntimeException e) {
      return verdict; // A divergence stands, and a list of the changes says what stopped it.
    }
  }

  /** Only a whole task has the digest of all its states. A crash has no state to compare. */
  private static boolean checksAllStates(Contents contents) {
    return contents.wholeTask() || contents.crash() != null;
  }

  /** Replays with code that is production's, or a bundle that has whole hashes. */
  public static Verdict run(
      Bundle bundle, Supplier<PipelineDefinition> code, Scratch scratch, @Nullable OutputStream out)
      throws IOException, CannotVerify {
    return run(bundle, code, null, scratch, out);
  }

  /** {@code production} is as {@link Verifier#run} takes it. */
  public static Verdict run(
      Bundle bundle,
      Supplier<PipelineDefinition> code,
      @Nullable Supplier<PipelineDefinition> production,
      Scratch scratch,
      @Nullable OutputStream out)
      throws IOException, CannotVerify {
    if (bundle.contents().chain() != null) {
      printChain(bundle, code, null, scratch, out);
      return chain(bundle, code, production, scratch);
    }
    try (var verifier = new Verifier(bundle, code, scratch)) {
      if (out == null) {
        return withStack(verifier.run(bundle, production), verifier.failure());
      }
      try {
        Verdict verdict =
            verifier
                .listen((player, step) ->
                    print(player.replay, step.split(player.replay.routes()), true, out))
                .run(bundle, production);
        return withStack(verdict, verifier.failure());
      } finally {
        out.flush();
      }
    }
  }

  /** Adds where the pipeline's code threw, if it did. */
  private static Verdict withStack(Verdict verdict, @Nullable EventFailed failure) {
    List<String> lines = new ArrayList<>();
    Throwable thrown = failure == null ? null : failure.thrown();
    for (int depth = 0;
        thrown != null && depth < MOST_CAUSES;
        depth++, thrown = thrown.getCause()) {
      lines.addAll(depth == 0 ? List.of() : List.of("caused by " + thrown));
      Arrays.stream(thrown.getStackTrace())
          .takeWhile(it -> !it.getClassName().startsWith("dev.reprise.replay.verify.Player"))
          .filter(it ->
              !it.getClassName().matches("dev\\.reprise\\.(data|state|capture|engine|flink)\\..*"))
          .limit(MOST_FRAMES)
          .forEach(it ->
              lines.add(
                  "  at %s.%s(%s:%s)"
                      .formatted(
                          it.getClassName(),
                          it.getMethodName(),
                          it.getFileName(),
                          it.getLineNumber())));
    }
    if (lines.isEmpty()) {
      return verdict;
    }
    if (verdict.detail() != null) {
      lines.add(verdict.divergence() == null ? 0 : lines.size(), verdict.detail());
    }
    return new Verdict(
        verdict.verdict(),
        verdict.scope(),
        verdict.events(),
        verdict.outputs(),
        String.join("\n  ", lines),
        verdict.divergence());
  }

  /** Until a part diverges, each gets production's input, so they are verified one by one. */
  private static Verdict chain(
      Bundle bundle,
      Supplier<PipelineDefinition> code,
      @Nullable Supplier<PipelineDefinition> production,
      Scratch scratch)
      throws IOException, CannotVerify {
    try (ChainParts parts = ChainParts.of(bundle, scratch)) {
      String scope = bundle.contents().scope();
      long events = 0;
      long outputs = 0;
      boolean byFingerprint = false;
      Verdict unverified = null;
      for (Bundle part : parts.all()) {
        Verdict own =
            StateDiff.explain(
                run(part, code, production, scratch, null), part, code, bundle, scratch);
        events += own.events();
        outputs += own.outputs();
        byFingerprint |= !Verifier.compared(part.contents(), false).equals(own.detail());
        var sum =
            new Verdict(own.verdict(), scope, events, outputs, own.detail(), own.divergence());
        if (own.verdict() == Verdict.Outcome.DIVERGED) {
          return sum;
        }
        unverified = own.verdict() == Verdict.Outcome.CANNOT_VERIFY ? sum : unverified;
      }
      return unverified != null
          ? unverified
          : new Verdict(
              Verdict.Outcome.IDENTICAL,
              scope,
              events,
              outputs,
              Verifier.compared(bundle.contents(), byFingerprint),
              null);
    }
  }

  /**
   * Returns the operators whose lines it left out.
   *
   * @param production given if the lines are to be left out that a real run may not give
   */
  private static Set<String> printChain(
      Bundle bundle,
      Supplier<PipelineDefinition> code,
      @Nullable Supplier<PipelineDefinition> production,
      Scratch scratch,
      @Nullable OutputStream out)
      throws IOException, CannotVerify {
    Set<String> withheld = new TreeSet<>();
    if (out == null) {
      return withheld;
    }
    try (ChainParts parts = ChainParts.of(bundle, scratch);
        var rerun = new Rerun(parts, code, scratch, Rerun.NO_STATES).against(production)) {
      for (Rerun.Round round; (round = rerun.next()) != null; ) {
        for (HandledEvent event : round.played()) {
          String operator = event.log().operator();
          boolean last = operator.equals(bundle.contents().operator());
          var lines = new ByteArrayOutputStream();
          print(event.writes(), List.of(event.event()), last, lines);
          if (production == null
              || lines.size() == 0
              || !(rerun.unverified().contains(operator)
                  || parts.lacksEventsBefore(event.reads().plan(), operator))) {
            lines.writeTo(out);
          } else {
            withheld.add(operator);
          }
        }
      }
    }
    out.flush();
    return withheld;
  }

  /** Prints sinks' lines, and if the operator is the {@code last} and has none, its records. */
  private static void print(Describer task, List<Event> events, boolean last, OutputStream out)
      throws IOException {
    List<Plan.Route> routes = task.routes();
    boolean hasSink = task.operator().ports().stream().anyMatch(Plan.Port::sink);
    for (Event event : events) {
      for (LogEntry.Output output : event.outputs()) {
        Bytes bytes = output.records();
        if (routes.get(output.route()).consumer() == null) {
          out.write(bytes.array(), bytes.from(), bytes.length());
        } else if (last && !hasSink) {
          out.write((task.output(output) + "\n").getBytes(UTF_8));
        }
      }
    }
  }
}
