package dev.reprise.cli.operate;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.FormatOption;
import dev.reprise.cli.terminal.Harmless;
import dev.reprise.cli.terminal.PipelineCommand;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.client.ClusterClient;
import dev.reprise.client.FileQuestions;
import dev.reprise.client.FileQuestions.Answer;
import dev.reprise.store.Store;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "answer",
    description = {
      "Say whether a followed file that waits is new or a repeat.",
      "A file waits if nothing tells it from one that was read under its name. With no answer, this"
          + " lists such files. An answer holds only for the bytes that were asked about."
    },
    sortOptions = false,
    footer = {
      "",
      "Examples:",
      "  reprise answer eta",
      "  reprise answer eta --new export.csv",
      "  reprise answer eta --all repeat"
    })
public final class AnswerCommand extends PipelineCommand {
  @Option(names = "--new", paramLabel = "FILE", description = "Read all of this file.")
  List<String> fresh = new ArrayList<>();

  @Option(
      names = "--repeat",
      paramLabel = "FILE",
      description = "Pass over what this file shares with the earlier one, and read any more.")
  List<String> repeats = new ArrayList<>();

  @Option(
      names = "--all",
      paramLabel = "new|repeat",
      description = "The answer for every other file that waits.")
  @Nullable String all;

  @Option(names = "--input", paramLabel = "NAME", description = "Only the files of this input.")
  @Nullable String input;

  @Mixin FormatOption format;

  @Override
  protected int run(Store store) throws IOException {
    Map<String, Answer> files = files();
    Answer others =
        switch (all) {
          case null -> null;
          case "new" -> Answer.NEW;
          case "repeat" -> Answer.REPEAT;
          default -> throw new IllegalArgumentException("--all takes new or repeat");
        };
    try (var client = ClusterClient.connect(store)) {
      var questions = new FileQuestions(client, store, name, input);
      if (files.isEmpty() && others == null) {
        list(questions.list());
      } else {
        Terminal.print(format.of(questions.answer(files, others)));
      }
    }
    return Exit.OK;
  }

  private Map<String, Answer> files() {
    Map<String, Answer> files = new TreeMap<>();
    fresh.forEach(file -> files.put(file, Answer.NEW));
    for (String file : repeats) {
      if (files.put(file, Answer.REPEAT) == Answer.NEW) {
        throw new IllegalArgumentException(file + " can't be both new and a repeat");
      }
    }
    return files;
  }

  private void list(List<FileQuestions.Asked> asked) {
    asked.forEach(
        it -> Terminal.print(format.json ? format.of(it) : Harmless.entry(it.toString())));
    if (asked.isEmpty()) {
      Terminal.note("No file of " + name + " waits for an answer.");
    }
  }
}
