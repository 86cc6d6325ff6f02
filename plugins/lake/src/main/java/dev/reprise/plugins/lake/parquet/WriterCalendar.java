package dev.reprise.plugins.lake.parquet;

import dev.reprise.api.connect.FileFormat.BadValue;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TimeZone;

/**
 * The calendar in which a file's writer counted days. Spark 2's is the Julian one before October
 * 1582, and has other offsets of zones before 1900. Later releases say in the footer if they use
 * it.
 *
 * @param julian whether dates and 64-bit instants are in that calendar
 * @param julianInt96 whether INT96 instants are
 * @param inUtc whether the writer's zone is known to have had no offset
 */
record WriterCalendar(boolean julian, boolean julianInt96, boolean inUtc) {
  private static final String SPARK = "org.apache.spark.";
  private static final Instant GREGORIAN_SINCE = Instant.parse("1582-10-15T00:00:00Z");
  private static final Instant ZONES_AGREE_SINCE = Instant.parse("1900-01-01T00:00:00Z");

  static WriterCalendar of(Map<String, String> footer) {
    String version = footer.getOrDefault(SPARK + "version", "");
    return new WriterCalendar(
        version.matches("[12]\\..*") || footer.containsKey(SPARK + "legacyDateTime"),
        version.matches("([12]|3\\.0)\\..*") || footer.containsKey(SPARK + "legacyINT96"),
        Set.of("UTC", "Etc/UTC", "GMT", "Z").contains(footer.getOrDefault(SPARK + "timeZone", "")));
  }

  LocalDate date(int day) {
    long millis = day * 86_400_000L;
    if (!julian || millis >= GREGORIAN_SINCE.toEpochMilli()) {
      return LocalDate.ofEpochDay(day);
    }
    var old = new GregorianCalendar(TimeZone.getTimeZone("UTC"), Locale.ROOT);
    old.setTimeInMillis(millis);
    int year = old.get(Calendar.YEAR);
    // As in Spark, a leap day that only the Julian calendar has is the first of March.
    return LocalDate.of(
            old.get(Calendar.ERA) == GregorianCalendar.BC ? 1 - year : year,
            old.get(Calendar.MONTH) + 1,
            1)
        .plusDays(old.get(Calendar.DAY_OF_MONTH) - 1);
  }

  /** An instant that may stand for another becomes a {@link BadValue}. */
  Object checked(Instant stored, boolean int96, String column) {
    if ((int96 ? julianInt96 : julian)
        && stored.isBefore(inUtc ? GREGORIAN_SINCE : ZONES_AGREE_SINCE)) {
      return new BadValue(
          "'%s' has a time before 1900 in Spark's legacy calendar; have Spark write the file again in the rebase mode CORRECTED"
              .formatted(column),
          null);
    }
    return stored;
  }
}
