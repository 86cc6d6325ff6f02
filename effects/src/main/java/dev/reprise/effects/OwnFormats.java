package dev.reprise.effects;

import static java.text.DateFormat.DEFAULT;
import static java.text.DateFormat.SHORT;

import dev.reprise.effects.formats.ChosenMessages;
import dev.reprise.effects.formats.JdkMethods;
import java.text.DateFormat;
import java.text.DateFormatSymbols;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.text.Format;
import java.text.ListFormat;
import java.text.MessageFormat;
import java.text.NumberFormat;
import java.text.SimpleDateFormat;
import java.time.format.DateTimeFormatter;
import java.time.format.DecimalStyle;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.Locale;
import java.util.Scanner;
import java.util.TimeZone;
import org.jspecify.annotations.Nullable;

/** Gives formats and calendars the {@link OwnDefaults}, and leaves them alone if there are none. */
public final class OwnFormats {
  private OwnFormats() {}

  private static @Nullable TimeZone zone() {
    return OwnDefaults.zone(Outside.current());
  }

  private static @Nullable Locale locale() {
    return OwnDefaults.locale(OwnDefaults.Kind.FORMAT, Outside.current());
  }

  public static DateFormat getInstance() {
    return inOwnZone(DateFormat.getDateTimeInstance(SHORT, SHORT, Redirected.formatLocale()));
  }

  public static DateFormat getDateInstance() {
    return inOwnZone(DateFormat.getDateInstance(DEFAULT, Redirected.formatLocale()));
  }

  public static DateFormat getTimeInstance() {
    return inOwnZone(DateFormat.getTimeInstance(DEFAULT, Redirected.formatLocale()));
  }

  public static DateFormat getDateTimeInstance() {
    return inOwnZone(DateFormat.getDateTimeInstance(DEFAULT, DEFAULT, Redirected.formatLocale()));
  }

  public static NumberFormat getCompactNumberInstance() {
    return NumberFormat.getCompactNumberInstance(
        Redirected.formatLocale(), NumberFormat.Style.SHORT);
  }

  public static ListFormat listFormat() {
    return ListFormat.getInstance(
        Redirected.formatLocale(), ListFormat.Type.STANDARD, ListFormat.Style.FULL);
  }

  public static DecimalStyle ofDefaultLocale() {
    return DecimalStyle.of(Redirected.formatLocale());
  }

  public static DateFormat inOwnZone(DateFormat format) {
    TimeZone own = zone();
    if (own != null) {
      JdkMethods.get(format, "getCalendar", Calendar.class).setTimeZone(own);
    }
    return format;
  }

  public static SimpleDateFormat inOwnZone(SimpleDateFormat format) {
    return (SimpleDateFormat) inOwnZone((DateFormat) format);
  }

  public static MessageFormat inOwnZone(MessageFormat message) {
    if (zone() != null) {
      for (Format part : JdkMethods.get(message, "getFormats", Format[].class)) {
        if (part instanceof DateFormat dates) {
          var _ = inOwnZone(dates);
        }
      }
    }
    return message;
  }

  /** One that was made from a date's fields has not yet worked out its time. */
  public static GregorianCalendar inOwnZone(GregorianCalendar calendar) {
    TimeZone own = zone();
    if (own != null) {
      JdkMethods.set(calendar, "setTimeZone", TimeZone.class, own);
    }
    return calendar;
  }

  /** Takes what the JDK made of the message, and makes it again if a choice may have a date. */
  public static String withChoices(Format format, Object arguments, String made) {
    return format instanceof MessageFormat message && mayMissTheZone(message)
        ? ChosenMessages.format(message, arguments, OwnFormats::inOwnZone)
        : made;
  }

  /** The same for a message that the JDK has appended. */
  public static StringBuffer withChoices(Format format, Object arguments, StringBuffer made) {
    if (format instanceof MessageFormat message && mayMissTheZone(message)) {
      made.setLength(made.length() - message.format(arguments).length());
      made.append(ChosenMessages.format(message, arguments, OwnFormats::inOwnZone));
    }
    return made;
  }

  private static boolean mayMissTheZone(MessageFormat message) {
    return zone() != null && ChosenMessages.areIn(message);
  }

  /** Logs from before pipelines had their own defaults count no read of the clock here. */
  public static Calendar atNow(Calendar calendar) {
    Outside outside = Outside.current();
    return outside != null && outside.allowsOwnDefaults() ? Redirected.atNow(calendar) : calendar;
  }

  public static GregorianCalendar withOwn(GregorianCalendar calendar) {
    Locale own = locale();
    if (own != null) {
      var weeks = new GregorianCalendar(own);
      JdkMethods.set(calendar, "setFirstDayOfWeek", int.class, weeks.getFirstDayOfWeek());
      JdkMethods.set(
          calendar, "setMinimalDaysInFirstWeek", int.class, weeks.getMinimalDaysInFirstWeek());
    }
    return inOwnZone(calendar);
  }

  public static SimpleDateFormat withOwn(SimpleDateFormat format) {
    Locale own = locale();
    if (own != null
        && DateFormat.getDateTimeInstance(SHORT, SHORT, own) instanceof SimpleDateFormat usual) {
      JdkMethods.set(format, "applyPattern", String.class, usual.toPattern());
      JdkMethods.set(
          format,
          "setDateFormatSymbols",
          DateFormatSymbols.class,
          DateFormatSymbols.getInstance(own));
      JdkMethods.set(format, "setCalendar", Calendar.class, usual.getCalendar());
      JdkMethods.set(format, "setNumberFormat", NumberFormat.class, usual.getNumberFormat());
    }
    return inOwnZone(format);
  }

  public static DecimalFormat withOwn(DecimalFormat format) {
    Locale own = locale();
    if (own != null) {
      JdkMethods.set(
          format,
          "setDecimalFormatSymbols",
          DecimalFormatSymbols.class,
          DecimalFormatSymbols.getInstance(own));
    }
    return format;
  }

  public static DateTimeFormatter withOwn(DateTimeFormatter formatter) {
    Locale own = locale();
    return own == null ? formatter : formatter.withLocale(own);
  }

  public static Scanner withOwn(Scanner scanner) {
    Locale own = locale();
    return own == null ? scanner : scanner.useLocale(own);
  }

  public static Calendar.Builder withOwn(Calendar.Builder builder) {
    TimeZone zone = zone();
    Locale locale = locale();
    if (zone != null) {
      JdkMethods.build(builder, "setTimeZone", TimeZone.class, zone);
    }
    if (locale != null) {
      JdkMethods.build(builder, "setLocale", Locale.class, locale);
    }
    return builder;
  }
}
