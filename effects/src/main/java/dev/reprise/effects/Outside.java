package dev.reprise.effects;

import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.Origin;
import dev.reprise.capture.log.OutsideReadings.Answer;
import dev.reprise.capture.log.OutsideReadings.Question;
import dev.reprise.data.record.Rule;
import dev.reprise.effects.OwnDefaults.Constant;
import dev.reprise.effects.OwnDefaults.Kind;
import dev.reprise.effects.OwnDefaults.Setting;
import dev.reprise.types.RulesInForce;
import java.nio.charset.Charset;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The one door through which a task's events reach the clock, random values, the default zone and
 * locale, and lookups. Whoever drives a task has one {@link #enter} around each cause, and the
 * pipeline's code finds it by its thread. Elsewhere that code gets the JVM's own.
 */
public abstract class Outside {
  private static final ThreadLocal<@Nullable Outside> CURRENT = new ThreadLocal<>();
  private static final Origin UNRECORDED = new Origin(0, 0, 0, false);

  private static final byte[] NO_SEED = {};

  private Origin origin = UNRECORDED;
  private Map<String, String> environment = Map.of();
  private @Nullable ZoneId zone;
  private @Nullable Locale locale;
  private long stoppedMillis;
  private boolean oldRules;
  private boolean oldValues;
  private boolean encodedCollections = true;

  private boolean ownDefaults = true;
  private long eventOfDefaults;
  private long defaultsRead;
  private boolean randomByEvent;
  private boolean seedsRecords;
  private @Nullable RandomDraws draws;

  /** Of the waiting record that the event is handling, if it has one. */
  private @Nullable RecordSeed recordSeed;

  private @Nullable BiConsumer<Origin, Origin.Drawn> drawListener;

  /** How many static initializers are running. Those of a log that is not keyed don't count. */
  private int initializers;

  private long initializersSince;

  final CallTape tape = new CallTape();

  public Outside() {}

  static @Nullable Outside current() {
    return CURRENT.get();
  }

  /** Whether questions are to be spelt as release 0.2.0 recorded them. */
  final boolean hasOldRules() {
    return oldRules;
  }

  /** If not, the log's zone and locale are the ones that the pipeline had set, or a neighbour. */
  final boolean allowsOwnDefaults() {
    return ownDefaults;
  }

  /** Takes an epoch's seed, zone and locale. */
  public final void begin(LogHeader header) {
    origin = Objects.requireNonNullElse(header.origin(), UNRECORDED);
    environment = header.environment();
    stoppedMillis = header.stoppedMillis();
    oldRules = header.hasOldRules();
    oldValues = !header.follows(Rule.STORED_VALUES);
    encodedCollections = header.follows(Rule.ENCODED_COLLECTIONS);
    randomByEvent = header.follows(Rule.RANDOM_BY_EVENT);
    seedsRecords = header.follows(Rule.RECORD_SEEDS);
    ownDefaults = header.follows(Rule.OWN_DEFAULTS);
    zone = null;
    locale = null;
    draws = null;
  }

  /**
   * {@link LogHeader#stoppedMillis} for the task that this thread runs, as of its last reading of
   * the clock, or else 0.
   */
  public static long stoppedMillis() {
    Outside outside = CURRENT.get();
    return outside == null ? 0 : outside.stopped();
  }

  /** It never falls below what the epoch began with. */
  long stopped() {
    return stoppedAtStart();
  }

  final long stoppedAtStart() {
    return stoppedMillis;
  }

  /** Adds a listener for each random value and its origin. It must precede the first value. */
  public final void watchDraws(@Nullable BiConsumer<Origin, Origin.Drawn> listener) {
    if (listener != null) {
      drawListener = drawListener == null ? listener : drawListener.andThen(listener);
    }
  }

  public final void enter() {
    CURRENT.set(this);
    RulesInForce.enter(!oldValues, encodedCollections);
  }

  public final void leave() {
    CURRENT.set(null);
    RulesInForce.leave();
  }

  /** Leaves the one that this thread has entered, if any, and returns it to be entered again. */
  public static @Nullable Outside stepOut() {
    Outside entered = CURRENT.get();
    CURRENT.set(null);
    RulesInForce.leave();
    return entered;
  }

  /** The number that production gave the event being handled, or a negative one if it had none. */
  protected abstract long event();

  /** Reads the event's clock. */
  protected abstract long millis();

  /** What the clock says, or about that, without counting as a read. */
  long peek() {
    return initializersSince;
  }

  final long now() {
    if (initializing()) {
      return peek() + (System.currentTimeMillis() - initializersSince);
    }
    return tape.isRunning() ? tape.read(CallTape.Kind.CLOCK, this::millis) : millis();
  }

  final void initializerBegan() {
    if (origin.keyed() && initializers++ == 0) {
      initializersSince = System.currentTimeMillis();
    }
  }

  final void initializerEnded() {
    if (origin.keyed()) {
      initializers--;
    }
  }

  final boolean initializing() {
    return initializers > 0;
  }

  /** Gives an event a default zone or locale, for which the code has set {@code own}. */
  Setting readDefault(Kind kind, Setting own) {
    return own;
  }

  /** The same for a static initializer. */
  Setting readForConstant(Constant constant, Setting own) {
    return own;
  }

  /** Counts a read of a default, and returns how many the event had made before it. */
  final long countDefaultRead(long event) {
    defaultsRead = defaultsReadBy(event);
    eventOfDefaults = event;
    return defaultsRead++;
  }

  final long defaultsReadBy(long event) {
    return event == eventOfDefaults ? defaultsRead : 0;
  }

  /** Must be called between causes, since an event's number comes again in the next epoch. */
  final void forgetDefaultsRead() {
    defaultsRead = 0;
  }

  /** Says that all of these are about to be asked. */
  protected void expect(DeclaredLookup<?, ?> lookup, List<Question> questions) {}

  protected abstract Answer answer(DeclaredLookup<?, ?> lookup, Question question);

  final Answer ask(DeclaredLookup<?, ?> lookup, Question question) {
    return tape.read(question, () -> answer(lookup, question));
  }

  /** Whether the log is of release 0.1.0, which ran classes as they were. */
  @SuppressWarnings("ReferenceEquality")
  final boolean predatesRedirects() {
    return origin == UNRECORDED;
  }

  /** Draws the seed of a record that will be handled later. It is empty if the log has none. */
  public static byte[] drawRecordSeed() {
    Outside outside = CURRENT.get();
    return outside != null && outside.seedsRecord()
        ? RecordSeed.bytesOf(outside.nextUuid())
        : NO_SEED;
  }

  /**
   * In an older log, a record that production lacked has a seed too, so that it takes no other
   * record's values. A kept test goes on drawing those that were approved.
   */
  private boolean seedsRecord() {
    return seedsRecords || (randomByEvent && origin.drawn().isEmpty() && event() < 0);
  }

  /**
   * Until {@link #endRecord}, random values and reads of the clock belong to this seed's record.
   */
  public static void beginRecord(byte[] seed) {
    Outside outside = CURRENT.get();
    if (outside != null) {
      outside.recordSeed = seed.length == 0 ? null : outside.tape.seedOfNextRecord(seed);
    }
  }

  public static void endRecord() {
    beginRecord(NO_SEED);
  }

  final @Nullable RecordSeed recordSeed() {
    return recordSeed;
  }

  final long nextLong() {
    return tape.isRunning() ? tape.read(CallTape.Kind.NUMBER, this::drawLong) : drawLong();
  }

  private long drawLong() {
    return recordSeed != null ? recordSeed.nextLong() : draws().nextLong(event());
  }

  final UUID nextUuid() {
    return tape.read(
        CallTape.Kind.UUID,
        () -> recordSeed != null ? recordSeed.nextUuid() : draws().nextUuid(event()));
  }

  /** What the next random value will come from. */
  final RandomDraws currentDraws() {
    return recordSeed != null ? recordSeed.draws() : draws().turnedTo(event());
  }

  /** Whether the code has drawn a random value that production's may have, and a bundle lacks. */
  public final boolean guessedADraw() {
    return draws != null && draws.guessed();
  }

  private RandomDraws draws() {
    if (draws == null) {
      draws = new RandomDraws(origin, randomByEvent, drawListener);
    }
    return draws;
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
