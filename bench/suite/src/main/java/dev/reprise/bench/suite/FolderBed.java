package dev.reprise.bench.suite;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.bench.SuiteJob;
import dev.reprise.bench.referee.Folders;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Files of JSON lines that hold the only input of a workload, and folders for its outputs. */
final class FolderBed implements WorkloadBed {
  private final String name;
  private final Workload workload;
  private final int events;
  private final Path in;
  private final Path out;
  private final long bytes;

  FolderBed(String name, Workload workload, int events, int partitions, Path in)
      throws IOException {
    this.name = name;
    this.workload = workload;
    this.events = events;
    this.in = in;
    out = in.resolveSibling("out");
    Path folder = Files.createDirectories(in.resolve(workload.inputs().getFirst()));
    bytes =
        IntStream.range(0, partitions)
            .parallel()
            .mapToLong(it -> fill(folder.resolve("part-" + it + ".jsonl"), it, partitions))
            .sum();
  }

  private long fill(Path file, int partition, int partitions) {
    try (var to = new BufferedOutputStream(Files.newOutputStream(file), 1 << 16)) {
      List<byte[]> lines = new ArrayList<>();
      for (int event = partition; event < events; event += partitions) {
        workload.make(event, (_, line) -> lines.add(line));
        for (byte[] line : lines) {
          to.write(line);
          to.write('\n');
        }
        lines.clear();
      }
      to.flush();
      return Files.size(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void prepare() throws IOException {
    if (Files.exists(out)) {
      Folders.delete(out); // A failed run left it.
    }
    String prefix = Files.createDirectories(out) + "/";
    var job =
        new SuiteJob(name, "", "none", workload.inputs(), workload.outputs(), prefix, List.of());
    WorkloadBed.describe(in, job, events, bytes);
  }

  @Override
  public void check() throws IOException {
    workload.check(this::read);
    Folders.delete(out);
  }

  /** Both engines hide the files that they have not committed. */
  private void read(String output, Consumer<byte[]> each) {
    try (var files = Files.newDirectoryStream(out.resolve(output), "[!._]*")) {
      for (Path file : files) {
        try (var lines = Files.lines(file)) {
          lines.forEach(line -> each.accept(line.getBytes(UTF_8)));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
