package dev.reprise.effects.code;

import static dev.reprise.effects.code.DefaultReaders.adjusted;
import static dev.reprise.effects.code.DefaultReaders.inSubclasses;

import dev.reprise.effects.Isolated;
import dev.reprise.effects.OwnDefaults;
import dev.reprise.effects.PortableMath;
import dev.reprise.effects.Redirected;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.FieldRefEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The calls into the JDK that are made faithful, and the instructions that replace each. */
public final class Redirects {
  /**
   * A call in a pipeline's class, or its read of a static field.
   *
   * @param leavesResult false if it is a constructor's call of its superclass's
   */
  record Call(Opcode opcode, MemberRefEntry method, MethodTypeDesc type, boolean leavesResult) {
    boolean constructs() {
      return method.name().equalsString(ConstantDescs.INIT_NAME);
    }

    /** The type of a static method that takes and leaves the same. */
    MethodTypeDesc asStatic() {
      ClassDesc owner = method.owner().asSymbol();
      return switch (opcode) {
        case INVOKESTATIC, GETSTATIC -> type;
        default ->
            constructs() ? type.changeReturnType(owner) : type.insertParameterTypes(0, owner);
      };
    }
  }

  interface Redirect {
    void emit(Call call, CodeBuilder code);
  }

  private static final ClassDesc REDIRECTED = ClassDesc.of(Redirected.class.getName());
  static final String STRING = "Ljava/lang/String;";
  static final String LOCALE = "Ljava/util/Locale;";
  private static final String ZONE = "Ljava/time/ZoneId;";
  private static final String TIME_ZONE = "Ljava/util/TimeZone;";
  private static final String CLOCK = "Ljava/time/Clock;";
  private static final String DRIVERS = "sql/DriverManager";
  private static final String FORMAT = STRING + "[Ljava/lang/Object;";
  static final Redirect AS_IS =
      (call, code) -> {
        if (call.method instanceof FieldRefEntry field) {
          code.getstatic(field);
        } else {
          code.invoke(call.opcode, call.method);
        }
      };
  static final Redirect FORMAT_LOCALE = adding("formatLocale", "()" + LOCALE);

  private static final AtomicInteger LAST_SITE = new AtomicInteger();
  private static final RedirectTable ALL = new RedirectTable();

  static {
    clocks();
    randomValues();
    zonesAndLocales();
    calendars();
    compartment();
    add("lang/System lang/Runtime", "exit halt", "I", to("exit"));
    Redirect portable = in(ClassDesc.of(PortableMath.class.getName()), null);
    Redirect strict = in(ClassDesc.of(StrictMath.class.getName()), null);
    add("lang/Math", "sin cos tan sinh tanh exp log log10 cbrt", "D", portable);
    add("lang/Math", "pow", "DD", portable);
    add("lang/Math", "asin acos atan cosh expm1 log1p", "D", strict);
    add("lang/Math", "atan2 hypot", "DD", strict);
  }

  private Redirects() {}

  private static void clocks() {
    String times =
        "time/LocalDate time/LocalTime time/LocalDateTime time/OffsetTime time/OffsetDateTime"
            + " time/ZonedDateTime time/Year time/YearMonth time/MonthDay time/chrono/HijrahDate"
            + " time/chrono/JapaneseDate time/chrono/MinguoDate time/chrono/ThaiBuddhistDate";
    add("lang/System", "currentTimeMillis", "", reading(to(null)));
    add("time/Instant", "now", "", reading(to(null)));
    add("time/InstantSource", "system", "", to(null));
    add("time/Clock", "systemUTC systemDefaultZone", "", to(null));
    add("time/Clock", "system tickMillis tickSeconds tickMinutes", ZONE, to(null));
    add(times, "now", "", reading(adding("systemDefaultZone", "()" + CLOCK)));
    add(times, "now", ZONE, reading(adding("system", "(" + ZONE + ")" + CLOCK)));
    add("util/Date", "<init>", "", reading(adding("currentTimeMillis", "()J")));
  }

