package dev.reprise.faults.rig;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.util.Collection;
import java.util.List;

/**
 * A bridge with a network namespace for each node, in which nftables drops chosen packets.
 *
 * <p>It refuses to work anywhere but in an empty namespace, such as the one that {@code faults/run}
 * makes. So it cannot touch the machine's own network.
 */
public final class Network implements AutoCloseable {
  private static final String BRIDGE = "faults";

  private final int number;
  private final int nodes;

  /** {@code number}, from 0 to 255, differs between networks that exist at once. */
  public Network(int number, int nodes) throws IOException, InterruptedException {
    this.number = number;
    this.nodes = nodes;
    requirePrivateNamespace();
    String bridge = BRIDGE + number;
    ip("link add %s type bridge", bridge);
    ip("address add %s/24 dev %s", hub().getHostAddress(), bridge);
    ip("link set %s up", bridge);
    for (int node = 0; node < nodes; node++) {
      String name = namespace(node);
      ip("netns add %s", name);
      ip("link add %s type veth peer name eth0 netns %s", name, name);
      ip("link set %s master %s up", name, bridge);
      ip("-n %s address add %s/24 dev eth0", name, address(node).getHostAddress());
      ip("-n %s link set eth0 up", name);
      ip("-n %s link set lo up", name);
      nft(node, "add table ip f; add chain ip f in { type filter hook input priority 0; }");
    }
  }

  /** Where the nodes reach this process. */
  public InetAddress hub() {
    return InetAddress.ofLiteral("10.200." + number + ".1");
  }

  public InetAddress address(int node) {
    return InetAddress.ofLiteral("10.200." + number + "." + (10 + node));
  }

  /** The words that make a command run on a node's network. */
  public List<String> enter(int node) {
    return List.of("nsenter", "--net=/run/netns/" + namespace(node));
  }

  /** Silently drops all that {@code senders} send to {@code receivers}. */
  public void drop(Collection<Integer> senders, Collection<Integer> receivers)
      throws IOException, InterruptedException {
    for (int receiver : receivers) {
      for (int sender : senders) {
        drop(address(sender), receiver);
      }
    }
  }

  public void drop(InetAddress sender, int receiver) throws IOException, InterruptedException {
    nft(receiver, "add rule ip f in ip saddr " + sender.getHostAddress() + " drop");
  }

  /** Drops a random share of the packets that reach a node from outside it. */
  public void lose(int receiver, int percent) throws IOException, InterruptedException {
    nft(receiver, "add rule ip f in iifname eth0 numgen random mod 100 < " + percent + " drop");
  }

  public void heal() throws IOException, InterruptedException {
    for (int node = 0; node < nodes; node++) {
      nft(node, "flush chain ip f in");
    }
  }

  private String namespace(int node) {
    return BRIDGE + number + "-" + node;
  }

  private void nft(int node, String rules) throws IOException, InterruptedException {
    Machine.run("nsenter", "--net=/run/netns/" + namespace(node), "nft", rules);
  }

  private static void ip(String format, Object... arguments)
      throws IOException, InterruptedException {
    Machine.run(("ip " + format).formatted(arguments).split(" "));
  }

  private static void requirePrivateNamespace() throws IOException {
    if (NetworkInterface.networkInterfaces()
        .map(NetworkInterface::getName)
        .anyMatch(name -> !name.equals("lo") && !name.startsWith(BRIDGE))) {
      throw new IOException("partitions need an empty network namespace: start with faults/run");
    }
  }

  @Override
  public void close() throws IOException {
    try {
      for (int node = 0; node < nodes; node++) {
        ip("link delete %s", namespace(node));
        ip("netns delete %s", namespace(node));
      }
      ip("link delete %s", BRIDGE + number);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
