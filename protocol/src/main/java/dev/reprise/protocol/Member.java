package dev.reprise.protocol;

/**
 * A node's process, or a client.
 *
 * @param id new each time a process starts
 */
public record Member(String id, String host, int port, int cores) {
  public String address() {
    return host + ":" + port;
  }

  @Override
  public String toString() {
    return address();
  }
}
