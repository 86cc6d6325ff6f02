package dev.reprise.cli.operate;

import static java.util.Objects.requireNonNullElse;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.cli.sql.PipelineFile;
import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.Harmless;
import dev.reprise.cli.terminal.ProgressNotes;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.client.ClusterClient;
import dev.reprise.client.CodeFiles;
import dev.reprise.client.Declaration;
import dev.reprise.client.DeclarationDiff;
import dev.reprise.client.DeclarationDiff.Remedy;
import dev.reprise.client.Job;
import dev.reprise.client.ScriptUrls;
import dev.reprise.client.TableShapes;
import dev.reprise.client.Upgrade;
import dev.reprise.client.Urls;
import dev.reprise.history.EpochRange;
import dev.reprise.history.Trial;
import dev.reprise.replay.Answers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.store.NotPermitted;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.CodeFile;
import dev.reprise.store.manifest.GivenUrls;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Retention;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Brings pipelines into line with their declarations. Several threads may use it. */
final class Applier {
  enum Action {
    UNCHANGED,
    SUBMIT,
    CHANGE,
    REFUSED,
    UNVERIFIED,
    FAILED
  }

  /** What was done to one pipeline, or would be. */
  record Applied(
      String name,
      Action action,
      boolean done,
      List<DeclarationDiff.Difference> differences,
      @Nullable String problem,
      @Nullable Trial trial) {
    Applied(
        String name,
        Action action,
        boolean done,
        List<DeclarationDiff.Difference> differences,
        @Nullable String problem) {
      this(name, action, done, differences, problem, null);
    }

    @Override
    public String toString() {
      String verdict =
          switch (action) {
            case UNCHANGED -> "unchanged";
            case SUBMIT -> done ? "submitted" : "would be submitted";
            case CHANGE -> done ? "changed" : "would be changed";
            case UNVERIFIED ->
                "would be changed, and could not be tried"
                    + (problem == null ? "" : ": " + problem);
            case REFUSED -> "refused: " + problem;
            case FAILED -> "failed: " + problem;
          };
      return Stream.concat(
                  Stream.of(name + ": " + verdict), differences.stream().map(Object::toString))
              .map(Harmless::entry)
              .collect(Collectors.joining("\n  "))
          + (problem != null && (action == Action.UNCHANGED || action == Action.CHANGE)
              ? "\n  " + Harmless.entry(problem)
              : "")
          + (trial == null ? "" : "\n" + trial.toString().indent(2).stripTrailing());
    }
  }

  private record Source(Path file, int planVersion) {}

  private final Store store;
  private final ClusterClient client;

  /** Many pipelines may share a jar or a script. */
  private final Map<Path, CodeFile> digests = new ConcurrentHashMap<>();

  private final Map<Source, PipelineFile> compiled = new HashMap<>();

  /** By pipeline, the operators whose state is to be kept whatever it now means. */
  private final Map<String, List<String>> kept;

  Applier(Store store, ClusterClient client, Map<String, List<String>> kept) {
    this.kept = kept;
    this.store = store;
    this.client = client;
  }

  /** Only reads. */
  Applied compare(Declaration wanted) {
    return reconcile(wanted, false);
  }

