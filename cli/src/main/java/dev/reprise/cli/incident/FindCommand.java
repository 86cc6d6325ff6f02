package dev.reprise.cli.incident;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.FormatOption;
import dev.reprise.cli.terminal.NearStoreOption;
import dev.reprise.cli.terminal.Pairs;
import dev.reprise.cli.terminal.PipelineCommand;
import dev.reprise.cli.terminal.ProgressNotes;
import dev.reprise.cli.terminal.SpanOption;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.history.remote.Remote;
import dev.reprise.incident.search.Finder;
import dev.reprise.incident.search.SearchTerms;
import dev.reprise.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "find",
    description = {
      "Find output lines or inputs, and the ids to trace and fetch them by.",
      "A match has all that you give. If no output matches, the inputs that do are listed on"
          + " standard error. If nothing matches it exits with 1, or with 3 if some"
          + " of what was asked for could not be searched. The cluster may be down."
    },
    footer = {
      "",
      "Examples:",
      "  reprise find eta --match HG0000012345GB --at 03:00",
      "  reprise find eta --field scan_id=41 --field depot=D0007 --at '20m ago'",
      "  reprise find eta --inputs --match HG0000012345GB     # what the sources read",
      "  reprise find eta --key HG0000012345GB                # that key's records and timers"
    })
public final class FindCommand extends PipelineCommand {
  private static final int INPUTS_OFFERED = 20;

  @Option(
      names = "--match",
      paramLabel = "TEXT",
      description = "Text that the line contains, letter for letter.")
  @Nullable String text;

  @Option(
      names = "--field",
      paramLabel = "NAME=VALUE",
      description =
          "A field at any depth, or a path such as lane.depot, and its value. Repeatable.")
  List<String> fields = new ArrayList<>();

  @Option(
      names = "--key",
      paramLabel = "K",
      description = "Find this key's records and timers: a string as it is, anything else as JSON.")
  @Nullable String key;

  @Option(
      names = "--inputs",
      description =
          "Search what the sources read, or what --operator was sent, and not the output.")
  boolean inputs;

  @Option(names = "--operator", paramLabel = "OP", description = "Only this operator.")
  @Nullable String operator;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Stop after this many matches. Default: ${DEFAULT-VALUE}.")
  int limit = 100;

  @Mixin SpanOption when;
  @Mixin FormatOption format;
  @Mixin NearStoreOption near;

  @Override
  protected int run(Store store) throws Exception {
    if (text == null && fields.isEmpty() && key == null) {
      throw new IllegalArgumentException(
          "say what to find, with --match TEXT, --field NAME=VALUE or --key K");
    }
    Remote remote = near.remote(store, name);
    Finder.Summary summary =
        remote.find(
            query(inputs, operator, limit),
            match -> Terminal.print(format.of(match)),
            new ProgressNotes());
    Terminal.note(summary);
    if (summary.matches() > 0) {
      return Exit.OK;
    }
    when.span().reach().ifPresent(Terminal::note);
    if (key == null && !inputs && !format.json) {
      Terminal.note("Searching the inputs, as --inputs does:");
      Finder.Summary read =
          remote.find(
              query(true, null, Math.min(limit, INPUTS_OFFERED)),
              Terminal::note,
              new ProgressNotes());
      Terminal.note(read);
      if (read.matches() > 0) {
        Terminal.note(
            "To see what became of one: reprise trace " + name + storeOption.asTyped() + " ID");
      }
    }
    return summary.complete() ? Exit.NOT_FOUND : Exit.CANNOT_VERIFY;
  }

  private Finder.Query query(boolean ofInputs, @Nullable String of, int most) {
    List<SearchTerms.Field> values =
        fields.stream()
            .map(it -> Pairs.split("--field", it))
            .map(it -> new SearchTerms.Field(it.getKey(), it.getValue()))
            .toList();
    return new Finder.Query(
        Objects.toString(text, ""), false, values, key, ofInputs, of, when.span(), most);
  }
}
