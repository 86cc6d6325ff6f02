package dev.reprise.protocol.net;

import dev.reprise.runtime.exchange.Peer;
import dev.reprise.store.NotPermitted;
import java.io.OutputStream;
import java.util.Objects;

/**
 * A request from a client whose reply may be far larger than either end's memory. The reply travels
 * as an {@link Exchange} of its own, in which a task's number gives a frame its meaning.
 */
public final class Query {
  /** Writes a reply. Writing waits for the reader, and throws once the reader has gone. */
  public interface Answer {
    void write(byte[] request, OutputStream reply) throws Exception;
  }

  /** A batch of the reply, or a grant for one more. */
  static final int MORE = 0;

  /** The reply's last batch, or a grant that says that the client has stopped reading. */
  static final int END = 1;

  /** A batch that says, as text, why the reply stops short. */
  static final int FAILED = 2;

  /** The same, if the reason is that the client is not allowed. */
  static final int DENIED = 3;

  private final Visitor asker;
  private final Peer reader;
  private final byte[] request;
  private final ReplyOutput.Credit credit = new ReplyOutput.Credit();
  private final Exchange exchange;

  /** Made before the connection's next frame is read, which may already be the client's last. */
  Query(Transport transport, Visitor asker, String name, byte[] request) {
    this.asker = asker;
    this.request = request;
    exchange = transport.exchange(name, credit::end);
    exchange.receiveInto(credit);
    reader = exchange.peer(asker.member());
  }

  public Visitor asker() {
    return asker;
  }

  /** Blocks until the client has read the reply, or gone. */
  public void answer(Answer answer) {
    try (exchange) {
      var reply = new ReplyOutput(reader, credit);
      try {
        answer.write(request, reply);
        reply.finish();
      } catch (Exception | Error e) {
        reply.fail(
            e instanceof NotPermitted ? DENIED : FAILED,
            Objects.requireNonNullElse(e.getMessage(), e.toString()));
      }
      credit.awaitEnd();
    }
  }
}