  private static void randomValues() {
    add("lang/Math lang/StrictMath", "random", "", reading(to(null)));
    add("util/UUID", "randomUUID", "", reading(to(null)));
    add("util/Random", "<init>", "", then(AS_IS, "insteadOf"));
    add("util/SplittableRandom", "<init>", "", adding("seed", "()J"));
    add("util/random/RandomGenerator", "getDefault", "", to("generator"));
    add(
        "util/Collections",
        "shuffle",
        "Ljava/util/List;",
        adding("shared", "()Ljava/util/Random;"));
  }

  private static void zonesAndLocales() {
    Redirect locale = adding("locale", "()" + LOCALE);
    add("time/ZoneId time/ZoneOffset", "systemDefault", "", to(null));
    add("util/TimeZone", "getDefault", "", to("timeZone"));
    add("util/Locale", "getDefault", "", to("locale"));
    add("util/Locale", "getDefault", "Ljava/util/Locale$Category;", to("locale"));
    add("util/TimeZone util/SimpleTimeZone util/Locale", "setDefault", "*", own(OwnDefaults.class));
    add("lang/String", "toUpperCase toLowerCase", "", locale);
    Redirect charset = adding("defaultCharset", "()Ljava/nio/charset/Charset;");
    add("nio/charset/Charset", "defaultCharset", "", to(null));
    add("lang/String", "getBytes", "", charset);
    add("lang/String", "<init>", "[B", charset);
    add("lang/String", "<init>", "[BII", charset);
    add("io/InputStreamReader", "<init>", "Ljava/io/InputStream;", charset);
    add("text/Collator", "getInstance", "", locale);
    add("lang/String", "format", FORMAT, to(null));
    add("lang/String", "formatted", "[Ljava/lang/Object;", to("format"));
    add("text/MessageFormat", "format", FORMAT, to("message"));
    add("text/MessageFormat", "<init>", STRING, adjusted(FORMAT_LOCALE, "inOwnZone"));
    add("time/format/DateTimeFormatter", "ofPattern", STRING, FORMAT_LOCALE);
    add("time/format/DateTimeFormatterBuilder", "toFormatter", "", FORMAT_LOCALE);
    add("text/DecimalFormatSymbols", "<init> getInstance", "", FORMAT_LOCALE);
    add(
        "text/NumberFormat text/DecimalFormat",
        "getInstance getNumberInstance getIntegerInstance getPercentInstance getCurrencyInstance",
        "",
        FORMAT_LOCALE);
    add(
        "text/DecimalFormat",
        "<init>",
        STRING,
        adding("symbols", "()Ljava/text/DecimalFormatSymbols;"));
  }

  private static void calendars() {
    add(
        "text/SimpleDateFormat",
        "<init>",
        STRING,
        inSubclasses(then(FORMAT_LOCALE, "zoned"), "inOwnZone"));
    add(
        "text/SimpleDateFormat",
        "<init>",
        STRING + LOCALE,
        inSubclasses(then(AS_IS, "zoned"), "inOwnZone"));
    add("text/DateFormat", "getDateInstance getTimeInstance", "I", then(FORMAT_LOCALE, "zoned"));
    add("util/Calendar", "getInstance", "", then(to("calendar"), "atNow"));
    add("util/Calendar", "getInstance", LOCALE, then(to("calendar"), "atNow"));
    add("util/Calendar", "getInstance", TIME_ZONE, then(FORMAT_LOCALE, "atNow"));
    add("util/Calendar", "getInstance", TIME_ZONE + LOCALE, then(AS_IS, "atNow"));
    add("util/GregorianCalendar", "<init>", "", inSubclasses(then(AS_IS, "insteadOf"), "withOwn"));
  }

