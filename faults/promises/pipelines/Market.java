package com.example;

import static java.time.Duration.ofMillis;

import dev.reprise.api.*;
import java.util.Map;

/**
 * Runs every kind of operator on three inputs: orders, pays and rules. market.py does the same
 * sums.
 *
 * <p>Parameters: v is a version, which only labels lines; life is the lifetime of the books' state,
 * in milliseconds; reach stretches their timers; pad gives each stored element that many bytes. A
 * second jar is built with the comments called WIDE replaced, so that an upgrade between the two
 * rewrites all state.
 */
public final class Market implements PipelineDefinition {
  public record Event(long id, String key, long ts, long amount) {}

  public record Kept(long id, long ts /*WIDE*/) {
    static Kept of(Event e) {
      return new Kept(e.id(), e.ts() /*wide*/);
    }
  }

  public record Item(long id, byte[] pad /*WIDE*/) {}

  public record Tab(long n, long chain /*WIDE*/) {}

  public record Rule(long n, long chain /*WIDE*/) {}

  public record Watch(long n, long last) {}

  public record Answer(long echo, long nonce) {}

  public record Entry(long id, String key, long ts, long n, long last, long v) {}

  public record Pair(String key, long o, long p, long at) {}

  public record Span(String key, long start, long end, long count, long sum) {}

  /**
   * What an event found. `seen` is n, chain, the list's size and first, the map's size and entry,
   * the total, the timers, and a scan.
   */
  public record Line(
      String key,
      String kind,
      long id,
      long ts,
      long wm,
      long clock,
      long[] seen,
      long[] rule,
      long[] answer) {}

  static final StateField<ListState<Item>> LIST = StateField.list("list", Item.class);
  static final StateField<MapState<Long, Item>> MAP = StateField.map("map", Long.class, Item.class);
  static final StateField<TotalState<Long, Long>> TOTAL =
      StateField.total("total", Aggregate.<Long>sum(it -> it));
  static final StateField<TimerState<Long>> DUE = StateField.timers("due", Long.class);
  static final StateField<TimerState<Long>> BELLS = StateField.clockTimers("bells", Long.class);

