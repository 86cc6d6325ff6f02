package dev.reprise.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Holds the manual's links, and its generated page, to the repository. */
class ManualTest {
  private static final Pattern FENCED_CODE = Pattern.compile("(?ms)^ *```.*?^ *```");
  private static final Pattern LOCAL_LINK =
      Pattern.compile("]\\(([^():#\\s]*)(?:#([^()\\s]+))?\\)");

  @Test
  void theRepositoryHasNoDeadLink() throws IOException {
    assertThat(deadLinks(Shell.REPOSITORY)).isEmpty();
  }

  @Test
  void aReleaseHasNoDeadLink(@TempDir Path release) throws Exception {
    Process copying =
        new ProcessBuilder(Shell.REPOSITORY + "/scripts/copy-manual", release.toString())
            .redirectErrorStream(true)
            .start();
    String said = new String(copying.getInputStream().readAllBytes(), UTF_8);

    assertThat(copying.waitFor()).as(said).isZero();
    assertThat(release.resolve("README.md")).content().contains("](docs/start/tutorial.md)");
    assertThat(deadLinks(release)).isEmpty();
  }

  @Test
  void aMissingFileOrHeadingIsADeadLink(@TempDir Path dir) throws IOException {
    Path page = dir.resolve("a.md");
    Files.writeString(page, "# It's `here`\n[1](#its-here) [2](a.md#gone) [3](b.md) [4](a.md)\n");

    assertThat(deadLinks(dir)).containsExactly(page + ": ](a.md#gone)", page + ": ](b.md)");
  }

  @Test
  void thePageOfCommandsIsTheirHelp() throws IOException {
    var page =
        new StringBuilder(
            """
            # Every command's options

            This page is generated from each command's `--help`. \
            [The command line](command-line.md) says what they have in common.
            """);
    describeSubcommands(Reprise.commandLine(""), page);
    Path file = Shell.REPOSITORY.resolve("docs/reference/commands.md");
    if (Boolean.getBoolean("reprise.approve")) {
      Files.writeString(file, page);
    }

    assertThat(file)
        .as("run this test with -Dreprise.approve=true to rewrite the page")
        .hasContent(page.toString());
  }

  private static void describeSubcommands(CommandLine parent, StringBuilder page) {
    for (CommandLine command : parent.getSubcommands().values()) {
      page.append(
          "\n## %s\n\n```\n%s```\n"
              .formatted(
                  command.getCommandSpec().qualifiedName(),
                  command.getUsageMessage(CommandLine.Help.Ansi.OFF)));
      describeSubcommands(command, page);
    }
  }

  /** Searches every page under a folder, but for those in hidden folders and in builds. */
  private static List<String> deadLinks(Path folder) throws IOException {
    List<String> dead = new ArrayList<>();
    try (var entries = Files.newDirectoryStream(folder, "[!.]*")) {
      for (Path entry : entries) {
        if (Files.isDirectory(entry) && !entry.endsWith("target")) {
          dead.addAll(deadLinks(entry));
        } else if (entry.toString().endsWith(".md")) {
          String text = prose(entry).replaceAll("`[^`\n]*`", "");
          for (MatchResult link : LOCAL_LINK.matcher(text).results().toList()) {
            Path target = link.group(1).isEmpty() ? entry : folder.resolve(link.group(1));
            if (!Files.exists(target)
                || (link.group(2) != null && !anchors(target).contains(link.group(2)))) {
              dead.add(entry + ": " + link.group());
            }
          }
        }
      }
    }
    return dead;
  }

  private static List<String> anchors(Path page) throws IOException {
    return (Files.isDirectory(page) ? "" : prose(page))
        .lines()
        .filter(line -> line.matches("#+ .*"))
        .map(line ->
            line.replaceAll("^#+ |[^\\w\\- ]", "").replace(' ', '-').toLowerCase(Locale.ROOT))
        .toList();
  }

  private static String prose(Path page) throws IOException {
    return FENCED_CODE.matcher(Files.readString(page)).replaceAll("");
  }
}
