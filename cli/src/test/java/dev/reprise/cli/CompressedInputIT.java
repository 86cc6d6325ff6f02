package dev.reprise.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.cli.backups.Numbering;
import dev.reprise.fixtures.PipelineJar;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The command's jar has its own choice of libraries' versions, which the modules' tests never see.
 */
class CompressedInputIT {
  @Test
  void aNodeReadsEachCompression(@TempDir Path dir) throws Exception {
    Path in = Files.createDirectory(dir.resolve("in"));
    write(in.resolve("a.jsonl.gz"), CompressorStreamFactory.GZIP, "1\n");
    write(in.resolve("b.jsonl.bz2"), CompressorStreamFactory.BZIP2, "2\n");
    write(in.resolve("c.jsonl.zst"), CompressorStreamFactory.ZSTANDARD, "3\n");
    var shell = new Shell(dir);
    try {
      shell.ok("cluster", "up", "--dir", "cluster", "--nodes", 1);
      shell.ok(
          "submit",
          PipelineJar.of(dir, Numbering.class),
          "--name",
          "p",
          "--in",
          "in=in",
          "--out",
          "out=out",
          "--wait");
    } finally {
      shell.run("cluster", "down", "--dir", "cluster");
    }

    assertThat(Outputs.lines(dir.resolve("out"))).containsExactlyInAnyOrder("1", "2", "3");
  }

  private static void write(Path file, String compression, String text) throws Exception {
    try (OutputStream bytes = Files.newOutputStream(file);
        OutputStream out =
            new CompressorStreamFactory().createCompressorOutputStream(compression, bytes)) {
      out.write(text.getBytes(UTF_8));
    }
  }
}
