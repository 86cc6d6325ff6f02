package dev.reprise.cli.incident;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.FormatOption;
import dev.reprise.cli.terminal.IoOption;
import dev.reprise.cli.terminal.NearStoreOption;
import dev.reprise.cli.terminal.PipelineCommand;
import dev.reprise.cli.terminal.ProgressNotes;
import dev.reprise.cli.terminal.SpanOption;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.history.remote.Remote;
import dev.reprise.incident.search.KeyHistory;
import dev.reprise.incident.trace.Lineage;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.EventId;
import dev.reprise.replay.OutputId;
import dev.reprise.replay.Selection;
import dev.reprise.store.Store;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "trace",
    customSynopsis = {
      "reprise trace NAME ID",
      "       reprise trace NAME --key K [--operator OP] [--at TIME]"
    },
    description = {
      "Show how an output came about, or all that happened to one key.",
      "With an id, it goes back through each operator to the source's line, and names the events"
          + " that wrote the state and set the timers on the way. With a key, it lists the key's"
          + " events across epochs, each with the state before and after. Both end with the fetch"
          + " for the whole chain.",
      "It runs production's jar. The cluster may be down."
    },
    footer = {
      "",
      "Examples:",
      "  reprise trace eta estimate.4.a1.e12.r0.64",
      "  reprise trace eta --key HG0000012345GB",
      "  reprise trace eta --key D0007 --operator estimate --at 03:00 --limit 20"
    })
public final class TraceCommand extends PipelineCommand {
  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "ID",
      description = "An output or an event, as find and trace print them.")
  @Nullable String id;

  @Option(
      names = "--key",
      paramLabel = "K",
      description = "One key: a string as it is, anything else as JSON.")
  @Nullable String key;

  @Option(
      names = "--operator",
      paramLabel = "OP",
      description = "With --key: only this operator. Default: each that has such keys.")
  @Nullable String operator;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description =
          "With --key: show N events, the newest or around --at. Default: ${DEFAULT-VALUE}.")
  int limit = 50;

  @Option(
      names = "--before",
      paramLabel = "EVENT",
      description = "With --key: the events before this one.")
  @Nullable String before;

  @Option(
      names = "--after",
      paramLabel = "EVENT",
      description = "With --key: the events after this one.")
  @Nullable String after;

  @Option(
      names = "--epochs",
      paramLabel = "N",
      description = "With an id: " + FetchCommand.EPOCHS_HELP)
  @Nullable Integer epochs;

  @Mixin SpanOption when;
  @Mixin FormatOption format;
  @Mixin NearStoreOption near;
  @Mixin IoOption io;

  @Override
  protected int run(Store store) throws Exception {
    io.confine();
    if (id != null && key == null && operator == null && when.at == null && page() == null) {
      return trace(near.remote(store, name), id);
    } else if (key != null && id == null && epochs == null) {
      return history(near.remote(store, name), key);
    }
    throw new IllegalArgumentException(
        "say what to trace, in one way: an ID from `reprise find`, or --key K with any of"
            + " --operator and --at");
  }

  private int trace(Remote remote, String start) throws CannotVerify {
    Lineage lineage =
        remote.trace(
            new Selection.Chain(start, epochs, Selection.Chain.Width.LINE), new ProgressNotes());
    if (!lineage.id().equals(start.strip()) && OutputId.tokenIn(start) == null) {
      Terminal.note(
          (EventId.parse(lineage.id()) == null
                  ? "A repair wrote %s to correct %s, which came about like this."
                  : "A repair wrote %s, which its fix made of the event %s. This is how production"
                      + " handled that event.")
              .formatted(start, lineage.id()));
    }
    Terminal.print(format.of(lineage));
    suggest(lineage.notes(), lineage.id() + (epochs == null ? "" : " --epochs " + epochs));
    return Exit.OK;
  }

  private int history(Remote remote, String typed) throws CannotVerify {
    KeyHistory history =
        remote.history(
            new KeyHistory.Query(operator, typed, when.span(), limit, page()), new ProgressNotes());
    history.events().forEach(event -> Terminal.print(format.of(event)));
    if (history.events().isEmpty()) {
      history.notes().forEach(Terminal::note);
      Terminal.note(
          "%s To see whether a source read it: reprise find %s --inputs --match %s"
              .formatted(history.absence(), name, Terminal.quoted(typed)));
      return history.complete() ? Exit.NOT_FOUND : Exit.CANNOT_VERIFY;
    }
    if (history.earlier()) {
      Terminal.note("The key has earlier events: add --before " + history.events().getFirst().id());
    }
    if (history.later()) {
      Terminal.note("The key has later events: add --after " + history.events().getLast().id());
    }
    history.chainMayLack().ifPresent(Terminal::note);
    suggest(history.notes(), history.events().getLast().id());
    return Exit.OK;
  }

  private KeyHistory.@Nullable Page page() {
    if (before != null && after != null) {
      throw new IllegalArgumentException("give --before or --after, not both");
    }
    return before != null
        ? new KeyHistory.Page(KeyHistory.Side.BEFORE, before)
        : after != null ? new KeyHistory.Page(KeyHistory.Side.AFTER, after) : null;
  }

  private void suggest(List<String> notes, String chain) {
    notes.forEach(Terminal::note);
    String fetch =
        "reprise fetch %s%s --chain %s -o %s.bundle"
            .formatted(name, storeOption.asTyped(), chain, name);
    if (format.json) {
      Terminal.note(fetch);
    } else {
      Terminal.print("\nTo replay all of this:\n  " + fetch);
    }
  }
}
