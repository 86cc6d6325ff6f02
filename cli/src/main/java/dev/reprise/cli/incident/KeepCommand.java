package dev.reprise.cli.incident;

import dev.reprise.cli.sql.PipelineFile;
import dev.reprise.cli.terminal.AnswersOption;
import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.IoOption;
import dev.reprise.cli.terminal.Pairs;
import dev.reprise.cli.terminal.ProgressNotes;
import dev.reprise.cli.terminal.StoreOption;
import dev.reprise.cli.terminal.StoredChains;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.client.Urls;
import dev.reprise.incident.keep.Keeper;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.verify.WideChains;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "keep",
    description = {
      "Turn a bundle into a JUnit test.",
      "Cuts it to the fewest events that tell the bug from the fix, confirms that the test passes"
          + " on your jar and fails on production's and on code that emits nothing, and adds the"
          + " test, the events and the approved output to a Maven project. It says what production"
          + " data those hold.",
      "Given the store, it takes events that a chain lacks from there, if the fix makes them"
          + " matter."
    },
    footer = {
      "",
      "Examples:",
      "  reprise keep incident.bundle --code target/fixed.jar --project . --name skewed-eta",
      "  reprise keep incident.bundle --code target/fixed.jar --project . --pseudonyms parcel,dest"
    })
public final class KeepCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "A bundle from fetch.")
  Path bundle;

  @Option(
      names = "--code",
      paramLabel = "FIXED.jar",
      description =
          "The fixed code, or a script that is in the project. Leave it out if --set is the whole"
              + " fix.")
  @Nullable Path code;

  @Option(
      names = "--project",
      required = true,
      paramLabel = "DIR",
      description = "The pipeline's project.")
  Path project;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "Names the test and its files. Default: after the operator and the epoch.")
  @Nullable String name;

  @Option(
      names = "--pseudonyms",
      paramLabel = "FIELD",
      split = ",",
      description = "Replace these fields' values with random ones of the same shape.")
  List<String> pseudonyms = new ArrayList<>();

  @Mixin AnswersOption answers;
  @Mixin IoOption io;
  @Mixin StoreOption storeOption;

  @Override
  public Integer call() throws Exception {
    io.confine();
    if (code == null && answers.parameters.isEmpty()) {
      throw new IllegalArgumentException("give the fix, with --code FIXED.jar or --set KEY=VALUE");
    }
    Map<String, String> parameters = Pairs.of("--set", answers.parameters);
    Urls.refuseCredentials(parameters);
    String script = code != null && PipelineFile.isScript(code) ? inProject(code) : null;
    var options = new Keeper.Options(name, pseudonyms, answers.file, parameters, script);
    Path jar = CodeForBundle.jar(code, bundle);
    try (var scratch = new Scratch()) {
      WideChains store = StoredChains.of(storeOption, scratch);
      Terminal.print(Keeper.keep(bundle, jar, project, options, store, new ProgressNotes()));
    }
    if (io.allowed) {
      Terminal.note(
          "The test stops the code before any side effect, and then fails. If it has one, give it a"
              + " harmless address with Incident.set, and add Incident.allowingIo.");
    }
    if (script != null) {
      Terminal.note("The test compiles " + script + ", so it needs dev.reprise:reprise-sql too.");
    }
    return Exit.OK;
  }

  private String inProject(Path script) {
    Path path =
        project.toAbsolutePath().normalize().relativize(script.toAbsolutePath().normalize());
    if (path.startsWith("..")) {
      throw new IllegalArgumentException(
          "the test will read %s, so that must be inside %s".formatted(script, project));
    }
    return path.toString();
  }
}
