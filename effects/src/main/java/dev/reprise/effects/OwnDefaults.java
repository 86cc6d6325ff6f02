package dev.reprise.effects;

import java.lang.invoke.MethodHandles.Lookup;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TimeZone;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The default zone and locale that a pipeline has set, which only its own classes then find. A
 * replay runs the definition, and so sets again what that sets. What other code sets is recorded.
 */
public final class OwnDefaults {
  /** The names are stored. */
  enum Kind {
    ZONE,
    LOCALE,
    DISPLAY,
    FORMAT;

    static Kind of(Locale.Category category) {
      return category.equals(Locale.Category.FORMAT) ? FORMAT : DISPLAY;
    }
  }

  /**
   * One default.
   *
   * @param value null for the node's
   * @param setter as {@link Setters} names it, or empty for the definition
   */
  record Setting(@Nullable Object value, String setter) {
    static final Setting NONE = new Setting(null, "");

    static Setting parse(Kind kind, String text, String setter) {
      if (text.isEmpty()) {
        return new Setting(null, setter);
      }
      return new Setting(
          kind == Kind.ZONE ? TimeZone.getTimeZone(text) : Locale.forLanguageTag(text), setter);
    }

    String text() {
      return switch (value) {
        case TimeZone zone -> zone.getID();
        case Locale locale -> locale.toLanguageTag();
        case null, default -> "";
      };
    }

    boolean late() {
      return !setter.isEmpty();
    }
  }

  /** A default as one class's initializer read it. */
  record Constant(Kind kind, String type) {
    String name() {
      return kind + " " + type;
    }
  }

  private static final OwnDefaults UNSET = new OwnDefaults();

  /** Until then, nobody need find out who is calling. */
  private static volatile boolean anySet;

  /** By kind. */
  final Map<String, Setting> current = new ConcurrentHashMap<>();

  /** What each static initializer first read. */
  final Map<Constant, Setting> constants = new ConcurrentHashMap<>();

  OwnDefaults() {}

  /** Those of the pipeline that this thread is running. */
  static OwnDefaults ofCaller() {
    Compartment calling = anySet ? Compartment.calling() : null;
    return calling == null ? UNSET : calling.defaults;
  }

  static @Nullable TimeZone zone(@Nullable Outside outside) {
    return read(Kind.ZONE, outside) instanceof TimeZone own ? (TimeZone) own.clone() : null;
  }

  static @Nullable Locale locale(Kind kind, @Nullable Outside outside) {
    return (Locale) read(kind, outside);
  }

  private static @Nullable Object read(Kind kind, @Nullable Outside outside) {
    if (outside != null && !outside.allowsOwnDefaults()) {
      return null;
    }
    Setting own = ofCaller().current.getOrDefault(kind.name(), Setting.NONE);
    String type = Initializing.innermost();
    if (type == null) {
      return (outside == null ? own : outside.readDefault(kind, own)).value;
    }
    // A replay runs the initializer later, when the default may be another.
    var constant = new Constant(kind, type);
    Compartment calling = Compartment.calling();
    if (calling != null) {
      calling.defaults.constants.putIfAbsent(constant, own);
    }
    return (outside == null ? own : outside.readForConstant(constant, own)).value;
  }

  public static void setDefault(@Nullable TimeZone zone, Lookup caller) {
    set(zone == null ? null : zone.clone(), caller, Kind.ZONE);
    if (zone != null && !zone.hasSameRules(TimeZone.getDefault())) {
      Compartment.of(caller).warnOfHidden("default time zone");
    }
  }

  public static void setDefault(Locale locale, Lookup caller) {
    setLocale(locale, Locale.getDefault(), caller, Kind.DISPLAY, Kind.FORMAT, Kind.LOCALE);
  }

  public static void setDefault(Locale.Category category, Locale locale, Lookup caller) {
    setLocale(locale, Locale.getDefault(category), caller, Kind.of(category));
  }

  private static void setLocale(Locale locale, Locale nodes, Lookup caller, Kind... kinds) {
    set(Objects.requireNonNull(locale), caller, kinds);
    if (!locale.equals(nodes)) {
      Compartment.of(caller).warnOfHidden("default locale");
    }
  }

  private static void set(@Nullable Object value, Lookup caller, Kind... kinds) {
    anySet = true;
    var setting = new Setting(value, Setters.calling(caller.lookupClass()));
    for (Kind kind : kinds) {
      Compartment.of(caller).defaults.current.put(kind.name(), setting);
    }
  }
}
