package dev.reprise.cluster.control;

import static dev.reprise.protocol.Context.BEAT_MILLIS;
import static dev.reprise.protocol.Context.SILENCE_MILLIS;

import dev.reprise.protocol.Context;
import dev.reprise.protocol.ControlMessage.Canvass;
import dev.reprise.protocol.ControlMessage.Canvassed;
import dev.reprise.protocol.ControlMessage.Missed;
import dev.reprise.protocol.FailureDetector;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.OpenRequest;
import dev.reprise.protocol.Padding;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.protocol.Term;
import dev.reprise.store.Outages;
import dev.reprise.store.Store;
import dev.reprise.store.Urgency;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the controller, and claims the next {@link Term} when it is gone.
 *
 * <p>Two controllers at once would cost restarts, never safety. A node that merely can't reach the
 * controller must still not unseat it, or the two sides of a partition would take turns for ever.
 * So a node claims only if most of the electors have lost the controller too, which is quick, or if
 * the controller's pulse in the store has stopped.
 */
final class Election {
  private static final Logger LOG = LoggerFactory.getLogger(Election.class);

  /** Only the oldest few nodes canvass, so that a large cluster's election is no storm. */
  private static final int ELECTORS = 6;

  /** While the controller talks, the other nodes only check that they can reach the store. */
  private static final int WATCHERS = 16;

  private static final long PULSE_MILLIS = 1_000;
  private static final long QUIET_POLL_MILLIS = 3_000;

  private static final int MOST_POLLS = 24;

  private final Context context;
  private final Consumer<Term> changed;
  private final Runnable polled;
  private final Set<Member> supporters = new HashSet<>();

  /** When each elector last said that it had lost the controller. */
  private final Map<Member, Long> agreedAt = new HashMap<>();

  private @Nullable Term term;

  /** Watches the controller. */
  private final FailureDetector detector;

  /** Whether the connection to the controller has failed since it last spoke. */
  private boolean closed;

  /** Until then a pressed attempt waits for the controller, so a short silence is enough. */
  private long pressedUntil;

  private long pulseSeenAt;
  private long polledAt = -QUIET_POLL_MILLIS;
  private long canvassedAt = -BEAT_MILLIS;
  private int polls;
  private boolean claiming;

  private long pulses = 1;

  /** When the latest pulse that has returned was begun, and the latest that was written. */
  private long pulseTriedAt = -1;

  private long pulseWrittenAt = -1;

  Election(Context context, Consumer<Term> changed, Runnable polled) {
    this.polled = polled;
    this.context = context;
    detector = new FailureDetector(context);
    this.changed = changed;
  }

  @Nullable Term term() {
    return term;
  }

  /** How long ago the controller last spoke. */
  long silentMillis() {
    return term == null ? 0 : detector.silentMillis(term.controller());
  }

  /**
   * Whether the controller is gone by its pulse too, so that its successor awaits the store. A node
   * that is cut off sees no pulse either, so the store or most electors must bear it out.
   */
  boolean isVacant() {
    return lost()
        && context.now() - pulseSeenAt > SILENCE_MILLIS
        && (context.storeSilentMillis() <= SILENCE_MILLIS || mostHaveLatelyAgreed());
  }

  /** Whether it has not heard the controller for that long, and most electors may have. */
  boolean isAloneInMissingItFor(long millis) {
    return lost() && silentMillis() > millis && !mostHaveLatelyAgreed();
  }

  private boolean mostHaveLatelyAgreed() {
    agreedAt.values().removeIf(time -> context.now() - time > SILENCE_MILLIS);
    return 2 * agreedAt.size() > electors().size() + 1;
  }

