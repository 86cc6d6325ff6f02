package dev.reprise.bench.suite;

import dev.reprise.bench.ordinary.wire.AdClick;
import dev.reprise.bench.ordinary.wire.Attributed;
import dev.reprise.bench.ordinary.wire.Impression;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.apache.avro.io.EncoderFactory;
import org.apache.avro.specific.SpecificRecordBase;

/**
 * A quarter of the events are clicks on an impression of the last 35 s, and count within 30 s of
 * it.
 */
record JoinWorkload(long seed, int events) implements Workload {
  private static final int RECENT = 35_000 * Draws.EVENTS_A_MILLI;
  private static final long REACH_MILLIS = 30_000;

  @Override
  public List<String> inputs() {
    return List.of("impressions", "adclicks");
  }

  @Override
  public void make(int event, BiConsumer<String, byte[]> to) {
    if (isClick(event)) {
      var draws = new Draws(seed, event);
      to.accept(
          "adclicks",
          avro(
              new AdClick(
                  clicked(event).getImpressionId(),
                  draws.time,
                  draws.below(1920),
                  draws.below(1080))));
    } else {
      to.accept("impressions", avro(impression(event)));
    }
  }

  private boolean isClick(int event) {
    return event >= 1000 && new Draws(~seed, event).below(4) == 0;
  }

  private Impression clicked(int click) {
    int event = click - 1 - new Draws(seed + 1, click).below(Math.min(click, RECENT));
    while (isClick(event)) {
      event--;
    }
    return impression(event);
  }

  private Impression impression(int event) {
    var draws = new Draws(seed, event);
    List<String> segments = new ArrayList<>();
    for (int left = draws.below(5); left > 0; left--) {
      segments.add("seg-" + draws.skewed(300));
    }
    return new Impression(
        draws.id(event),
        draws.time,
        Draws.userId(draws.user),
        "campaign-" + draws.skewed(5000),
        "site" + draws.skewed(20_000) + ".example",
        (long) draws.skewed(5_000_000),
        draws.below(10) == 0 ? null : draws.oneOf(Draws.COUNTRIES),
        segments);
  }

  @Override
  public void check(Published published) throws IOException {
    published
        .tally("out")
        .expect(
            "out",
            IntStream.range(0, events)
                .parallel()
                .filter(this::isClick)
                .mapToObj(this::result)
                .reduce(Tally.NONE, Tally::plus));
  }

  private Tally result(int click) {
    Impression shown = clicked(click);
    long delay = new Draws(seed, click).time - shown.getTs();
    return delay < 0 || delay > REACH_MILLIS
        ? Tally.NONE
        : Tally.of(
            avro(
                new Attributed(
                    shown.getImpressionId(),
                    shown.getUserId(),
                    shown.getCampaign(),
                    shown.getBidMicros(),
                    delay,
                    shown.getSegments())));
  }

  private static byte[] avro(SpecificRecordBase record) {
    var bytes = new ByteArrayOutputStream();
    try {
      record.customEncode(EncoderFactory.get().directBinaryEncoder(bytes, null));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }
}
