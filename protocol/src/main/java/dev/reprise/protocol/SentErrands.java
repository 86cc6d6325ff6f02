package dev.reprise.protocol;

import dev.reprise.connect.sink.Destination;
import dev.reprise.connect.sink.OutgoingPart;
import dev.reprise.connect.sink.PublishingErrand;
import dev.reprise.connect.sink.PublishingNodes;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The errands that this node's leaders have given out. One is given up if its node fails, goes
 * silent or gets nowhere, which is safe because the leader may do it too while it is still running.
 */
public final class SentErrands {
  private static final Logger LOG = LoggerFactory.getLogger(SentErrands.class);
  private static final long STUCK_MILLIS = 30_000;
  private static final long WARNING_MILLIS = 60_000;

  /** How long a node that kept an errand waiting in vain is given no other. */
  private static final long SHUNNED_MILLIS = 30_000;

  private final class Sent {
    final Member node;
    final ControlMessage.DoErrand order;
    final Consumer<Optional<Map<String, String>>> ended;
    long sentAt = context.now();
    long heardAt = sentAt;
    long movedAt = sentAt;
    long steps;

    Sent(Member node, PublishingErrand errand, Consumer<Optional<Map<String, String>>> ended) {
      this.node = node;
      this.order = new ControlMessage.DoErrand(++lastId, errand);
      this.ended = ended;
    }
  }

  private final Context context;
  private final Map<Long, Sent> open = new TreeMap<>();
  private final Map<Member, Long> shunnedUntil = new HashMap<>();
  private long lastId;
  private long warnAt;

  SentErrands(Context context) {
    this.context = context;
  }

  /**
   * The nodes at these addresses, for blocking work to use. The place of one that is gone is taken
   * by another.
   */
  public PublishingNodes publishers(List<String> addresses, Map<String, Integer> places) {
    return new PublishingNodes() {
      @Override
      public int placeOf(OutgoingPart part) {
        return places.getOrDefault(part.object().name(), 0);
      }

      @Override
      public Map<Integer, Map<String, String>> run(Map<Integer, PublishingErrand> errands)
          throws IOException {
        return errands.isEmpty()
            ? Map.of()
            : context.env.await(done -> send(addresses, errands, done));
      }
    };
  }

  private void send(
      List<String> addresses,
      Map<Integer, PublishingErrand> errands,
      Consumer<Map<Integer, Map<String, String>>> done) {
    Map<String, Member> byAddress = new HashMap<>();
    for (Member member : context.roster().members()) {
      if (!shunnedUntil.containsKey(member)) {
        byAddress.put(member.address(), member);
      }
    }
    List<Member> live = addresses.stream().map(byAddress::get).filter(Objects::nonNull).toList();
    Map<Integer, Map<String, String>> results = new TreeMap<>();
    Set<Integer> awaited = new HashSet<>(errands.keySet());
    errands.forEach((place, errand) -> {
      Member node =
          live.isEmpty()
              ? context.self
              : byAddress.getOrDefault(addresses.get(place), live.get(place % live.size()));
      var sent =
          new Sent(
              node,
              errand,
              result -> {
                result.ifPresent(tickets -> results.put(place, tickets));
                if (awaited.remove(place) && awaited.isEmpty()) {
                  done.accept(results);
                }
              });
      open.put(sent.order.id(), sent);
      context.env.send(node, sent.order);
    });
  }

  public void receive(Member from, ControlMessage.ErrandNews news) {
    Sent sent = open.get(news.id());
    if (sent == null || !sent.node.equals(from)) {
      return;
    }
    sent.heardAt = context.now();
    if (news.tickets() != null) {
      open.remove(news.id());
      sent.ended.accept(Optional.of(news.tickets()));
    } else if (news.failure() != null) {
      // A sink's words may quote a record. If the leader fails too, its status has them.
      giveUp(sent, "it failed there");
    } else if (news.steps() != sent.steps) {
      sent.steps = news.steps();
      sent.movedAt = context.now();
    }
  }

  public void disconnected(Member peer) {
    for (Sent sent : List.copyOf(open.values())) {
      if (sent.node.equals(peer)) {
        giveUp(sent, "its connection closed");
      }
    }
  }

  public void tick() {
    long now = context.now();
    shunnedUntil.values().removeIf(until -> now >= until);
    for (Sent sent : List.copyOf(open.values())) {
      boolean silent = context.silentSince(sent.heardAt, Context.SILENCE_MILLIS);
      boolean stuck = now - sent.movedAt > STUCK_MILLIS && !sent.node.equals(context.self);
      if (silent || stuck) {
        shunnedUntil.put(sent.node, now + SHUNNED_MILLIS);
        giveUp(sent, silent ? "it has gone silent" : "it is getting nowhere");
      } else if (now - sent.sentAt >= Context.BEAT_MILLIS) {
        sent.sentAt = now;
        context.env.send(sent.node, sent.order);
      }
    }
  }

  private void giveUp(Sent sent, String why) {
    open.remove(sent.order.id());
    if (context.now() >= warnAt) {
      warnAt = context.now() + WARNING_MILLIS;
      Destination to = sent.order.errand().to();
      LOG.warn(
          "The leader of {} publishes {}'s share of '{}' itself: {}",
          to.pipeline(),
          sent.node,
          to.output(),
          why);
    }
    sent.ended.accept(Optional.empty());
  }
}
