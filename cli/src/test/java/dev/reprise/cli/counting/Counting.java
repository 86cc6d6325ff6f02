package dev.reprise.cli.counting;

import dev.reprise.api.Lookup;
import dev.reprise.api.LookupFailed;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import java.io.IOException;
import java.time.Instant;

/** One operator that replays, though its lookup uses a secret, and one that can't. */
public final class Counting implements PipelineDefinition {
  private static long calls;

  @Override
  public void define(Pipeline pipeline) {
    String token = pipeline.parameter("token");
    Lookup<Long, String> service =
        pipeline
            .lookup("service", Long.class, String.class)
            .retries(0)
            .opening(secrets ->
                _ -> {
                  String resolved = secrets.resolve(token);
                  throw new IOException(resolved.length() + " letters: " + resolved);
                });
    var numbers = pipeline.read("in", Long.class).untimed().keyBy(Long.class, it -> it % 10);
    numbers
        .process(
            "sound",
            Long.class,
            String.class,
            (number, _, out) -> {
              try {
                service.get(number);
              } catch (LookupFailed e) {
                out.emit(Instant.now() + " " + e.getMessage() + " " + hotMessage(number));
              }
            })
        .writeTo("out");
    numbers
        .process("counting", Long.class, Long.class, (_, _, out) -> out.emit(calls++))
        .writeTo("out");
  }

  /** A JVM drops the message of an exception that is thrown often, unless it is told not to. */
  private static String hotMessage(long number) {
    String message = "";
    for (int i = 0; i < 100; i++) {
      try {
        message = Long.toString(number / (i / 100));
      } catch (ArithmeticException e) {
        message = e.getMessage();
      }
    }
    return message;
  }
}
