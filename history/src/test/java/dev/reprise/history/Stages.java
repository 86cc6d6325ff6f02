package dev.reprise.history;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.Windows;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Bank.Payment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;

/**
 * Up to three operators on one ordered file, each chosen by a parameter. Their lines show their
 * timers and watermarks, and depend on nothing but the file, so a real run is the model for a
 * trial. Only a "ticket" is random, which shows whether its timer kept its place in the log.
 */
public class Stages extends Bank {
  @Override
  public void define(Pipeline pipeline) {
    var none = pipeline.read("in", Payment.class).untimed();
    List.of("large", "posted", "turnover").forEach(none::writeTo);
    var _ = pipeline.parameter("unused", "");
    // Each task defines the pipeline as it starts. The empty one waits until this file exists.
    Path gate = Path.of(pipeline.parameter("gate", "/"));
    String gated = "/" + pipeline.parameter("gated", "file[1]");
    while (Thread.currentThread().getName().endsWith(gated) && !Files.exists(gate)) {
      LockSupport.parkNanos(1_000_000);
    }
    long least = Long.parseLong(pipeline.parameter("least", "0"));
    Flow<Payment> flow =
        pipeline
            .read("file", Payment.class)
            .eventTime(
                Payment::ts, Duration.ofMillis(Long.parseLong(pipeline.parameter("lag", "0"))))
            .filter(it -> it.amount() >= least);
    for (String name : List.of("a", "b", "c")) {
      String[] stage = pipeline.parameter(name, "none").split(" ", -1);
      flow = stage(flow, name, stage[0], stage.length == 1 ? 0 : Long.parseLong(stage[1]));
    }
    if (!gated.equals("/file[1]")) {
      // The first result lets any other gated task start.
      flow = flow.filter(_ -> gate.toFile().mkdir() || Files.exists(gate));
    }
    flow.writeTo("running");
  }

  private static KeyedFlow<String, Payment> side(Flow<Payment> flow, int remainder) {
    return flow.filter(it -> it.amount() % 2 == remainder).keyBy(Payment::account);
  }

  private static Flow<Payment> stage(Flow<Payment> flow, String name, String kind, long number) {
    return switch (kind) {
      case "none" -> flow;
      case "thin" ->
          flow.keyBy(Payment::account)
              .process(
                  name,
                  Long.class,
                  Payment.class,
                  (it, state, out) -> {
                    if (state.set(state.orElse(0L) + 1) % number != 0) {
                      out.emit(it);
                    }
                  });
      case "quiet" ->
          flow.keyBy(Payment::account)
              .process(
                  name,
                  Long.class,
                  Payment.class,
                  (it, state, out) -> {
                    state.set(state.orElse(0L) + 1);
                    state.wakeAt(state.time() + number);
                    out.emit(
                        new Payment(
                            it.id(),
                            it.account(),
                            it.branch(),
                            Math.min(state.watermark(), 1L << 40),
                            it.amount()));
                  },
                  (account, state, out) ->
                      out.emit(
                          new Payment(
                              state.time(),
                              account,
                              name,
                              Math.min(state.watermark(), 1L << 40),
                              state.remove().intValue())));
      case "ticket" ->
          flow.keyBy(Payment::account)
              .process(
                  name,
                  Long.class,
                  Payment.class,
                  (_, state, _) -> state.wakeAt(state.time() + number),
                  (account, state, out) ->
                      out.emit(
                          new Payment(state.time(), account, UUID.randomUUID().toString(), 0, 0)));
      case "window" ->
          flow.keyBy(Payment::account)
              .window(Windows.tumbling(Duration.ofMillis(number)))
              .aggregate(
                  name,
                  Payment.class,
                  Aggregate.count(),
                  (account, window, count) ->
                      new Payment(window.end(), account, name, 0, count.intValue()));
      case "step" -> flow.operator(name);
      case "spread" ->
          flow.keyBy(Payment::account)
              .window(Windows.tumbling(Duration.ofMillis(number)))
              .spreading(it -> it.hashCode() % 2 == 0)
              .aggregate(
                  name,
                  Payment.class,
                  Aggregate.count(),
                  (account, window, count) ->
                      new Payment(window.end(), account, name, 0, count.intValue()));
      case "session" ->
          flow.keyBy(Payment::account)
              .sessions(Duration.ofMillis(number))
              .aggregate(
                  name,
                  Payment.class,
                  Aggregate.count(),
                  (account, window, count) ->
                      new Payment(window.end(), account, name, 0, count.intValue()));
      case "sorted" ->
          flow.keyBy(Payment::account)
              .inTimeOrder(_ -> {})
              .process(
                  name,
                  Long.class,
                  Payment.class,
                  (it, state, out) ->
                      out.emit(
                          new Payment(
                              state.time(),
                              it.account(),
                              name,
                              0,
                              state.set(state.orElse(0L) + 1).intValue())));
      case "lapsing" ->
          flow.keyBy(Payment::account)
              .expireAfter(Duration.ofMillis(number))
              .process(
                  name,
                  Long.class,
                  Payment.class,
                  (it, state, out) ->
                      out.emit(
                          new Payment(
                              it.id(),
                              it.account(),
                              name,
                              0,
                              state.set(state.orElse(0L) + 1).intValue())));
      case "pairs" ->
          side(flow, 0)
              .join(side(flow, 1), Duration.ZERO, Duration.ofMillis(number))
              .leftOuter(name, Payment.class, (left, right) -> right == null ? left : right);
      case "inner" ->
          side(flow, 0)
              .join(side(flow, 1), Duration.ZERO, Duration.ofMillis(number))
              .inner(
                  name,
                  Payment.class,
                  (left, right) ->
                      new Payment(right.id(), right.account(), name, 0, left.amount() / 2));
      case "shared" ->
          side(flow, 0)
              .join(side(flow, 1), Windows.tumbling(Duration.ofMillis(number)))
              .inner(name, Payment.class, (_, right) -> right);
      case "last" ->
          flow.keyBy(_ -> "all")
              .window(Windows.tumbling(Duration.ofMillis(number)))
              .aggregate(
                  name,
                  Payment.class,
                  new Aggregate<Payment, Payment>(Payment.class, it -> it, (_, later) -> later),
                  (_, _, last) -> last);
      default -> throw new IllegalArgumentException(kind);
    };
  }
}