  void tick() {
    // A full store refuses the pulse, which says nothing against a controller that still talks.
    if (context.storeFull() && !lost()) {
      pulseSeenAt = context.now();
    }
    boolean leading = term != null && term.controller().equals(context.self);
    boolean uneasy = term == null || lost() || silentMillis() > Context.SHORT_SILENCE_MILLIS;
    // A new controller calls every node, so in a large cluster they need not all rush to the store.
    long eager =
        Math.clamp(10L * context.roster().members().size(), BEAT_MILLIS, QUIET_POLL_MILLIS);
    long interval = leading ? PULSE_MILLIS : uneasy ? eager : QUIET_POLL_MILLIS;
    // A request may hang for long after the store is back, and must not make this node look cut
    // off.
    if (polls < MOST_POLLS
        && context.now() - polledAt >= (polls == 0 ? interval : QUIET_POLL_MILLIS)) {
      Store store = context.env.store();
      Term known = term;
      if (known == null || (uneasy && !leading)) {
        poll(() -> Term.current(store));
      } else if (leading) {
        pulse(known);
      } else if (watchesPulse()) {
        poll(() -> Optional.of(known.reread(store)));
      } else {
        ping(known);
      }
      // If only the pulse's server is down, its watchers must not look cut off to the others.
      if (known != null
          && context.storeSilentMillis() > SILENCE_MILLIS
          && (leading || watchesPulse())) {
        ping(known);
      }
    }
    // A node is soon to be called cut off, which a few late or refused requests must not bring
    // about.
    if (term != null
        && polls < MOST_POLLS
        && context.storeSilentMillis() > SILENCE_MILLIS
        && context.storeSilentMillis() < Context.STORE_SILENCE_MILLIS
        && context.now() - polledAt >= BEAT_MILLIS) {
      ping(term);
    }
    if (context.now() - canvassedAt >= BEAT_MILLIS) {
      canvass();
    }
  }

  /** Answers a {@link Request.Pulse}, or gives null while it writes one. */
  @Nullable Reply prove(OpenRequest question) {
    Term known = term;
    if (known == null) {
      return null;
    }
    boolean leading = known.controller().equals(context.self);
    if (!leading || pulseTriedAt >= question.askedAt() || question.overdue()) {
      return new Reply.Pulsed(known, leading && pulseWrittenAt >= question.askedAt());
    }
    if (polls == 0 || (polls < MOST_POLLS && context.now() - polledAt >= PULSE_MILLIS)) {
      pulse(known);
    }
    return null;
  }

  /** Notes that the controller of term {@code number} spoke, and says whether to obey it. */
  boolean heard(Member controller, long number, int level) {
    learn(new Term(number, controller, 0, level));
    if (term == null || term.number() != number || !term.controller().equals(controller)) {
      return false;
    }
    detector.heard(controller);
    closed = false;
    supporters.clear();
    return true;
  }

  void disconnected(Member peer) {
    supporters.remove(peer);
    if (term != null && peer.equals(term.controller()) && !closed) {
      closed = true;
      canvass();
    }
  }

  /** Tells those who could replace it that a pressed attempt's leader is silent. */
  void reportMissed(Member leader) {
    if (term != null) {
      List<Member> judges =
          leader.equals(term.controller()) ? electors() : List.of(term.controller());
      judges.forEach(judge -> context.env.send(judge, new Missed(leader)));
    }
  }

  void missed(Member leader) {
    if (term != null && leader.equals(term.controller())) {
      pressedUntil = context.now() + 2 * BEAT_MILLIS;
      if (context.now() - canvassedAt >= Context.TICK_MILLIS / 2) {
        canvass();
      }
    }
  }

  void receive(Member from, Canvass canvass) {
    boolean lost = term != null && term.number() == canvass.term() && lost();
    context.env.send(from, new Canvassed(canvass.term(), lost));
  }

  void receive(Member from, Canvassed answer) {
    if (term != null && term.number() == answer.term() && answer.lost()) {
      agreedAt.put(from, context.now());
      if (electors().contains(context.self)) {
        supporters.add(from);
        count();
      }
    } else {
      supporters.remove(from);
    }
  }

  private boolean lost() {
    long limit = context.now() < pressedUntil ? Context.SHORT_SILENCE_MILLIS : SILENCE_MILLIS;
    return term != null
        && !term.controller().equals(context.self)
        && (closed || detector.isSilent(term.controller(), limit));
  }

  /** None unless this node has had a roster from the present controller. */
  private List<Member> electors() {
    Term current = term;
    return current == null || context.roster().term() != current.number()
        ? List.of()
        : context.roster().members().stream()
            .filter(member -> !member.equals(current.controller()))
            .limit(ELECTORS)
            .toList();
  }

  private void canvass() {
    if (lost() && electors().contains(context.self)) {
      askElectors();
    }
  }

  /** Finds out what the electors think, though this node may not be one. */
  void inquire() {
    if (context.now() - canvassedAt >= BEAT_MILLIS
        && context.storeSilentMillis() > SILENCE_MILLIS) {
      askElectors();
    }
  }

  private void askElectors() {
    if (term == null || !lost()) {
      return;
    }
    canvassedAt = context.now();
    for (Member elector : electors()) {
      context.env.send(elector, new Canvass(term.number()));
    }
  }

