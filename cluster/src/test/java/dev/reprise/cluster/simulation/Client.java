package dev.reprise.cluster.simulation;

import dev.reprise.protocol.ControlMessage;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.protocol.Term;
import java.io.IOException;
import java.util.function.Consumer;

/** Repeats one request until it has its answer, as the real client does. */
final class Client extends Host {
  private final Request request;
  private final Consumer<Reply> then;
  private long id;

  Client(World world, Member member, Request request, Consumer<Reply> then) {
    super(world, member);
    this.request = request;
    this.then = then;
    retry(0);
  }

  @Override
  void receive(Member from, ControlMessage message) {
    if (message instanceof ControlMessage.Answer(long answered, Reply reply) && answered == id) {
      switch (reply) {
        case Reply.Redirect(Member next) -> ask(next);
        case Reply.Retry _ -> retry(100);
        default -> {
          kill();
          then.accept(reply);
        }
      }
    }
  }

  @Override
  void disconnected(Member peer) {
    retry(100);
  }

  private void ask(Member node) {
    retry(4_000);
    world.network.send(member, node, new ControlMessage.Ask(id, request, 1));
  }

  /** Starts again from the controller, unless something else happens first. */
  private void retry(long millis) {
    long expected = ++id;
    after(
        millis,
        () -> {
          if (id == expected) {
            Fiber.start(this::findController);
          }
        });
  }

  private void findController() {
    try {
      Term.current(store).ifPresentOrElse(term -> ask(term.controller()), () -> retry(100));
    } catch (IOException _) {
      retry(500);
    }
  }
}
