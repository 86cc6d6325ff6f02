package dev.reprise.protocol;

import java.util.function.UnaryOperator;

/** A client's request that has not been answered yet. */
public final class OpenRequest {
  /** Some answer is given by then, so that a client can tell a long wait from a dead node. */
  private static final long PATIENCE_MILLIS = 1_500;

  private final Context context;
  private final Member client;
  private final ControlMessage.Ask ask;
  private final UnaryOperator<Reply> visible;
  private final long cameAt;
  private final long askedAt;
  private final long askedAtWall;

  public OpenRequest(
      Context context, Member client, ControlMessage.Ask ask, UnaryOperator<Reply> visible) {
    this.visible = visible;
    this.context = context;
    this.client = client;
    this.ask = ask;
    cameAt = context.now();
    askedAt = context.repeatedAsks.firstAskedAt(client, ask, cameAt);
    askedAtWall = context.env.wallMillis();
  }

  public Request request() {
    return ask.request();
  }

  /** The operation had begun by then, so anything that was read later is new enough for it. */
  public long askedAt() {
    return askedAt;
  }

  public long askedAtWall() {
    return askedAtWall;
  }

  public boolean overdue() {
    return context.now() - cameAt >= PATIENCE_MILLIS;
  }

  public void answer(Reply reply) {
    context.repeatedAsks.answered(client, ask, askedAt, overdue());
    context.env.send(client, new ControlMessage.Answer(ask.id(), visible.apply(reply)));
  }
}