  @Override
  public void define(Pipeline p) {
    long v = Long.parseLong(p.parameter("v", "0"));
    long life = Long.parseLong(p.parameter("life", "6000"));
    long reach = Long.parseLong(p.parameter("reach", "1"));
    int pad = Integer.parseInt(p.parameter("pad", "0"));

    // Each input ends with an event an hour ahead, which fires the far timers.
    var orders =
        p.read("events", Event.class).allowFutureTimes().eventTime(Event::ts, ofMillis(1000));
    var pays = p.read("pays", Event.class).allowFutureTimes().eventTime(Event::ts, ofMillis(1000));
    Broadcast<String, Rule> rules =
        p.read("rules", Event.class)
            .allowFutureTimes()
            .eventTime(Event::ts, ofMillis(1000))
            .keyBy(Event::key)
            .broadcast(
                "table",
                Rule.class,
                (change, old) ->
                    change.amount() % 10 == 0
                        ? null
                        : new Rule(
                            change.id(),
                            link(old == null ? 1 : old.chain(), change.id()) /*wide*/));
    Lookup<Long, Answer> oracle =
        p.lookup("oracle", Long.class, Answer.class)
            .retries(0)
            .calling(question -> {
              long nonce = System.nanoTime() / 1000 % 1000;
              if (nonce % 3 == 0) Thread.sleep(1);
              if (nonce == 7) throw new IllegalStateException("not now");
              return nonce == 8 ? null : new Answer(question, nonce);
            });

    // A plain process with one timer, which a kernel can run.
    orders
        .keyBy(Event::key)
        .process(
            "post",
            Watch.class,
            Entry.class,
            (order, state, out) -> {
              var old = state.orElse(new Watch(0, 0));
              state.set(new Watch(old.n() + 1, order.id()));
              state.wakeAt(order.ts() + order.amount() * 3 * reach);
              out.emit(new Entry(order.id(), order.key(), order.ts(), old.n(), old.last(), v));
            },
            (key, state, out) -> {
              var old = state.remove();
              out.emit(new Entry(0, key, state.time(), old.n(), old.last(), v));
            })
        .writeTo("entries");

    var pairs =
        orders
            .keyBy(Event::key)
            .mapValues(Kept.class, Kept::of)
            .join(
                pays.keyBy(Event::key).mapValues(Kept.class, Kept::of),
                ofMillis(-100),
                ofMillis(300))
            .lateTo("late-orders", "late-pays")
            .leftOuter(
                "settle",
                Pair.class,
                (o, pay) -> new Pair("", o.id(), pay == null ? 0 : pay.id(), 0));
    pairs.writeTo("pairs");
    pairs
        .keyBy(pair -> "p" + pair.o() % 5)
        .window(Windows.tumbling(ofMillis(1000)))
        .lateTo("late-pairs")
        .aggregate(
            "paired",
            Span.class,
            Aggregate.<Pair>count(),
            Aggregate.sum(pair -> pair.o() + 3 * pair.p()),
            Market::span)
        .writeTo("paired");

    orders
        .filter(it -> it.id() % 4 == 0)
        .keyBy(Event::key)
        .join(
            pays.filter(it -> it.id() % 4 == 0).keyBy(Event::key),
            Windows.sliding(ofMillis(1000), ofMillis(500)))
        .allowLateness(ofMillis(700))
        .lateTo("late-lefts", "late-rights")
        .leftOuter(
            "meet",
            Pair.class,
            (o, pay, window) -> new Pair("", o.id(), pay == null ? 0 : pay.id(), window.start()))
        .writeTo("met");

    orders
        .keyBy(Event::key)
        .sessions(order ->
            ofMillis(
                5 + order.amount() * order.amount() / 500 * (order.key().length() > 2 ? reach : 0)))
        .lateTo("late-visits")
        .aggregate(
            "visits", Span.class, Aggregate.<Event>count(), Aggregate.sum(Event::id), Market::span)
        .writeTo("visits");
    pays.keyBy(Event::key)
        .sessions(ofMillis(400))
        .allowLateness(ofMillis(1500))
        .lateTo("late-bursts")
        .aggregate(
            "bursts", Span.class, Aggregate.<Event>count(), Aggregate.sum(Event::id), Market::span)
        .writeTo("bursts");

    var ordered = new Book(true, rules, oracle, reach, pad);
    var lines =
        orders
            .keyBy(Event::key)
            .reading(rules)
            .keeping(LIST, MAP, TOTAL, DUE, BELLS)
            .expireAfter(ofMillis(life))
            .inTimeOrder("late-ordered")
            .process(
                "ordered",
                Tab.class,
                Line.class,
                (order, state, out) -> ordered.record("order", order, state, out),
                ordered::timer);
    lines.writeTo("ordered");
    lines
        .filter(line -> line.kind().equals("order"))
        .keyBy(line -> "s" + line.id() % 3)
        .window(Windows.sliding(ofMillis(6000), ofMillis(200)))
        .lateTo("late-slides")
        .aggregate(
            "slides", Span.class, Aggregate.<Line>count(), Aggregate.sum(Line::id), Market::span)
        .writeTo("slides");

    var free = new Book(false, rules, oracle, reach, pad);
    orders
        .keyBy(Event::key)
        .connect(pays.keyBy(Event::key))
        .reading(rules)
        .keeping(LIST, MAP, TOTAL, DUE, BELLS)
        .expireAfter(ofMillis(life))
        .process(
            "free",
            Tab.class,
            Line.class,
            (either, state, out) -> {
              switch (either) {
                case Either.Left(Event order) -> free.record("order", order, state, out);
                case Either.Right(Event pay) -> free.record("pay", pay, state, out);
              }
            },
            free::timer)
        .writeTo("free");
  }

  private static Span span(String key, Window window, Long count, Long sum) {
    return new Span(key, window.start(), window.end(), count, sum);
  }

  private static long link(long chain, long id) {
    return (chain * 1_000_003 + id) & ((1L << 40) - 1);
  }

