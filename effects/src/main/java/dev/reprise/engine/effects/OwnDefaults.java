package dev.reprise.engine.effects;

import java.lang.invoke.MethodHandles.Lookup;
import java.time.format.DateTimeFormatter;
import java.util.Calendar;
import java.util.Locale;
import java.util.Objects;
import java.util.Scanner;
import java.util.TimeZone;
import org.jspecify.annotations.Nullable;

/**
 * The default zone and locale that a pipeline has set, which only its own classes then find. They
 * are like its static fields: no log has them, and a replay sets them again.
 */
public final class OwnDefaults {
  private static final OwnDefaults NONE = new OwnDefaults();

  /** Until then, nobody need find out who is calling. */
  private static volatile boolean anySet;

  volatile @Nullable TimeZone zone;
  volatile @Nullable Locale locale;
  private volatile @Nullable Locale display;
  private volatile @Nullable Locale format;

  OwnDefaults() {}

  static OwnDefaults ofCaller(@Nullable Outside outside) {
    Compartment calling =
        anySet && (outside == null || outside.allowsOwnDefaults()) ? Compartment.calling() : null;
    return calling == null ? NONE : calling.defaults;
  }

  @Nullable Locale locale(Locale.Category category) {
    return category.equals(Locale.Category.FORMAT) ? format : display;
  }

  public static void setDefault(@Nullable TimeZone zone, Lookup caller) {
    TimeZone own = zone == null ? null : (TimeZone) zone.clone();
    toChange(caller).zone = own;
    if (own != null && !own.hasSameRules(TimeZone.getDefault())) {
      Compartment.of(caller).warnOfHidden("default time zone");
    }
  }

  public static void setDefault(Locale locale, Lookup caller) {
    setDefault(Locale.Category.DISPLAY, locale, caller);
    setDefault(Locale.Category.FORMAT, locale, caller);
    toChange(caller).locale = locale;
  }

  public static void setDefault(Locale.Category category, Locale locale, Lookup caller) {
    Objects.requireNonNull(locale);
    switch (category) {
      case DISPLAY -> toChange(caller).display = locale;
      case FORMAT -> toChange(caller).format = locale;
    }
    if (!locale.equals(Locale.getDefault(category))) {
      Compartment.of(caller).warnOfHidden("default locale");
    }
  }

  public static DateTimeFormatter withOwn(DateTimeFormatter formatter) {
    Locale own = ofCaller(Outside.current()).format;
    return own == null ? formatter : formatter.withLocale(own);
  }

  public static Scanner withOwn(Scanner scanner) {
    Locale own = ofCaller(Outside.current()).format;
    return own == null ? scanner : scanner.useLocale(own);
  }

  public static Calendar.Builder withOwn(Calendar.Builder builder) {
    OwnDefaults own = ofCaller(Outside.current());
    TimeZone zone = own.zone;
    Locale locale = own.format;
    if (zone != null) {
      builder.setTimeZone((TimeZone) zone.clone());
    }
    return locale == null ? builder : builder.setLocale(locale);
  }

  private static OwnDefaults toChange(Lookup caller) {
    anySet = true;
    return Compartment.of(caller).defaults;
  }
}
