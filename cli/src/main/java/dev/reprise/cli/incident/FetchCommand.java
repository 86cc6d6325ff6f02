package dev.reprise.cli.incident;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.IoOption;
import dev.reprise.cli.terminal.NearStoreOption;
import dev.reprise.cli.terminal.PipelineCommand;
import dev.reprise.cli.terminal.ProgressNotes;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.incident.fetch.BundleFetcher;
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
      "       reprise fetch NAME --chain ID [--epochs N] [--dropped | --wide] -o FILE",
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
      "  reprise fetch eta --chain estimate.4.a1.e12.r0.64 -o chain.bundle",
      "  reprise fetch eta --operator track --epoch 7..9 --key HG0000012345GB -o parcel.bundle"
    })
public final class FetchCommand extends PipelineCommand {
  static final String EPOCHS_HELP =
      "go N epochs back, however long that takes. Default: follow the state back as far as captures"
          + " go.";

  private static final Pattern EPOCHS = Pattern.compile("([0-9]{1,18})(?:\\.\\.([0-9]{1,18}))?");

  @Option(
      names = "--output",
      paramLabel = "ID",
      description = "The output line with this id, as find prints it.")
  @Nullable String output;

  @Option(
      names = "--chain",
      paramLabel = "ID",
      description = "All that led to this output or event, in every operator and earlier epochs.")
  @Nullable String chain;

  @Option(names = "--epochs", paramLabel = "N", description = "With --chain: " + EPOCHS_HELP)
  @Nullable Integer reach;

  // It gains records that a fix adds upstream, and is off because the bundle then grows with the
  // data. Use it for a fix that lets dropped input through. That growth was not measured; see
  // journal/chains.md.
  @Option(
      names = "--wide",
      description =
          "With --chain: every event of every operator upstream, in up to 1 GiB of logs. It is for"
              + " a fix that sends records which production did not.")
  boolean wide;

  // It lets a replay with no store show which lines a changed filter lets through. It is off
  // because those are other keys' data. Use it to hand such a bundle on. See journal/old-causes.md.
  @Option(
      names = "--dropped",
      description =
          "With --chain: also the lines and keys upstream that sent the next operator nothing.")
  boolean dropped;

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
  @Mixin IoOption io;

  @Override
  protected int run(Store store) throws Exception {
    io.confine();
    BundleFetcher.Fetched fetched =
        near.remote(store, name).fetch(selection(), file, new ProgressNotes());
    Terminal.print(fetched);
    fetched.limits().forEach(Terminal::note);
    if (fetched.mayLackDraws()) {
      Terminal.note(
          "Production's code did not replay here, so the bundle may lack random values that it"
              + " drew. If a replay needs one and the code does I/O, fetch it again with"
              + " --allow-io.");
    }
    return Exit.OK;
  }

  Selection selection() {
    long given =
        Stream.of(output, chain, operator, epochs, task, key).filter(Objects::nonNull).count()
            + (crash ? 1 : 0);
    if (given == 1 && chain != null) {
      return new Selection.Chain(
          chain,
          reach,
          wide
              ? Selection.Chain.Width.ALL
              : dropped ? Selection.Chain.Width.CHEAP : Selection.Chain.Width.OWN);
    }
    if (reach != null || wide || dropped) {
      throw new IllegalArgumentException("--epochs, --dropped and --wide go with --chain ID alone");
    }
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
        "say what to fetch, in one way: --output ID, or --chain ID, or --crash, or --operator OP"
            + " --epoch N with either --task I or --key K");
  }
}