  private record Book(
      boolean ordered,
      Broadcast<String, Rule> rules,
      Lookup<Long, Answer> oracle,
      long reach,
      int pad) {
    void record(String kind, Event e, KeyState<Tab> state, Emitter<Line> out) {
      long a = e.amount(), clock = System.currentTimeMillis();
      var old = state.orElse(new Tab(0, 1 /*wide*/));
      var rule = rules.get("r" + a % 7);
      long[] answer = a % 3 == 1 ? ask(a % 2 == 0 ? old.n() % 50 : a) : new long[0];
      out.emit(
          new Line(
              e.key(),
              kind,
              e.id(),
              state.time(),
              state.watermark(),
              clock,
              seen(state, a),
              rule == null ? new long[0] : new long[] {rule.n(), rule.chain()},
              answer));
      if (a % 7 != 0)
        state.set(
            new Tab(
                old.n() + 1,
                link(old.chain(), e.id() + (answer.length > 1 ? answer[1] : 0)) /*wide*/));
      if (a % 2 == 0) state.get(LIST).add(item(e.id()));
      if (a % 11 == 0) state.get(LIST).removeFirst();
      if (a == 999 && e.id() % 8 == 0) state.get(LIST).clear();
      state.get(MAP).put(a % 300, item(e.id()));
      if (a % 5 == 0) state.get(MAP).remove(a * 7 % 300);
      if (a % 13 == 0) state.get(TOTAL).add(e.id());
      if (a % 2 == 1)
        state
            .get(DUE)
            .set(a % 200, e.ts() + 1 + a * 4 * reach - (!ordered && a % 17 == 0 ? 4000 : 0));
      if (a % 9 == 0) state.get(DUE).cancel(a * 3 % 200);
      if (a % 6 == 0) state.wakeAt(e.ts() + 2500 * reach);
      if (a % 8 == 0) state.get(BELLS).set(a % 160, clock + a * 3);
      if (a % 19 == 0) state.get(BELLS).cancel(a * 8 % 160);
    }

    void timer(String key, KeyState<Tab> state, Emitter<Line> out) {
      long clock = System.currentTimeMillis();
      Long due = state.get(DUE).firing(), bell = state.get(BELLS).firing();
      long id = due != null ? due : bell != null ? bell : 0;
      long[] answer = id % 5 == 1 ? ask(id) : new long[0];
      out.emit(
          new Line(
              key,
              due != null ? "due" : bell != null ? "bell" : "wake",
              id,
              state.time(),
              state.watermark(),
              clock,
              bell != null && ordered ? new long[0] : seen(state, id),
              new long[0],
              answer));
      if (due != null && id % 3 == 0) state.get(MAP).remove(id);
      if (due != null && id % 10 == 1 && id < 1000)
        state.get(DUE).set(id + 1002, state.time() + 700);
      if (bell != null && !ordered && id % 3 == 0) state.get(LIST).add(item(id));
    }

    long[] ask(long question) {
      try {
        Answer answer = oracle.get(question);
        return answer == null ? new long[] {-2} : new long[] {answer.echo(), answer.nonce()};
      } catch (LookupFailed e) {
        return new long[] {-1};
      }
    }

    long[] seen(KeyState<Tab> state, long a) {
      var tab = state.orElse(new Tab(0, 1 /*wide*/));
      long scan = 0;
      if (a % 50 == 3) {
        for (Item item : state.get(LIST)) scan = link(scan, id(item));
        for (Map.Entry<Long, Item> entry : state.get(MAP))
          scan += entry.getKey() * id(entry.getValue());
      }
      Long total = state.get(TOTAL).get();
      return new long[] {
        tab.n(),
        tab.chain(),
        state.get(LIST).size(),
        id(state.get(LIST).first()),
        state.get(MAP).size(),
        id(state.get(MAP).get(a % 300)),
        total == null ? -1 : total,
        state.get(DUE).size(),
        scan
      };
    }

    Item item(long id) {
      var bytes = new byte[pad];
      for (long i = 0, seed = id; i < pad; i++)
        bytes[(int) i] =
            (byte) ((seed = seed * 6364136223846793005L + 1442695040888963407L) >>> 56);
      return new Item(id, bytes /*wide*/);
    }

    long id(Item item) {
      return item == null
          ? -1
          : java.util.Arrays.equals(item.pad(), item(item.id()).pad()) ? item.id() : -2;
    }
  }
}
