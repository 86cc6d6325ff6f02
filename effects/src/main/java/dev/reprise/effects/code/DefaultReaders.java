package dev.reprise.effects.code;

import static dev.reprise.effects.code.Redirects.AS_IS;
import static dev.reprise.effects.code.Redirects.FORMAT_LOCALE;
import static dev.reprise.effects.code.Redirects.LOCALE;
import static dev.reprise.effects.code.Redirects.STRING;
import static dev.reprise.effects.code.Redirects.adding;
import static dev.reprise.effects.code.Redirects.then;
import static java.lang.constant.ConstantDescs.CD_Object;

import dev.reprise.effects.OwnFormats;
import dev.reprise.effects.Redirected;
import dev.reprise.effects.code.Redirects.Redirect;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;

/** The calls that find the node's zone and locale by themselves, but not the pipeline's own. */
final class DefaultReaders {
  private static final ClassDesc HELPERS = ClassDesc.of(OwnFormats.class.getName());
  private static final String DATE_FORMATS = "text/DateFormat text/SimpleDateFormat";
  private static final String CALENDAR = "util/GregorianCalendar";
  private static final String OBJECT = "Ljava/lang/Object;";
  private static final String TIME_ZONE = "Ljava/util/TimeZone;";
  private static final Redirect WITH_OWN = adjusted(AS_IS, "withOwn");
  private static final Redirect IN_OWN_ZONE = adjusted(AS_IS, "inOwnZone");

  private DefaultReaders() {}

  static void addTo(RedirectTable all) {
    dates(all);
    messages(all);
    calendars(all);
    all.add("util/Scanner util/Calendar$Builder", "<init>", "*", WITH_OWN);
    all.add("util/Scanner", "reset", "", WITH_OWN);
    all.add("text/DecimalFormat", "<init>", "", WITH_OWN);
    all.add("text/NumberFormat", "getCompactNumberInstance", "", Redirects.in(HELPERS, null));
    all.add("text/ListFormat", "getInstance", "", Redirects.in(HELPERS, "listFormat"));
    all.add("time/format/DecimalStyle", "ofDefaultLocale", "", Redirects.in(HELPERS, null));
    all.add("util/Formatter", "<init>", "", FORMAT_LOCALE);
    all.add("util/Formatter", "<init>", "Ljava/lang/Appendable;", FORMAT_LOCALE);
    Redirect locale = adding("locale", "()" + LOCALE);
    all.add("util/ResourceBundle", "getBundle", STRING, locale);
    all.add(
        "text/BreakIterator",
        "getWordInstance getLineInstance getCharacterInstance getSentenceInstance",
        "",
        locale);
    Redirect displayed =
        (call, code) -> {
          AS_IS.emit(call, code.dup()); // So that a null throws what recorded crashes have.
          adding("displayLocale", "()" + LOCALE).emit(call, code.pop());
        };
    all.add("util/Currency", "getSymbol", "", displayed);
    all.add("util/Currency util/TimeZone util/Locale", "getDisplayName", "", displayed);
    all.add(
        "util/Locale",
        "getDisplayLanguage getDisplayCountry getDisplayScript getDisplayVariant",
        "",
        displayed);
  }

  private static void dates(RedirectTable all) {
    all.add(
        "time/format/DateTimeFormatter",
        "ofLocalizedDate ofLocalizedTime ofLocalizedDateTime ofLocalizedPattern",
        "*",
        WITH_OWN);
    all.add("text/DateFormatSymbols", "<init> getInstance", "", FORMAT_LOCALE);
    String factories = "getDateInstance getTimeInstance getDateTimeInstance";
    all.add(DATE_FORMATS, "getInstance " + factories, "", Redirects.in(HELPERS, null));
    for (String styles : List.of("I", "II")) {
      all.add(DATE_FORMATS, factories, styles, then(FORMAT_LOCALE, "zoned"));
      all.add(DATE_FORMATS, factories, styles + LOCALE, IN_OWN_ZONE);
    }
    all.add("text/SimpleDateFormat", "<init>", "", WITH_OWN);
    all.add(
        "text/SimpleDateFormat", "<init>", STRING + "Ljava/text/DateFormatSymbols;", IN_OWN_ZONE);
  }

  /** Each call is also made as it is, so that a null throws what recorded crashes have. */
  private static void messages(RedirectTable all) {
    String owner = "text/MessageFormat";
    ClassDesc message = ClassDesc.of("java.text.MessageFormat");
    all.add(owner, "<init>", STRING + LOCALE, IN_OWN_ZONE);
    all.add(
        owner,
        "applyPattern",
        STRING,
        (call, code) -> {
          AS_IS.emit(call, code.dup2());
          code.pop().invokestatic(HELPERS, "inOwnZone", MethodTypeDesc.of(message, message)).pop();
        });
    String formats = owner + " text/Format";
    all.add(formats, "format", OBJECT, (call, code) -> withChoices(call, code.dup2()));
    for (String arguments : List.of(OBJECT, "[" + OBJECT)) {
      all.add(
          formats,
          "format",
          arguments + "Ljava/lang/StringBuffer;Ljava/text/FieldPosition;",
          // Copies the first two of four.
          (call, code) -> withChoices(call, code.dup2_x2().pop2().dup2_x2().dup2_x2().pop2()));
    }
  }

  /** Under the call's operands, the stack has a copy of the format and its arguments. */
  private static void withChoices(Redirects.Call call, CodeBuilder code) {
    AS_IS.emit(call, code);
    ClassDesc made = call.type().returnType();
    code.invokestatic(
        HELPERS,
        "withChoices",
        MethodTypeDesc.of(made, ClassDesc.of("java.text.Format"), CD_Object, made));
  }

  private static void calendars(RedirectTable all) {
    for (String fields : List.of("III", "IIIII", "IIIIII")) {
      all.add(CALENDAR, "<init>", fields, WITH_OWN);
    }
    Redirect calendar = Redirects.in(ClassDesc.of(Redirected.class.getName()), "calendar");
    all.add(CALENDAR, "getInstance", "", adjusted(calendar, "atNow"));
    all.add(CALENDAR, "getInstance", LOCALE, adjusted(calendar, "atNow"));
    all.add(CALENDAR, "getInstance", TIME_ZONE, adjusted(FORMAT_LOCALE, "atNow"));
    all.add(CALENDAR, "getInstance", TIME_ZONE + LOCALE, adjusted(AS_IS, "atNow"));
    all.add(CALENDAR, "<init>", LOCALE, IN_OWN_ZONE);
    all.add(CALENDAR, "<init>", TIME_ZONE, FORMAT_LOCALE);
  }

  /** Passes what the call made through one of {@link OwnFormats}, also in a subclass. */
  static Redirect adjusted(Redirect first, String helper) {
    return inSubclasses(then(first, HELPERS, helper), helper);
  }

  /** Has a helper adjust the object that a subclass's call of this constructor has begun. */
  static Redirect inSubclasses(Redirect first, String helper) {
    return (call, code) -> {
      first.emit(call, code);
      if (!call.leavesResult()) {
        ClassDesc made = call.method().owner().asSymbol();
        code.aload(0).invokestatic(HELPERS, helper, MethodTypeDesc.of(made, made)).pop();
      }
    };
  }
}