  private static void compartment() {
    Redirect own = own(Isolated.class);
    add("lang/System", "getProperties", "", own);
    add("lang/System", "getProperty clearProperty", STRING, own);
    add("lang/System", "getProperty setProperty", STRING + STRING, own);
    add("lang/Boolean lang/Integer lang/Long", "getBoolean getInteger getLong", STRING, own);
    for (String otherwise : List.of("I", "J", "Ljava/lang/Integer;", "Ljava/lang/Long;")) {
      add("lang/Integer lang/Long", "getInteger getLong", STRING + otherwise, own);
    }
    for (String parameters :
        List.of("", STRING, STRING + "Ljava/util/Properties;", STRING + STRING + STRING)) {
      add(DRIVERS, "getConnection getDriver getDrivers drivers", parameters, after("loadDrivers"));
    }
    for (String action : List.of("", "Ljava/sql/DriverAction;")) {
      add(DRIVERS, "registerDriver", "Ljava/sql/Driver;" + action, after("registersDriver"));
    }
  }

  /** Numbers the place of a reading, so that a call which runs again finds that place's own. */
  private static Redirect reading(Redirect read) {
    return (call, code) -> {
      code.loadConstant(LAST_SITE.incrementAndGet())
          .invokestatic(REDIRECTED, "at", MethodTypeDesc.ofDescriptor("(I)V"));
      read.emit(call, code);
    };
  }

  /** Makes the call as it is, after one to a helper. */
  private static Redirect after(String helper) {
    return (call, code) -> {
      MethodBodies.callAsCaller(code, Isolated.class, helper, ConstantDescs.MTD_void);
      AS_IS.emit(call, code);
    };
  }

  private static void add(String classes, String names, String parameters, Redirect redirect) {
    ALL.add(classes, names, parameters, redirect);
  }

  /** Whether the call's result would differ from the JDK's even with nobody else in the JVM. */
  static boolean matters(MemberRefEntry member) {
    return ALL.of(member) != null;
  }

  static @Nullable Redirect of(MemberRefEntry member) {
    Redirect redirect = ALL.of(member);
    return redirect == null ? Isolations.ALL.of(member) : redirect;
  }

  static Redirect own(Class<?> target) {
    return own(target, null);
  }

  /** Calls a static method instead, by default of the same name, and tells it who is calling. */
  static Redirect own(Class<?> target, @Nullable String name) {
    return (call, code) ->
        MethodBodies.callAsCaller(
            code, target, name == null ? call.method.name().stringValue() : name, call.asStatic());
  }

  private static Redirect to(@Nullable String name) {
    return in(REDIRECTED, name);
  }

  /** Calls a static method instead, by default one of the same name. */
  static Redirect in(ClassDesc target, @Nullable String name) {
    return (call, code) ->
        code.invokestatic(
            target, name == null ? call.method.name().stringValue() : name, call.asStatic());
  }

  /** Calls the overload whose last argument is what a helper makes of the last ones, if any. */
  static Redirect adding(String helper, String descriptor) {
    return (call, code) -> {
      var makes = MethodTypeDesc.ofDescriptor(descriptor);
      int kept = call.type.parameterCount() - makes.parameterCount();
      MethodTypeDesc overload =
          MethodTypeDesc.of(call.type.returnType(), call.type.parameterList().subList(0, kept))
              .insertParameterTypes(kept, makes.returnType());
      code.invokestatic(REDIRECTED, helper, makes)
          .invoke(
              call.opcode,
              call.method.owner().asSymbol(),
              call.method.name().stringValue(),
              overload,
              false);
    };
  }

  /** Passes what the call made through a helper. */
  static Redirect then(Redirect first, String helper) {
    return then(first, REDIRECTED, helper);
  }

  static Redirect then(Redirect first, ClassDesc target, String helper) {
    return (call, code) -> {
      first.emit(call, code);
      if (call.leavesResult) {
        ClassDesc made =
            call.constructs() ? call.method.owner().asSymbol() : call.type.returnType();
        code.invokestatic(target, helper, MethodTypeDesc.of(made, made));
      }
    };
  }
}