  /** Adds what the change that {@link #compare} found would have done to the output. */
  Applied tried(Declaration wanted, Applied compared) throws IOException {
    List<Remedy> remedies =
        compared.differences.stream().map(DeclarationDiff.Difference::remedy).toList();
    if (compared.action != Action.CHANGE
        || !(remedies.contains(Remedy.NEW_CODE) || remedies.contains(Remedy.NEW_PARAMETERS))) {
      return compared;
    }
    String name = wanted.name();
    try {
      Submission running = new Manifest(store, name).read().version().submission();
      PipelineFile code = compileAfter(running, wanted);
      var shapes = TableShapes.of(code.script(), running);
      var subject =
          new Trial.Subject(
              code.jar(),
              new Answers().set(wanted.parameters()).unset(wanted.unsetIn(running)),
              null,
              code.script() == null
                  ? GivenUrls.NONE
                  : Urls.given(
                      PipelineFile.overridden(code.inputs(), shapes.inputs(wanted.inputs())),
                      PipelineFile.overridden(code.outputs(), shapes.outputs(wanted.outputs()))));
      Trial trial =
          Trial.run(
              store,
              name,
              subject,
              new EpochRange(null, null, null, null, null),
              null,
              new ProgressNotes());
      return new Applied(
          name,
          trial.verdict().exitCode() == Exit.CANNOT_VERIFY ? Action.UNVERIFIED : Action.CHANGE,
          false,
          compared.differences,
          null,
          trial);
    } catch (CannotVerify | IllegalArgumentException e) {
      Action action = NotPermitted.caused(e) ? Action.REFUSED : Action.UNVERIFIED;
      return new Applied(name, action, false, compared.differences, e.getMessage());
    }
  }

  /**
   * Says if a change that was only compared or tried would be refused, as far as the caller may
   * find out.
   */
  Applied checked(Declaration wanted, Applied found) {
    try {
      if (found.action == Action.SUBMIT) {
        var _ = compileAsNew(wanted);
      } else if (found.action == Action.CHANGE || found.action == Action.UNVERIFIED) {
        Upgrade change =
            upgradeFor(
                wanted,
                client.running(wanted.name()),
                found.differences.stream().map(DeclarationDiff.Difference::remedy).toList());
        if (change != null) {
          client.checkUpgrade(wanted.name(), change);
        }
      }
    } catch (IllegalArgumentException | IOException | UncheckedIOException e) {
      if (!NotPermitted.caused(e)) {
        return new Applied(
            found.name,
            e instanceof IllegalArgumentException ? Action.REFUSED : Action.FAILED,
            false,
            found.differences,
            e.getMessage(),
            found.trial);
      }
    }
    return found;
  }

  /** One at a time, so that restarts don't all come at once. */
  synchronized Applied apply(Declaration wanted) {
    return reconcile(wanted, true);
  }

  private Applied reconcile(Declaration wanted, boolean acts) {
    String name = wanted.name();
    List<DeclarationDiff.Difference> differences = List.of();
    try {
      CodeFile file = digests.computeIfAbsent(wanted.code(), Applier::digest);
      History history = new Manifest(store, name).read();
      if (history.state() == History.State.ABSENT) {
        if (Boolean.TRUE.equals(wanted.stopped())) {
          return new Applied(name, Action.UNCHANGED, acts, differences, null);
        }
        if (acts) {
          submit(wanted);
        }
        return new Applied(name, Action.SUBMIT, acts, differences, null);
      }
      differences = DeclarationDiff.between(history, wanted, file);
      if (history.state() == History.State.CANCELLED
          || (history.ended() && !differences.isEmpty())) {
        throw new IllegalArgumentException(
            "it has ended. Remove its file, or to start it afresh, first run `reprise purge %s --all`"
                .formatted(name));
      }
      DeclarationDiff.refuseRelapse(history.version().submission(), wanted, file);
      if (acts) {
        change(
            wanted, history, differences.stream().map(DeclarationDiff.Difference::remedy).toList());
      }
      return new Applied(
          name,
          differences.isEmpty() ? Action.UNCHANGED : Action.CHANGE,
          acts,
          differences,
          history.ended() || differences.stream().anyMatch(it -> it.remedy() == Remedy.NEW_CODE)
              ? null
              : CodeFiles.adviceOn(history.version().submission()));
    } catch (IllegalArgumentException e) {
      return new Applied(name, Action.REFUSED, false, differences, e.getMessage());
    } catch (IOException | UncheckedIOException e) {
      Action action = NotPermitted.caused(e) ? Action.REFUSED : Action.FAILED;
      return new Applied(name, action, false, differences, e.getMessage());
    }
  }

