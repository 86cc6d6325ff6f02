package dev.reprise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.cli.tally.Tally;
import dev.reprise.fixtures.PipelineJar;
import dev.reprise.fixtures.Programs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Handles an incident along the launcher's branches for macOS, with only programs that macOS has.
 */
class LaptopIT {
  @TempDir Path dir;

  @Test
  void anIncidentNeedsNoProgramOrOptionOfLinux() throws Exception {
    var server = new Shell(dir);
    Path jar = PipelineJar.of(dir, Tally.class);
    Files.writeString(Files.createDirectory(dir.resolve("in")).resolve("a.jsonl"), "1\n11\n");
    server.ok("cluster", "up", "--dir", "cluster", "--nodes", 1);
    try {
      server.ok(
          "submit",
          jar,
          "--name",
          "p",
          "--in",
          "in=in",
          "--out",
          "sums=sums",
          "--out",
          "copies=copies",
          "--wait");
    } finally {
      server.run("cluster", "down", "--dir", "cluster");
    }
    Path bin = Files.createDirectory(dir.resolve("bin"));
    for (String program : List.of("bash", "dirname", "readlink", "grep")) {
      Files.createSymbolicLink(bin.resolve(program), Programs.find(program).orElseThrow());
    }
    Shell laptop =
        server.with(
            Map.of(
                "OSTYPE",
                "darwin24",
                "PATH",
                bin.toString(),
                "JAVA_HOME",
                System.getProperty("java.home"),
                "SHELLOPTS",
                "xtrace"));

    String id =
        laptop.ok("find", "p", "--match", "12", "--json").json().getFirst().get("id").asText();
    laptop.ok("trace", "p", id);
    laptop.ok("fetch", "p", "--output", id, "-o", "p.bundle");
    assertThat(laptop.ok("replay", "p.bundle").out()).contains("identical");
    assertThat(laptop.run("try", "p", "--set", "factor=2").exitedWith(1).err())
        .contains("+ exec ")
        .doesNotContain("TransparentHugePages");
    Files.copy(
        Shell.REPOSITORY.resolve("examples/parcel-eta/pom.xml"),
        Files.createDirectory(dir.resolve("project")).resolve("pom.xml"));
    laptop.ok("keep", "p.bundle", "--set", "factor=2", "--project", "project", "--name", "doubled");
  }
}
