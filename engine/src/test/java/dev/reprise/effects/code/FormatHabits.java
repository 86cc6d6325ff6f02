package dev.reprise.effects.code;

import static java.text.DateFormat.SHORT;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import java.text.DateFormat;
import java.text.DateFormatSymbols;
import java.text.DecimalFormat;
import java.text.Format;
import java.text.ListFormat;
import java.text.MessageFormat;
import java.text.NumberFormat;
import java.text.SimpleDateFormat;
import java.time.format.DecimalStyle;
import java.util.Calendar;
import java.util.Currency;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.List;
import java.util.Locale;
import java.util.Scanner;
import java.util.TimeZone;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Sets a zone and a locale, and lists what the JDK's formats and calendars then give. */
@SuppressWarnings({
  "JavaUtilDate",
  "JdkObsolete",
  "DefaultLocale",
  "StaticQualifiedUsingExpression"
})
public final class FormatHabits implements PipelineDefinition, BiFunction<String, String, Object> {
  @Override
  public void define(Pipeline pipeline) {}

  @Override
  public Object apply(String zone, String locale) {
    TimeZone.setDefault(TimeZone.getTimeZone(zone));
    Locale.setDefault(Locale.forLanguageTag(locale));
    return List.of(dates(), calendars(), others(), messages(), subclasses(), failure(null));
  }

  private static List<String> messages() {
    Object[] arguments = {new Date(0), 1, "{0}"};
    String choice = "{1,choice,0#none|1#{2} at {0,time,HH:mm} ''{1,choice,1#{0,time,HH}}''}";
    var applied = new MessageFormat("");
    applied.applyPattern("{0,time,HH:mm}");
    var message = new MessageFormat(choice);
    Format general = message;
    return List.of(
        MessageFormat.format(choice, arguments),
        MessageFormat.format("{1,choice,0#{0,time}|1#it''s {1}} {1,choice,1#one}", arguments),
        new MessageFormat(choice).format(arguments),
        message.format(arguments, new StringBuffer("due "), null).toString(),
        message.format((Object) arguments, new StringBuffer("due "), null).toString(),
        general.format(arguments),
        general.format(arguments, new StringBuffer("due "), null).toString(),
        unformatted(null),
        applied.format(arguments));
  }

  /** Their methods can't be called until their constructors have ended. */
  private static List<Object> subclasses() {
    return List.of(
        new SimpleDateFormat() {
          private final List<DateFormat> real = List.of(new SimpleDateFormat());

          @Override
          public Calendar getCalendar() {
            return real.getFirst().getCalendar();
          }

          @Override
          public void setCalendar(Calendar calendar) {
            real.getFirst().setCalendar(calendar);
          }
        }.format(new Date(0)),
        new GregorianCalendar(2027, Calendar.MARCH, 1) {
          private final List<Calendar> real = List.of(Calendar.getInstance());

          @Override
          public void setTimeZone(TimeZone zone) {
            real.getFirst().setTimeZone(zone);
          }
        }.getTimeInMillis(),
        new Calendar.Builder() {
          private final List<Calendar.Builder> real = List.of(new Calendar.Builder());

          @Override
          public Calendar.Builder setTimeZone(TimeZone zone) {
            return real.getFirst().setTimeZone(zone);
          }

          @Override
          public Calendar.Builder setLocale(Locale locale) {
            return real.getFirst().setLocale(locale);
          }
        }.setDate(2027, Calendar.MARCH, 1).build().getTimeInMillis());
  }

  private static List<String> dates() {
    return Stream.of(
            DateFormat.getInstance(),
            DateFormat.getDateInstance(),
            DateFormat.getTimeInstance(),
            DateFormat.getDateTimeInstance(),
            DateFormat.getDateInstance(SHORT, Locale.UK),
            DateFormat.getTimeInstance(SHORT, Locale.UK),
            DateFormat.getDateTimeInstance(SHORT, SHORT, Locale.UK),
            SimpleDateFormat.getTimeInstance(SHORT),
            SimpleDateFormat.getDateTimeInstance(),
            new SimpleDateFormat(),
            new SimpleDateFormat("MMMM HH", new DateFormatSymbols(Locale.UK)),
            new SimpleDateFormat("MMMM HH") {},
            new SimpleDateFormat("MMMM HH", Locale.UK) {})
        .map(format -> format.format(new Date(-1)))
        .toList();
  }

  private static List<String> calendars() {
    return Stream.of(
            GregorianCalendar.getInstance(),
            GregorianCalendar.getInstance(Locale.US),
            new GregorianCalendar(2027, Calendar.MARCH, 1),
            new GregorianCalendar(2027, Calendar.MARCH, 1) {},
            new GregorianCalendar(TimeZone.getTimeZone("UTC")),
            new GregorianCalendar(Locale.US),
            new GregorianCalendar() {})
        .map(it ->
            it.getTimeZone().getID() + it.getFirstDayOfWeek() + it.getMinimalDaysInFirstWeek())
        .toList();
  }

  private static List<Object> others() {
    return List.of(
        new DecimalFormat().format(1234.5),
        NumberFormat.getCompactNumberInstance().format(2_000_000),
        ListFormat.getInstance().format(List.of("a", "b")),
        DecimalStyle.ofDefaultLocale().getDecimalSeparator(),
        MessageFormat.format("{0,time,HH:mm}", new Date(0)),
        new MessageFormat("{0,time,HH:mm}", Locale.UK).format(new Object[] {new Date(0)}),
        new Scanner("1.500").reset().nextDouble(),
        Currency.getInstance("CHF").getDisplayName(),
        Currency.getInstance("CAD").getSymbol(),
        Locale.FRANCE.getDisplayCountry(),
        TimeZone.getTimeZone("UTC").getDisplayName());
  }

  private static String unformatted(MessageFormat missing) {
    try {
      return missing.format(new Object[0], new StringBuffer(), null).toString();
    } catch (NullPointerException e) {
      return e.getMessage();
    }
  }

  /** A recorded crash has the message. */
  private static String failure(Currency missing) {
    try {
      return missing.getSymbol();
    } catch (NullPointerException e) {
      return e.getMessage();
    }
  }
}
