package dev.reprise.cluster.leader;

import dev.reprise.cluster.leader.OutputSinks.Target;
import dev.reprise.connect.sink.CommittedParts;
import dev.reprise.connect.sink.LostEpoch;
import dev.reprise.protocol.Environment;
import dev.reprise.store.manifest.Deliveries;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks a table that gets no records whether it still has those that it confirmed. */
final class QuietCheck {
  private static final Logger LOG = LoggerFactory.getLogger(QuietCheck.class);
  private static final long LEAST_PAUSE_MILLIS = 10_000;

  private final Environment env;
  private volatile @Nullable Target asked;
  private volatile long askedAt;
  private volatile long pauseMillis = LEAST_PAUSE_MILLIS;
  private volatile @Nullable Target lacking;

  QuietCheck(Environment env) {
    this.env = env;
  }

  /**
   * Throws if an empty epoch must not count as published. A table that is merely away holds none
   * up.
   *
   * @param last whether no epoch may follow, so that it can't be left for later
   */
  void run(
      History history,
      Target target,
      Epoch epoch,
      Deliveries before,
      boolean last,
      OutputSinks sinks)
      throws IOException {
    boolean due =
        last
            || !target.equals(asked)
            || target.equals(lacking)
            || env.monotonicMillis() - askedAt >= pauseMillis;
    if (!due || target.makesFiles() || before.of(target.output()).epoch() == 0) {
      return;
    }
    try {
      sinks.use(
          history,
          target,
          sink -> {
            Duration interval = sink.batchInterval();
            if (interval != null) {
              pauseMillis = Math.max(LEAST_PAUSE_MILLIS, interval.toMillis());
              sink.checkKept(
                  CommittedParts.of(env.store(), target.to(), history, epoch, before, List.of()));
            }
          });
      lacking = null;
    } catch (IOException | RuntimeException e) {
      if (e instanceof LostEpoch || target.equals(lacking)) {
        lacking = target;
        throw e;
      }
      LOG.debug("The output '{}' did not say what it has: {}", target.output(), e.toString());
    }
    asked = target;
    askedAt = env.monotonicMillis();
  }
}
