package dev.reprise.cli.operate;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.FormatOption;
import dev.reprise.cli.terminal.IoOption;
import dev.reprise.cli.terminal.StoreOption;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.client.ClusterClient;
import dev.reprise.client.Declaration;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "apply",
    description = {
      "Submit or upgrade pipelines so that they match their files.",
      "One that matches already is left alone, and so is one that no file names. One that is"
          + " refused does not keep the others from being applied."
    },
    footer = {"", "Examples:", "  reprise apply --dry-run pipelines/", "  reprise apply eta.yaml"})
public final class ApplyCommand implements Callable<Integer> {
  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description = "A YAML file, or a folder of them.")
  List<Path> files;

  @Option(
      names = "--dry-run",
      description = "Only show what differs, and exit with 1 if anything does.")
  boolean dryRun;

  @Option(
      names = "--try",
      description =
          "The same, and also run changed code and parameters over each pipeline's history, as"
              + " `reprise try` does.")
  boolean tries;

  @Option(
      names = "--keep-state",
      paramLabel = "NAME/OP",
      description = "As for `upgrade`, for one operator of the pipeline with that name.")
  List<String> kept = new ArrayList<>();

  @Mixin StoreOption storeOption;
  @Mixin FormatOption format;
  @Mixin IoOption io;

  @Override
  public Integer call() throws IOException {
    if (tries || dryRun) {
      io.confine();
    }
    List<Declaration> declared = DeclarationFiles.read(files);
    Map<String, List<String>> keptByPipeline = keptIn(declared);
    try (Store store = storeOption.open();
        var client = ClusterClient.connect(store)) {
      client.overview();
      var applier = new Applier(store, client, keptByPipeline);
      List<Applier.Applied> compared =
          Parallel.map(Thread::startVirtualThread, declared, applier::compare);
      int exit = Exit.OK;
      for (int i = 0; i < declared.size(); i++) {
        Applier.Applied result = compared.get(i);
        if (tries) {
          result = applier.checked(declared.get(i), applier.tried(declared.get(i), result));
        } else if (dryRun) {
          result = applier.checked(declared.get(i), result);
        } else if (exitCode(result) == Exit.DIFFERS) {
          result = applier.apply(declared.get(i));
        }
        Terminal.print(format.of(result));
        // A change that an upgrade would refuse is still a difference, as scripts expect.
        boolean differs = dryRun && !tries && result.action() == Applier.Action.REFUSED;
        exit = Math.max(exit, exitCode(differs ? compared.get(i) : result));
      }
      return exit;
    }
  }

  /** It is an option, since in a file it would go on excusing every later change. */
  private Map<String, List<String>> keptIn(List<Declaration> declared) {
    Map<String, List<String>> operators = new HashMap<>();
    for (String each : kept) {
      String[] parts = each.split("/", 2);
      if (parts.length < 2 || declared.stream().noneMatch(it -> it.name().equals(parts[0]))) {
        throw new IllegalArgumentException(
            "--keep-state takes NAME/OP, with the name of a pipeline in the files, and not "
                + each);
      }
      operators.computeIfAbsent(parts[0], _ -> new ArrayList<>()).add(parts[1]);
    }
    return operators;
  }

  private static int exitCode(Applier.Applied result) {
    return switch (result.action()) {
      case UNCHANGED -> Exit.OK;
      case SUBMIT, CHANGE -> result.done() ? Exit.OK : Exit.DIFFERS;
      case UNVERIFIED -> Exit.CANNOT_VERIFY;
      case REFUSED -> Exit.USAGE;
      case FAILED -> Exit.FAILED;
    };
  }
}
