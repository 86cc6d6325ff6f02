package dev.reprise.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The JVM ignores a command that names no method, so a renaming would only make nodes slower. */
class CompilerCommandsTest {
  @Test
  void eachNamesAMethodOfTheEngine() throws Exception {
    List<String[]> named =
        Files.readAllLines(Path.of("../scripts/compiler")).stream()
            .filter(line -> line.contains("inline dev.reprise."))
            .map(line -> line.split(" |\\*?::"))
            .toList();

    assertThat(named).isNotEmpty();
    for (String[] command : named) {
      if (command[1].endsWith("$")) { // It stands for the classes that this one generates.
        assertThatCode(() -> Class.forName(command[1].replace("$", ""))).doesNotThrowAnyException();
        continue;
      }
      assertThat(Class.forName(command[1]).getDeclaredMethods())
          .as(String.join(" ", command))
          .anyMatch(method -> method.getName().matches(command[2].replace("*", ".*")));
    }
  }
}
