package dev.reprise.cli.moves;

import dev.reprise.api.Format;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import java.time.ZoneId;
import java.util.TimeZone;

/** Reads moves from CSV, and writes each with the zone that a constant took from its node. */
public final class Moves implements PipelineDefinition {
  private static final ZoneId ZONE = ZoneId.systemDefault();

  /** Its constant is made only after the client has set the default. */
  private static final class Site {
    static final ZoneId ZONE = ZoneId.systemDefault();
  }

  public record Move(String from, String to) {}

  @Override
  public void define(Pipeline pipeline) {
    boolean header = Boolean.parseBoolean(pipeline.parameter("header", "false"));
    boolean asks = Boolean.parseBoolean(pipeline.parameter("client", "false"));
    var client =
        pipeline
            .lookup("site", String.class, String.class)
            .calling(key -> {
              TimeZone.setDefault(TimeZone.getTimeZone(System.getenv("SITE_ZONE")));
              return key;
            });
    pipeline
        .read("in", Move.class, header ? Format.csv() : Format.csv().withoutHeader())
        .untimed()
        .keyBy(Move::from)
        .process(
            "zoned",
            Long.class,
            String.class,
            (it, _, out) ->
                out.emit(
                    asks ? client.get(it.from) + Site.ZONE : it.from + ">" + it.to + " " + ZONE))
        .writeTo("out", Format.text());
  }
}
