package dev.reprise.cli;

import dev.reprise.replay.Selection;
import dev.reprise.store.Store;
import java.nio.file.Path;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "fetch",
    customSynopsis = {
      "reprise fetch NAME --output ID -o FILE",
      "       reprise fetch NAME --operator OP --epoch N[..M] (--task I | --key K) -o FILE",
      "       reprise fetch NAME --crash -o FILE"
    },
    description = {
      "Cut a bundle, which replays anywhere, out of a pipeline's captures.",
      "The cluster may be down."
    },
    footer = {
      "",
      "Examples:",
      "  reprise fetch eta --output \"$ID_FROM_FIND\" -o incident.bundle",
      "  reprise fetch eta --operator track --epoch 7..9 --key HG0000012345GB -o parcel.bundle"
    })
final class FetchCommand extends PipelineCommand {
  private static final Pattern EPOCHS = Pattern.compile("([0-9]{1,18})(?:\\.\\.([0-9]{1,18}))?");

  @Option(
      names = "--output",
      paramLabel = "ID",
      description = "The output line with this id, as find prints it.")
  @Nullable String output;

  @Option(names = "--operator", paramLabel = "OP", description = "The operator to replay.")
  @Nullable String operator;

  @Option(
      names = "--epoch",
      paramLabel = "N[..M]",
      description = "An epoch, or a range that includes both ends.")
  @Nullable String epochs;

  @Option(names = "--task", paramLabel = "I", description = "All of one task, counted from 0.")
  @Nullable Integer task;

  @Option(
      names = "--key",
      paramLabel = "K",
      description = "One key: a string as it is, anything else as JSON.")
  @Nullable String key;

  @Option(
      names = "--crash",
      description = "The event on which the pipeline's code last threw an exception.")
  boolean crash;

  @Option(
      names = "-o",
      required = true,
      paramLabel = "FILE",
      description = "Where to write the bundle.")
  Path file;

  @Mixin NearStoreOption near;

  @Override
  int run(Store store) throws Exception {
    Terminal.print(near.remote(store, name).fetch(selection(), file, new ProgressNotes()));
    return Exit.OK;
  }

  Selection selection() {
    long given =
        Stream.of(output, operator, epochs, task, key).filter(Objects::nonNull).count()
            + (crash ? 1 : 0);
    if (given == 1 && crash) {
      return new Selection.Crash();
    }
    if (given == 1 && output != null) {
      return new Selection.Output(output);
    }
    if (given == 3 && operator != null && epochs != null) {
      Matcher range = EPOCHS.matcher(epochs);
      if (!range.matches()) {
        throw new IllegalArgumentException(
            "--epoch takes a number or a range such as 7..9, not '" + epochs + "'");
      }
      long first = Long.parseLong(range.group(1));
      long last = range.group(2) == null ? first : Long.parseLong(range.group(2));
      if (task != null) {
        return new Selection.Task(operator, first, last, task);
      }
      if (key != null) {
        return new Selection.Key(operator, first, last, key);
      }
    }
    throw new IllegalArgumentException(
        "say what to fetch, in one way: --output ID, or --crash, or --operator OP --epoch N with"
            + " either --task I or --key K");
  }
}
