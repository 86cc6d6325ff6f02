package dev.reprise.cluster.node;

import dev.reprise.cluster.control.Member;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** One member of a cluster. */
public final class Node implements AutoCloseable {
  /**
   * @param dir the node's caches, which no other node may use
   * @param advertisedHost how others reach this node, if not by the address that it listens on
   * @param memoryBytes for state, logs and uploads, outside the heap; 0 for the default
   * @param diskBytes for cached state; 0 for the default
   */
  public record Options(
      String store,
      Path dir,
      InetSocketAddress listen,
      @Nullable String advertisedHost,
      long memoryBytes,
      long diskBytes) {

    /** Any free loopback port, and default limits. */
    public static Options local(String store, Path dir) {
      return new Options(
          store, dir, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, 0, 0);
    }
  }

  private final Member member;

  private Node(Member member) {
    this.member = member;
  }

  public Member member() {
    return member;
  }

  /** Returns once the node is listening. */
  public static Node start(Options options) throws IOException {
    throw new IOException("the engine has no worker to run on " + options.store() + " yet");
  }

  /** Waits until the node is closed, and throws if it stopped of its own accord. */
  public void awaitStop() throws IOException, InterruptedException {}

  @Override
  public void close() {}
}
