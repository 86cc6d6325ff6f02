package dev.reprise.bench;

import dev.reprise.api.Lookup;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import java.util.Objects;

/** The pipeline of {@code bench/lookups}: each record waits 10 ms for an answer. */
public final class SlowLookups implements PipelineDefinition {
  public record Event(long id, long key) {}

  public record Ask(long id, long earlier) {}

  /** {@code earlier} is the key's count as the service heard it, or else as the state has it. */
  public record Result(long id, long key, long earlier, long at, long askedAt) {}

  public record Heard(Ask ask, long at) {}

  @Override
  public void define(Pipeline pipeline) {
    boolean fromState = Boolean.parseBoolean(pipeline.parameter("state"));
    Lookup<Ask, Heard> echo =
        pipeline
            .lookup("echo", Ask.class, Heard.class)
            .concurrency(Integer.parseInt(pipeline.parameter("concurrency")))
            .calling(ask -> {
              var heard = new Heard(ask, System.currentTimeMillis());
              Thread.sleep(10);
              return heard;
            });
    pipeline
        .read("in", Event.class)
        .untimed()
        .keyBy(Long.class, Event::key)
        .process(
            "op",
            Long.class,
            Result.class,
            (event, state, out) -> {
              long earlier = state.orElse(0L);
              Heard heard =
                  Objects.requireNonNull(echo.get(new Ask(event.id, fromState ? earlier : 0)));
              state.set(earlier + 1);
              out.emit(
                  new Result(
                      heard.ask.id,
                      event.key,
                      fromState ? heard.ask.earlier : earlier,
                      System.currentTimeMillis(),
                      heard.at));
            })
        .writeTo("out");
  }
}
