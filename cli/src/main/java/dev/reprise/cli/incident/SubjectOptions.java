package dev.reprise.cli.incident;

import dev.reprise.cli.sql.PipelineFile;
import dev.reprise.cli.terminal.AnswersOption;
import dev.reprise.cli.terminal.Pairs;
import dev.reprise.client.CapturedMeanings;
import dev.reprise.client.CodeFiles;
import dev.reprise.client.TableShapes;
import dev.reprise.client.Urls;
import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.history.EpochRange;
import dev.reprise.history.Trial;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.CodeFile;
import dev.reprise.store.manifest.GivenUrls;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What {@code try} and {@code repair} run, and from when. */
final class SubjectOptions {
  @Option(
      names = "--code",
      paramLabel = "JAR",
      description = "The new code, or a script. Default: the jar that each epoch ran.")
  @Nullable Path code;

  @Mixin AnswersOption answers;

  @Option(
      names = "--in",
      paramLabel = "NAME=URL",
      description = "An input's URL, in place of the script's, as for `upgrade`.")
  List<String> inputs = new ArrayList<>();

  @Option(names = "--out", paramLabel = "NAME=URL", description = "The same for an output.")
  List<String> outputs = new ArrayList<>();

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description =
          "Start with the epoch of this time, and take the state before it as right: 03:00, '2h"
              + " ago' or 2027-01-04T03:00:00Z.")
  @Nullable Instant from;

  @Option(names = "--from-epoch", paramLabel = "N", description = "The same, by its number.")
  @Nullable Long fromEpoch;

  @Option(
      names = "--keep-state",
      paramLabel = "OP",
      description = "As for `upgrade`, whose checks of the state are made before anything else.")
  List<String> kept = new ArrayList<>();

  private @Nullable PipelineFile compiled;

  /** The code is read only once, since a build may replace it while the command runs. */
  private @Nullable PipelineFile compiled(History history) throws IOException {
    if (compiled == null && code != null) {
      compiled =
          PipelineFile.of(
              PipelineFile.isScript(code) ? code : copyOf(code),
              CodeFiles.planVersionAfter(history.version().submission()));
    }
    return compiled;
  }

  private static Path copyOf(Path jar) throws IOException {
    PipelineCode.load(jar).close(); // So that a refusal names the user's file.
    Path folder = Files.createTempDirectory("reprise-code-");
    Path copy = folder.resolve(jar.getFileName());
    folder.toFile().deleteOnExit();
    copy.toFile().deleteOnExit();
    return Files.copy(jar, copy);
  }

  @Nullable Path jar(History history) throws IOException {
    PipelineFile file = compiled(history);
    return file == null ? null : file.jar();
  }

  Trial.Subject subject(History history) throws IOException {
    return new Trial.Subject(jar(history), answers.read(), null, urls(history));
  }

  /** The same, with the name and digest of the jar or script that was given. */
  Trial.Subject subjectWithFile(History history) throws IOException {
    PipelineFile file = compiled(history);
    if (file == null) {
      return subject(history);
    }
    CodeFile script = file.script();
    return new Trial.Subject(
        file.jar(),
        answers.read(),
        script != null ? script : CodeFiles.ofJar(file.jar()),
        urls(history));
  }

  GivenUrls urls(History history) throws IOException {
    GivenUrls own = scriptsUrls(history);
    Submission running = history.version().submission();
    PipelineFile file = compiled(history);
    var shapes = TableShapes.of(file == null ? running.file() : file.script(), running);
    return Urls.given(
        PipelineFile.overridden(own.inputs(), shapes.inputs(Pairs.of("--in", inputs))),
        PipelineFile.overridden(own.outputs(), shapes.outputs(Pairs.of("--out", outputs))));
  }

  /** The very script that the pipeline runs keeps the other places that it was started with. */
  private GivenUrls scriptsUrls(History history) throws IOException {
    PipelineFile file = compiled(history);
    CodeFile script = file == null ? null : file.script();
    if (file == null || script == null) {
      return GivenUrls.NONE;
    }
    Submission running = history.version().submission();
    PipelineFile next = file.after(running, false);
    GivenUrls own = Urls.given(next.inputs(), next.outputs());
    CodeFile ran = running.file();
    return ran != null && ran.digest().equals(script.digest())
        ? Urls.withoutMoves(own, running)
        : own;
  }

  /** As {@link CapturedMeanings#againstTrial}. */
  @Nullable String misreading(Store store, History history, EpochRange.Chosen range)
      throws IOException {
    long epoch = range.first();
    String why =
        CapturedMeanings.againstTrial(
            store,
            history,
            epoch,
            range.last(),
            jar(history),
            answers.read().parameters(),
            kept,
            true);
    return why == null
        ? null
        : "this code would misread the state that epoch %s starts from. Start before there was any, or add --keep-state as for an upgrade, which says: %s"
            .formatted(epoch, why);
  }

  void refuseUnaskedMoves(History history) throws IOException {
    Submission running = history.version().submission();
    GivenUrls own = scriptsUrls(history);
    Set<String> moved = new TreeSet<>(own.outputs().keySet());
    moved.removeAll(Urls.withoutMoves(own, running).outputs().keySet());
    moved.removeAll(Pairs.of("--out", outputs).keySet());
    if (!moved.isEmpty()) {
      String output = moved.iterator().next();
      throw new IllegalArgumentException(
          "%s is written to %s, but the script says %s. Choose with --out %1$s=URL"
              .formatted(output, running.outputs().get(output), own.outputs().get(output)));
    }
  }
}
