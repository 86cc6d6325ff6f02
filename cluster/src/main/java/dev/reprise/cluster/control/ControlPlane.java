package dev.reprise.cluster.control;

/** One node's part in the control plane. Every call must come from the environment's one thread. */
public final class ControlPlane {
  private final Member self;
  private final Environment env;

  public ControlPlane(Member self, Environment env) {
    this.self = self;
    this.env = env;
  }

  /** Joins the cluster. The node must be listening by now. */
  public void start() {
    env.send(self, new Message.Ping());
  }

  public void receive(Member from, Message message) {}

  /** A connection with {@code peer} closed or could not be made. */
  public void disconnected(Member peer) {}

  /** Closes this node's deployments and gives up its roles. */
  public void stop() {}
}
