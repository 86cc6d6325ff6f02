package dev.reprise.cluster.control;

import dev.reprise.connect.sink.PublishingErrand;
import dev.reprise.protocol.Context;
import dev.reprise.protocol.ControlMessage;
import dev.reprise.protocol.ControlMessage.ErrandNews;
import dev.reprise.protocol.Environment;
import dev.reprise.protocol.Member;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Does the errands that leaders give this node, each once however often it is asked. */
final class ErrandRunner {
  /** How long an errand that has ended is remembered for a leader that missed the news. */
  private static final long KEPT_MILLIS = 2 * Context.SILENCE_MILLIS;

  private record Key(Member leader, long id) {}

  private static final class Run {
    final AtomicLong steps = new AtomicLong();
    @Nullable ErrandNews end;
    long endedAt;
  }

  private final Context context;
  private final Map<Key, Run> runs = new HashMap<>();

  ErrandRunner(Context context) {
    this.context = context;
  }

  void receive(Member leader, ControlMessage.DoErrand order) {
    var key = new Key(leader, order.id());
    Run run = runs.get(key);
    if (run == null) {
      start(key, order.errand());
    } else {
      context.env.send(
          leader, run.end != null ? run.end : new ErrandNews(key.id, run.steps.get(), null, null));
    }
  }

  private void start(Key key, PublishingErrand errand) {
    var run = new Run();
    runs.put(key, run);
    Environment env = context.env;
    Runnable progress = run.steps::incrementAndGet;
    Runnable work =
        () ->
            env.io(
                () -> env.outputs().run(errand, env::sink, env.threads(), progress),
                tickets -> end(key, run, new ErrandNews(key.id, 0, tickets, null)),
                failure -> end(key, run, new ErrandNews(key.id, 0, null, failure.toString())));
    var _ = env.outputs().prepare(errand, progress).thenRun(() -> env.schedule(0, work));
  }

  private void end(Key key, Run run, ErrandNews news) {
    run.end = news;
    run.endedAt = context.now();
    context.env.send(key.leader, news);
  }

  void tick() {
    runs.values().removeIf(run -> run.end != null && context.silentSince(run.endedAt, KEPT_MILLIS));
    Runnable sweep = context.env.outputs().sweep();
    if (sweep != null) {
      context.env.io(Executors.callable(sweep, true)::call, _ -> {}, _ -> {});
    }
  }
}
