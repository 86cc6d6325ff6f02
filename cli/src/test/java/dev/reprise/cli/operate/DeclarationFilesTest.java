package dev.reprise.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.client.Declaration;
import dev.reprise.store.manifest.Scaling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeclarationFilesTest {
  @TempDir Path dir;

  private List<Declaration> read(String yaml) throws IOException {
    Files.writeString(Files.createDirectories(dir.resolve("team")).resolve("p.yaml"), yaml);
    return DeclarationFiles.read(List.of(dir));
  }

  @Test
  void valuesStayAsWrittenAndPathsStartAtTheFile() throws IOException {
    Declaration read =
        read("""
        name: p
        code: ../p.jar
        inputs:
          scans: in?follow=true
        parameters: {country: &c no, again: *c, version: 1.10, zip: 010}
        parallelism: auto:2-8
        ---
        """)
            .getFirst();

    assertThat(read.code()).isEqualTo(dir.resolve("p.jar"));
    assertThat(read.inputs()).containsEntry("scans", dir + "/team/in?follow=true");
    assertThat(read.parameters())
        .isEqualTo(Map.of("country", "no", "again", "no", "version", "1.10", "zip", "010"));
    assertThat(read.scaling()).isEqualTo(new Scaling(2, 8));
  }

  @Test
  void aMistakeIsRefusedWithItsPlace() {
    Map.of(
            "paralelism: 2",
            "line 3: 'paralelism' is not one of",
            "name: q",
            "line 3: 'name' is given twice",
            "retention: soon",
            "line 3: retention:",
            "inputs: [a]",
            "line 3: expected lines",
            "---\nname: q",
            "'code' is missing",
            "---\nname: p\ncode: c",
            "p is declared in",
            "parameters: {password: x}",
            "holds a credential",
            "a: [",
            "p.yaml")
        .forEach((line, error) ->
            assertThatThrownBy(() -> read("name: p\ncode: p.jar\n" + line))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(error));
  }
}
