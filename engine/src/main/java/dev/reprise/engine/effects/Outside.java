package dev.reprise.engine.effects;

import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.Origin;
import dev.reprise.capture.log.Readings.Answer;
import dev.reprise.capture.log.Readings.Question;
import java.nio.charset.Charset;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The one door through which a task's events reach the clock, random values, the default zone and
 * locale, and lookups. Whoever drives a task has one {@link #enter} around each cause, and the
 * pipeline's code finds it by its thread. Elsewhere that code gets the JVM's own.
 */
public abstract class Outside {
  private static final ThreadLocal<@Nullable Outside> CURRENT = new ThreadLocal<>();
  private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;
  private static final Origin UNRECORDED = new Origin(0, 0, 0);

  private Origin origin = UNRECORDED;
  private Map<String, String> environment = Map.of();
  private @Nullable ZoneId zone;
  private @Nullable Locale locale;

  private long drawingEvent;
  private long draws;

  public Outside() {}

  static @Nullable Outside current() {
    return CURRENT.get();
  }

  /** Takes an epoch's seed, zone and locale. */
  public final void begin(LogHeader header) {
    origin = Objects.requireNonNullElse(header.origin(), UNRECORDED);
    environment = header.environment();
    zone = null;
    locale = null;
    draws = 0;
  }

  public final void enter() {
    CURRENT.set(this);
  }

  public final void leave() {
    CURRENT.set(null);
  }

  /** The number that production gave the event being handled, or a negative one if it had none. */
  protected abstract long event();

  protected abstract long millis();

  /** Says that the code has been blocked, so that the clock has moved on. */
  void waited() {}

  /** Says that all of these are about to be asked. */
  protected void expect(DeclaredLookup<?, ?> lookup, List<Question> questions) {}

  protected abstract Answer answer(DeclaredLookup<?, ?> lookup, Question question);

  /** Whether the log is of release 0.1.0, which ran classes as they were. */
  @SuppressWarnings("ReferenceEquality")
  final boolean predatesRedirects() {
    return origin == UNRECORDED;
  }

  /** A function of the seed, the event and how many it has drawn. Draws use each half in turn. */
  final long nextLong() {
    long event = event();
    draws = event == drawingEvent ? draws + 1 : 1;
    drawingEvent = event;
    long seed = (draws & 1) == 0 ? origin.seedLow() : origin.seedHigh();
    return mix(mix(seed + event * GOLDEN_GAMMA) + draws * GOLDEN_GAMMA);
  }

  /** The finalizer of SplitMix64. */
  private static long mix(long z) {
    z = (z ^ (z >>> 30)) * 0xBF58476D1CE4E5B9L;
    z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
    return z ^ (z >>> 31);
  }

  final ZoneId zone() {
    if (zone == null) {
      zone = ZoneId.of(environment.getOrDefault("zone", "UTC"));
    }
    return zone;
  }

  final Locale locale() {
    if (locale == null) {
      locale = Locale.forLanguageTag(environment.getOrDefault("locale", "und"));
    }
    return locale;
  }

  final Charset charset() {
    return Charset.forName(environment.getOrDefault("charset", "UTF-8"));
  }
}
