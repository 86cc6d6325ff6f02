package dev.reprise.bench.suite;

import java.io.IOException;
import java.nio.file.Path;

/**
 * Writes a workload's input as two files of lines. It takes a name, events, a seed and a folder.
 */
public final class SaveInput {
  private SaveInput() {}

  public static void main(String[] args) throws IOException {
    int events = Integer.parseInt(args[1]);
    Workload workload = Workload.named(args[0], Long.parseLong(args[2]), events);
    var _ = new FolderBed(args[0], workload, events, 2, Path.of(args[3]));
  }
}
