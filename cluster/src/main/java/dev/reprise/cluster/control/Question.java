package dev.reprise.cluster.control;

/** A client's request that has not been answered yet. */
final class Question {
  /** Some answer is given by then, so that a client can tell a long wait from a dead node. */
  private static final long PATIENCE_MILLIS = 1_500;

  private final Context context;
  private final Member client;
  private final Message.Ask ask;
  private final long askedAt;
  private final long askedAtWall;

  Question(Context context, Member client, Message.Ask ask) {
    this.context = context;
    this.client = client;
    this.ask = ask;
    askedAt = context.now();
    askedAtWall = context.env.wallMillis();
  }

  Request request() {
    return ask.request();
  }

  long askedAt() {
    return askedAt;
  }

  long askedAtWall() {
    return askedAtWall;
  }

  boolean overdue() {
    return context.now() - askedAt >= PATIENCE_MILLIS;
  }

  void answer(Reply reply) {
    context.env.send(client, new Message.Answer(ask.id(), reply));
  }
}
