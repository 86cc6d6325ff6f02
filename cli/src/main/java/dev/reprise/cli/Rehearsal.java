package dev.reprise.cli;

import dev.reprise.cluster.node.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Runs the everyday commands once, in an empty current folder, so that the JVM can cache the
 * classes that they load. Loading them is most of the time that a command takes.
 */
final class Rehearsal {
  private static final String SCAN =
      """
      {"scan_id":0,"parcel":"P","ts":1,"depot":"A","dest":"B","status":"ARRIVED","hops_left":1,"weight_g":1}
      """;

  private Rehearsal() {}

  /** Takes the path of parcel-eta's jar. */
  public static void main(String[] args) throws IOException {
    Files.copy(Path.of(args[0]), Path.of("eta.jar"));
    Files.writeString(Files.createDirectory(Path.of("in")).resolve("scans.jsonl"), SCAN);
    try (var _ =
        Node.start(
            Node.Options.local(Path.of("store").toAbsolutePath().toString(), Path.of("node")))) {
      run(
          "submit eta.jar --store store --name eta --parallelism 1 --wait --in scans=in --out"
              + " estimates=e --out stalled=s --out lanes=l");
      run("status --store store --json");
      run("captures eta --store store --json");
      run("find eta --store store --match P --json");
      run("fetch eta --store store --operator estimate --epoch 1 --key A -o bundle");
    }
    run("replay bundle --print --json");
    run("audit eta --store store");
    run("submit --help");
    System.exit(Exit.OK);
  }

  private static void run(String command) {
    int code = Reprise.run(command.split(" ", -1));
    if (code != Exit.OK) {
      System.exit(code);
    }
  }
}
