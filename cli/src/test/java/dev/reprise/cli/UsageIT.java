package dev.reprise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.cli.terminal.Exit;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scripts read exit codes as verdicts, so a mistake must never look like one. */
class UsageIT {
  @TempDir Path dir;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cluster                                                   | Commands:
          replya x.bundle                                           | reprise replay
          replay                                                    | reprise replay --help
          submit x.jar --name eta --epoch 30                        | such as 500ms
          submit x.jar --name eta --in scans                        | NAME=VALUE
          submit x.jar --name eta --set a=1 --set a=2               | twice
          fetch eta --operator track --epoch 1 --task 0 --key k -o x | say what to fetch
          fetch eta --operator track --epoch 1-3 --task 0 -o x      | 7..9
          audit nobody                                              | nobody
          cluster down --dir nowhere                                | no cluster in nowhere
          """)
  void misuseExitsWithTwoAndSaysWhatToDo(String command, String advice) throws Exception {
    Shell.Result result = new Shell(dir).run((Object[]) command.split(" ")).exitedWith(Exit.USAGE);

    assertThat(result.out()).isEmpty();
    assertThat(result.err()).contains(advice).doesNotContain("\tat ");
  }

  @Test
  void aFileThatIsNoBundleCannotBeVerified() throws Exception {
    Files.writeString(dir.resolve("@notes"), "--help");

    Shell.Result result =
        new Shell(dir).run("replay", "@notes", "--json").exitedWith(Exit.CANNOT_VERIFY);

    assertThat(result.json().getFirst().get("verdict").asText()).isEqualTo("cannot verify");
  }
}
