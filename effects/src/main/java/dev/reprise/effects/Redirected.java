package dev.reprise.effects;

import java.nio.charset.Charset;
import java.text.DateFormat;
import java.text.DecimalFormatSymbols;
import java.text.MessageFormat;
import java.text.SimpleDateFormat;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.Locale;
import java.util.Random;
import java.util.TimeZone;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * What a pipeline's classes call in place of the JDK; {@link dev.reprise.effects.code.Redirects}
 * says where. During an event each goes through its {@link Outside}, and otherwise to the JDK.
 */
@SuppressWarnings({"JavaTimeDefaultTimeZone", "AnnotateFormatMethod"})
public final class Redirected {
  private Redirected() {}

  /** An error, so that code which catches its own exceptions does not run on past the call. */
  public static final class Exit extends Error {
    private static final long serialVersionUID = 1;

    Exit(int status) {
      super("the code called exit(" + status + "), but other pipelines share this process");
    }
  }

  @SuppressWarnings("DoNotCallSuggester")
  public static void exit(int status) {
    throw new Exit(status);
  }

  public static void exit(Runtime runtime, int status) {
    exit(status);
  }

  /** Precedes a read of the clock or of a random value, and says which place in the code reads. */
  public static void at(int site) {
    Outside outside = Outside.current();
    if (outside != null && !outside.initializing()) {
      outside.tape.at(site);
    }
  }

  public static long currentTimeMillis() {
    Outside outside = Outside.current();
    return outside == null ? System.currentTimeMillis() : outside.now();
  }

  public static Instant now() {
    Outside outside = Outside.current();
    return outside == null ? Instant.now() : Instant.ofEpochMilli(outside.now());
  }

  public static InstantSource system() {
    return Redirected::now;
  }

  public static Clock system(ZoneId zone) {
    return system().withZone(zone);
  }

  public static Clock systemUTC() {
    return system(ZoneOffset.UTC);
  }

  public static Clock systemDefaultZone() {
    return system(systemDefault());
  }

  public static Clock tickMillis(ZoneId zone) {
    return Clock.tick(system(zone), Duration.ofMillis(1));
  }

  public static Clock tickSeconds(ZoneId zone) {
    return Clock.tick(system(zone), Duration.ofSeconds(1));
  }

  public static Clock tickMinutes(ZoneId zone) {
    return Clock.tick(system(zone), Duration.ofMinutes(1));
  }

  public static double random() {
    return EventDerivedRandom.current().nextDouble();
  }

  public static long seed() {
    return EventDerivedRandom.draw();
  }

  public static Random shared() {
    return EventDerivedRandom.current();
  }

  public static RandomGenerator generator() {
    return EventDerivedRandom.current();
  }

  public static Random insteadOf(Random unseeded) {
    return new EventDerivedRandom();
  }

  public static UUID randomUUID() {
    Outside outside = Outside.current();
    return outside == null || outside.initializing() ? UUID.randomUUID() : outside.nextUuid();
  }

  public static ZoneId systemDefault() {
    Outside outside = Outside.current();
    TimeZone own = OwnDefaults.zone(outside);
    if (own != null) {
      return own.toZoneId();
    }
    return outside == null ? ZoneId.systemDefault() : outside.zone();
  }

  public static TimeZone timeZone() {
    Outside outside = Outside.current();
    TimeZone own = OwnDefaults.zone(outside);
    if (own != null) {
      return own;
    }
    return outside == null ? TimeZone.getDefault() : TimeZone.getTimeZone(outside.zone());
  }

  public static Locale locale() {
    Outside outside = Outside.current();
    Locale own = OwnDefaults.locale(OwnDefaults.Kind.LOCALE, outside);
    if (own != null) {
      return own;
    }
    return outside == null ? Locale.getDefault() : outside.locale();
  }

  public static Locale locale(Locale.Category category) {
    Outside outside = Outside.current();
    Locale own = OwnDefaults.locale(OwnDefaults.Kind.of(category), outside);
    if (own != null) {
      return own;
    }
    return outside == null ? Locale.getDefault(category) : outside.locale();
  }

  public static Charset defaultCharset() {
    Outside outside = Outside.current();
    return outside == null ? Charset.defaultCharset() : outside.charset();
  }

  public static Locale formatLocale() {
    return locale(Locale.Category.FORMAT);
  }

  public static Locale displayLocale() {
    return locale(Locale.Category.DISPLAY);
  }

  public static DecimalFormatSymbols symbols() {
    return DecimalFormatSymbols.getInstance(formatLocale());
  }

  public static String format(String format, Object[] arguments) {
    return String.format(formatLocale(), format, arguments);
  }

  public static String message(String pattern, Object[] arguments) {
    var message = OwnFormats.inOwnZone(new MessageFormat(pattern, formatLocale()));
    return OwnFormats.withChoices(message, arguments, message.format(arguments));
  }

  public static DateFormat zoned(DateFormat format) {
    format.setTimeZone(timeZone());
    return format;
  }

  public static SimpleDateFormat zoned(SimpleDateFormat format) {
    format.setTimeZone(timeZone());
    return format;
  }

  public static Calendar calendar(Locale locale) {
    return Calendar.getInstance(timeZone(), locale);
  }

  public static Calendar calendar() {
    return calendar(formatLocale());
  }

  public static Calendar atNow(Calendar calendar) {
    calendar.setTimeInMillis(currentTimeMillis());
    return calendar;
  }

  public static GregorianCalendar insteadOf(GregorianCalendar local) {
    var calendar = new GregorianCalendar(timeZone(), formatLocale());
    calendar.setTimeInMillis(currentTimeMillis());
    return calendar;
  }
}