  private void count() {
    int electors = electors().size();
    // Of two nodes neither is a majority, but a connection that closes on a talker means a death.
    boolean alone =
        electors == 1
            && closed
            && silentMillis() <= Context.SHORT_SILENCE_MILLIS
            && !context.isWaking();
    if (lost() && (2 * supporters.size() > electors + 1 || alone)) {
      claim();
    }
  }

  /** Whether this node is one of a few, spread over the roster, that read the pulse. */
  private boolean watchesPulse() {
    List<Member> members = context.roster().members();
    int place = members.indexOf(context.self);
    return place < 0 || place % Math.ceilDiv(members.size(), WATCHERS) == 0;
  }

  private void ping(Term known) {
    Store store = context.env.store();
    poll(() -> {
      store.ping(known.name());
      return Optional.empty();
    });
  }

  private void pulse(Term known) {
    Store store = context.env.store();
    long wall = context.env.wallMillis();
    long begunAt = context.now();
    long count = ++pulses;
    List<Member> heirs = electors();
    poll(
        () -> Optional.of(known.pulse(store, wall, count, heirs)),
        found -> {
          pulseTriedAt = Math.max(pulseTriedAt, begunAt);
          if (found
              .filter(it -> it.number() == known.number() && it.pulses() >= count)
              .isPresent()) {
            pulseWrittenAt = Math.max(pulseWrittenAt, begunAt);
          }
          polled.run();
        });
  }

  private void poll(Outages.Call<Optional<Term>> read) {
    poll(read, _ -> {});
  }

  private void poll(Outages.Call<Optional<Term>> read, Consumer<Optional<Term>> then) {
    polls++;
    long begunAt = context.now();
    polledAt = begunAt;
    context.env.io(
        () -> Urgency.PROBE.call(read),
        found -> {
          polls--;
          context.storeAnswered();
          found.ifPresent(this::learn);
          if (term == null || (found.isPresent() && abandoned(term, begunAt))) {
            claim();
          }
          then.accept(found);
        },
        failure -> {
          polls--;
          LOG.debug("Can't read the controller's term: {}", failure.toString());
          then.accept(Optional.empty());
        });
  }

  /** Whether the pulse that a poll has just read shows the controller to be gone. */
  private boolean abandoned(Term current, long readAt) {
    Member controller = current.controller();
    if (controller.equals(context.self)) {
      return false;
    }
    long still = Math.min(readAt - pulseSeenAt, context.storeSteadyMillis());
    // A starting node has no pulses to compare, and trusts the clocks rather than wait for some.
    boolean longDead =
        closed
            && context.roster().members().isEmpty()
            && current.pulseMillis() > 0
            && context.env.wallMillis() - current.pulseMillis() > 3 * PULSE_MILLIS;
    long limit = context.patience.millis(lost() ? SILENCE_MILLIS : Context.STORE_SILENCE_MILLIS);
    return longDead
        || controller.address().equals(context.self.address())
        || still > (closed ? 3 * PULSE_MILLIS : limit);
  }

  private void claim() {
    claim(term == null ? context.env.firstLevel() : context.level.get());
  }

  /**
   * Claims the next term. A controller succeeds itself to raise the level, so a raise is either
   * what every later term follows, or loses to a rival and never happens.
   */
  void claim(int level) {
    if (claiming) {
      return;
    }
    claiming = true;
    var mine =
        new Term(
            term == null ? 1 : term.number() + 1, context.self, context.env.wallMillis(), level);
    Store store = context.env.store();
    context.env.io(
        () -> Padding.spendOn(store, () -> mine.claim(store)),
        winner -> {
          claiming = false;
          learn(winner);
        },
        failure -> {
          claiming = false;
          LOG.debug("Can't stand for controller: {}", failure.toString());
        });
  }

  private void learn(Term found) {
    if (!context.level.reach(found.level())) {
      context.env.quit(context.level.refusalToRun(found.level()));
    } else if (term == null || found.number() > term.number()) {
      LOG.info("{} is the controller, in term {}", found.controller(), found.number());
      term = found;
      detector.watchOnly(List.of(found.controller()));
      detector.heard(found.controller());
      pulseSeenAt = context.now();
      closed = false;
      supporters.clear();
      changed.accept(found);
    } else if (found.number() == term.number() && found.pulseMillis() != 0 && !found.equals(term)) {
      term = found;
      pulseSeenAt = context.now();
    }
  }
}
