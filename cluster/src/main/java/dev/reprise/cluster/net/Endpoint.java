package dev.reprise.cluster.net;

/**
 * One run of a process, and where it listens. A client listens nowhere, and has port 0.
 *
 * @param id differs from that of every other process, also an earlier one at the same address
 */
public record Endpoint(String id, String host, int port) {
  @Override
  public String toString() {
    return port == 0 ? id : id + " at " + host + ":" + port;
  }
}
