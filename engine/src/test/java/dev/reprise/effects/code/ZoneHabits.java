package dev.reprise.effects.code;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import java.util.Locale;
import java.util.TimeZone;
import java.util.function.BiFunction;

/** Sets its defaults in its definition, in a client, and in a helper's static initializer. */
public final class ZoneHabits implements PipelineDefinition, BiFunction<String, String, Object> {
  static final class Client {
    private Client() {}

    static void open(String zone) {
      TimeZone.setDefault(zone.isEmpty() ? null : TimeZone.getTimeZone(zone));
      Locale.setDefault(Locale.UK);
    }
  }

  static final class Helper {
    static {
      TimeZone.setDefault(TimeZone.getTimeZone("Africa/Lagos"));
    }

    private Helper() {}

    static void use() {}
  }

  static final class Early {
    static final String ZONE = TimeZone.getDefault().getID();

    private Early() {}
  }

  static final class Late {
    static final String ZONE = TimeZone.getDefault().getID();

    private Late() {}
  }

  @Override
  public void define(Pipeline pipeline) {
    TimeZone.setDefault(TimeZone.getTimeZone("Europe/Oslo"));
  }

  @Override
  public Object apply(String what, String zone) {
    switch (what) {
      case "open" -> Client.open(zone);
      case "help" -> Helper.use();
      case "early", "late" -> {
        return what.equals("early") ? Early.ZONE : Late.ZONE;
      }
      default -> {}
    }
    return TimeZone.getDefault().getID() + String.format(" %.1f", 1.5);
  }
}
