package dev.reprise.cli;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import dev.reprise.cli.terminal.Exit;
import dev.reprise.client.ClusterClient;
import dev.reprise.cluster.node.Node;
import dev.reprise.history.remote.Remote;
import dev.reprise.incident.search.Finder;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Runs the everyday commands once, in an empty current folder, so that the JVM can cache the
 * classes that they load. Loading them is most of the time that a command takes.
 */
final class StartupTraining {
  private static final String SCAN =
      """
      {"scan_id":0,"parcel":"P","ts":1,"depot":"A","dest":"B","status":"ARRIVED","hops_left":1,"weight_g":1}
      """;

  private StartupTraining() {}

  /** Takes the path of parcel-eta's jar. */
  public static void main(String[] args) throws IOException, CannotVerify {
    Files.copy(Path.of(args[0]), Path.of("eta.jar"));
    Files.writeString(Files.createDirectory(Path.of("in")).resolve("scans.jsonl"), SCAN);
    try (var _ =
        Node.start(
            Node.Options.local(Path.of("store").toAbsolutePath().toString(), Path.of("node")),
            Remote::serve)) {
      run(
          "submit eta.jar --store store --name eta --parallelism 1 --wait --in scans=in --out"
              + " estimates=e --out stalled=s --out lanes=l");
      run("status --store store --json");
      run("captures eta --store store --json");
      run("find eta --store store --match P --json");
      run("fetch eta --store store --operator estimate --epoch 1 --key A -o bundle");
      run("fetch eta --store store --output estimate.0.a1.e1.r0.0 -o bundle");
      run("trace eta --store store estimate.0.a1.e1.r0.0");
      run("trace eta --store store --key P");
      run("show bundle");
      askANode();
    }
    readFromS3();
    run("replay bundle --print --json");
    run("audit eta --store store");
    run("submit --help");
    System.exit(Exit.OK);
  }

  /** The commands do this only when the store is distant. */
  private static void askANode() throws IOException, CannotVerify {
    try (Store store = Stores.open("store");
        var client = ClusterClient.connect(store)) {
      var remote = new Remote(store, "eta", client::query);
      remote.find(new Finder.Query("P", null, 1), _ -> {}, Progress.NONE);
      remote.fetch(new Selection.Key("estimate", 1, 1, "A"), Path.of("bundle"), Progress.NONE);
    }
  }

  /** Uses the S3 client on a server of our own, which gives one answer to everything. */
  private static void readFromS3() throws IOException {
    String listing =
        "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>a</Key><Size>1</Size></Contents></ListBucketResult>";
    var server =
        HttpServer.create(new InetSocketAddress(InetAddress.getAllByName("127.0.0.1")[0], 0), 0);
    server.createContext("/", HttpHandlers.of(200, new Headers(), listing));
    server.start();
    System.setProperty("aws.accessKeyId", "rehearsal");
    System.setProperty("aws.secretAccessKey", "rehearsal");
    try (Store store =
        Stores.open("s3://bucket?endpoint=http://127.0.0.1:" + server.getAddress().getPort())) {
      store.list("", "");
      store.read("a");
    } finally {
      server.stop(0);
    }
  }

  private static void run(String command) {
    int code = Reprise.run(command.split(" ", -1));
    if (code != Exit.OK) {
      System.exit(code);
    }
  }
}
