package dev.reprise.effects;

import dev.reprise.capture.log.LogHeader;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import org.jspecify.annotations.Nullable;

/**
 * Makes production's zone and locale the JVM's own while recorded code runs. The JDK reads them in
 * too many places to redirect, such as {@code %tF} and {@code Date.toString}. Threads that need
 * different ones take turns.
 */
public final class RecordedDefaults implements AutoCloseable {
  private record Defaults(TimeZone zone, Locale locale, Locale display, Locale format) {
    static Defaults current() {
      return new Defaults(
          TimeZone.getDefault(),
          Locale.getDefault(),
          Locale.getDefault(Locale.Category.DISPLAY),
          Locale.getDefault(Locale.Category.FORMAT));
    }

    void install() {
      TimeZone.setDefault(zone);
      Locale.setDefault(locale);
      Locale.setDefault(Locale.Category.DISPLAY, display);
      Locale.setDefault(Locale.Category.FORMAT, format);
    }
  }

  private static final Object TURN = new Object();
  private static volatile boolean leftAlone;

  // Guarded by TURN.
  private static int users;
  private static List<String> inUse = List.of();
  private static @Nullable Defaults own;

  private final List<String> wanted;
  private boolean entered;

  public RecordedDefaults(LogHeader header) {
    Map<String, String> settings = header.environment();
    this.wanted =
        List.of(settings.getOrDefault("zone", "UTC"), settings.getOrDefault("locale", "und"));
  }

  /** For a JVM that runs pipelines, which must keep the defaults that their logs have. */
  public static void leaveAlone() {
    leftAlone = true;
  }

  /** Takes a turn, which lasts until {@link #close}. */
  public RecordedDefaults enter() {
    if (leftAlone) {
      return this;
    }
    synchronized (TURN) {
      boolean interrupted = false;
      while (users > 0 && !inUse.equals(wanted)) {
        try {
          TURN.wait();
        } catch (InterruptedException _) {
          interrupted = true;
        }
      }
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
      if (users == 0) {
        install();
      }
      users++;
      entered = true;
    }
    return this;
  }

  private void install() {
    inUse = wanted;
    if (!wanted.equals(
        List.of(ZoneId.systemDefault().getId(), Locale.getDefault().toLanguageTag()))) {
      Locale locale = Locale.forLanguageTag(wanted.getLast());
      var productions =
          new Defaults(TimeZone.getTimeZone(ZoneId.of(wanted.getFirst())), locale, locale, locale);
      own = Defaults.current();
      productions.install();
    }
  }

  @Override
  public void close() {
    if (!entered) {
      return;
    }
    entered = false;
    synchronized (TURN) {
      if (--users == 0) {
        if (own != null) {
          own.install();
        }
        own = null;
        TURN.notifyAll();
      }
    }
  }
}
