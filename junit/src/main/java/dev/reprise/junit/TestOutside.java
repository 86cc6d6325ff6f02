package dev.reprise.junit;

import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.Origin;
import dev.reprise.capture.log.OutsideReadings;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.effects.ContextLoader;
import dev.reprise.effects.RecordedOutside;
import dev.reprise.engine.output.Outbox;
import dev.reprise.replay.Answers;
import java.time.Instant;
import java.util.SplittableRandom;

/** A test's clock, random values and answers, none of which depends on when or where it runs. */
final class TestOutside {
  final Answers answers = new Answers();
  long clock = Instant.parse("2000-01-01T00:00:00Z").toEpochMilli();
  long stoppedMillis;
  private SplittableRandom seeds = new SplittableRandom(0);

  TestOutside seeded(long seed) {
    seeds = new SplittableRandom(seed);
    return this;
  }

  /** It is not keyed: a test's values are no secret, and those that it approved must stay. */
  Origin origin() {
    return new Origin(clock, seeds.nextLong(), seeds.nextLong(), false);
  }

  void around(LogHeader header, Outbox outbox, ClassLoader loader, Runnable cause) {
    var outside = new RecordedOutside(header);
    outside.supply(this::answer);
    outside.play(Bytes.EMPTY, outbox::events);
    outside.enter();
    try (var _ = new ContextLoader(loader)) {
      cause.run();
    } finally {
      outside.leave();
    }
  }

  private OutsideReadings.Answer answer(OutsideReadings.Question question) {
    OutsideReadings.Answer answer = answers.to(question);
    if (answer == null) {
      throw new AssertionError("the code asked " + question + "; say what it gets with answering");
    }
    return answer;
  }
}