  private static CodeFile digest(Path code) {
    try {
      return PipelineFile.digestOf(code);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private PipelineFile compileAsNew(Declaration wanted) throws IOException {
    return compile(wanted.code(), PlanRule.newestAt(client.overview().level()));
  }

  private PipelineFile compileAfter(Submission running, Declaration wanted) throws IOException {
    return compile(wanted.code(), CodeFiles.planVersionAfter(running)).after(running, false);
  }

  private PipelineFile compile(Path file, int planVersion) throws IOException {
    var source = new Source(file, PipelineFile.isScript(file) ? planVersion : PlanRule.CURRENT);
    PipelineFile code = compiled.get(source);
    if (code == null) {
      code = PipelineFile.of(file, planVersion);
      compiled.put(source, code);
      CheckCommand.warn(code.jar());
    }
    return code;
  }

  private void submit(Declaration wanted) throws IOException {
    PipelineFile code = compileAsNew(wanted);
    client.submit(
        new Job(
            wanted.name(),
            code.jar(),
            wanted.parameters(),
            code.inputsWith(wanted.inputs()),
            code.outputsWith(wanted.outputs()),
            wanted.parallelism() != 0 ? wanted.parallelism() : code.parallelism(),
            requireNonNullElse(wanted.epoch(), requireNonNullElse(code.epoch(), Job.EPOCH_BY_WORK)),
            wanted.capture(),
            wanted.retentionAfter(Retention.DEFAULT),
            requireNonNullElse(wanted.freshness(), Job.DEFAULT_FRESHNESS),
            code.script()));
    if (wanted.scaling() != null) {
      client.autoScale(wanted.name(), wanted.scaling());
    }
  }

  private void change(Declaration wanted, History history, List<Remedy> remedies)
      throws IOException {
    String name = wanted.name();
    boolean stops = remedies.contains(Remedy.SWITCH) && !history.stopped();
    Upgrade change = upgradeFor(wanted, history.version().submission(), remedies);
    if (change != null) {
      client.upgradeFrom(history.version(), change, stops);
      client.leftBehindSince(history.version().submission()).forEach(Terminal::note);
    }
    if (remedies.contains(Remedy.RESCALE) && wanted.scaling() != null) {
      client.autoScale(name, wanted.scaling());
    } else if (remedies.contains(Remedy.RESCALE)) {
      client.rescale(name, wanted.parallelism());
    }
    if (stops) {
      client.stop(name);
    } else if (remedies.contains(Remedy.SWITCH)) {
      client.resume(name);
    }
  }

  private @Nullable Upgrade upgradeFor(
      Declaration wanted, Submission running, List<Remedy> remedies) throws IOException {
    if (remedies.contains(Remedy.NEW_CODE)) {
      return upgrade(wanted, running, compileAfter(running, wanted));
    }
    return remedies.contains(Remedy.NEW_PARAMETERS) || remedies.contains(Remedy.UPGRADE)
        ? upgrade(wanted, running, null)
        : null;
  }

  private Upgrade upgrade(Declaration wanted, Submission running, @Nullable PipelineFile code)
      throws IOException {
    if (code != null) {
      ScriptUrls.refuseGuesses(
          running, code.script(), false, new GivenUrls(wanted.inputs(), wanted.outputs()));
      UpgradeCommand.refuseUnaskedMoves(
          client, wanted.name(), code, wanted.outputs().keySet(), "outputs: {%s: URL}");
    }
    return new Upgrade(
        code == null ? null : code.jar(),
        wanted.parameters(),
        PipelineFile.overridden(code == null ? Map.of() : code.inputs(), wanted.inputs()),
        PipelineFile.overridden(code == null ? Map.of() : code.outputs(), wanted.outputs()),
        wanted.scaling() == null ? wanted.parallelism() : 0,
        wanted.epoch(),
        was -> wanted.capture() == null ? was : wanted.capture(),
        wanted.dropped(),
        0,
        false,
        List.of(),
        kept.getOrDefault(wanted.name(), List.of()),
        wanted.freshness(),
        wanted.unsetIn(running),
        wanted.retentionAfter(running.retention()),
        code == null ? null : code.script());
  }
}
