package dev.reprise.cli;

import dev.reprise.cli.LocalCluster.Settings;
import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "cluster",
    description = "Start, restart or stop a cluster on this machine.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      ClusterCommand.Up.class,
      ClusterCommand.Restart.class,
      ClusterCommand.Down.class
    })
final class ClusterCommand {
  @Command(
      name = "up",
      description = {
        "Start nodes in the background, or restart those that have died.",
        "Options that are left out stay as they were the last time. Node N, from 0, has"
            + " DIR/node-N/pid, address and log."
      },
      footer = {
        "",
        "Example:",
        "  reprise cluster up --dir cluster && export REPRISE_STORE=$PWD/cluster/store"
      })
  static final class Up implements Callable<Integer> {
    private static final int MAX_NODES = 256;

    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "The cluster's folder.")
    Path dir;

    @Option(names = "--nodes", paramLabel = "N", description = "How many nodes. Default: 3.")
    @Nullable Integer nodes;

    @Option(
        names = "--store",
        paramLabel = "URL",
        description = "A folder or s3://BUCKET/PREFIX. Default: DIR/store.")
    @Nullable String storeUrl;

    @Mixin NodeLimits limits;

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (nodes != null && (nodes < 1 || nodes > MAX_NODES)) {
        throw new IllegalArgumentException("--nodes must be from 1 to " + MAX_NODES);
      }
      try (var cluster = new LocalCluster(dir)) {
        Settings before =
            cluster.settings().orElse(new Settings(dir.resolve("store").toString(), 3, 0, 0, 0));
        try (Store store = Stores.open(storeUrl == null ? before.store() : storeUrl)) {
          var settings =
              new Settings(
                  store.url(),
                  nodes == null ? before.nodes() : nodes,
                  limits.memory == null ? before.memoryBytes() : limits.memoryBytes(),
                  limits.disk == null ? before.diskBytes() : limits.diskBytes(),
                  limits.logDisk == null ? before.logDiskBytes() : limits.logDiskBytes());
          if (!cluster.running().isEmpty()
              && (!settings.store().equals(before.store()) || settings.nodes() < before.nodes())) {
            throw new IllegalArgumentException(
                "%s has %d nodes on %s. To have fewer, or another store, first run: reprise cluster down --dir %s"
                    .formatted(dir, before.nodes(), before.store(), dir));
          }
          List<LocalNode> started = cluster.up(settings, store);
          for (LocalNode node : cluster.running()) {
            Terminal.print(
                "%s  %s  pid %d  %s"
                    .formatted(
                        node.dir().getFileName(),
                        node.address(),
                        node.process().map(ProcessHandle::pid).orElse(0L),
                        started.contains(node) ? "started" : "was running"));
          }
          Terminal.print(
              "To use it: export REPRISE_STORE='" + settings.store().replace("'", "'\\''") + "'");
        }
      }
      return Exit.OK;
    }
  }

  @Command(
      name = "down",
      description = {
        "Stop the nodes that 'cluster up' started.",
        "The store stays, and its pipelines go on after the next 'cluster up'."
      })
  static final class Down extends OnExisting {
    @Override
    void run(LocalCluster cluster) throws IOException, InterruptedException {
      int stopped = cluster.down();
      Terminal.print("Stopped " + stopped + (stopped == 1 ? " node." : " nodes."));
    }
  }

  @Command(
      name = "restart",
      description = {
        "Restart the nodes one at a time, moving each one's work away first.",
        "With two nodes or more, pipelines lose no epoch and no capture."
      })
  static final class Restart extends OnExisting {
    @Override
    void run(LocalCluster cluster) throws IOException, InterruptedException {
      Settings settings = cluster.settings().orElseThrow();
      try (Store store = Stores.open(settings.store())) {
        for (LocalNode node : cluster.nodes(settings.nodes())) {
          cluster.restart(node, settings, store);
          Terminal.print(node.dir().getFileName() + "  " + node.address() + "  restarted");
        }
      }
    }
  }

  abstract static class OnExisting implements Callable<Integer> {
    abstract void run(LocalCluster cluster) throws IOException, InterruptedException;

    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIR",
        description = "The cluster's folder.")
    Path dir;

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (!Files.exists(dir.resolve(LocalCluster.SETTINGS))) {
        throw new IllegalArgumentException(
            "there is no cluster in " + dir + "; give the --dir that 'cluster up' had");
      }
      try (var cluster = new LocalCluster(dir)) {
        run(cluster);
      }
      return Exit.OK;
    }
  }
}
