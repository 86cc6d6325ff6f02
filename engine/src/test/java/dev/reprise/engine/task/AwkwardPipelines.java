package dev.reprise.engine.task;

import static java.util.stream.Collectors.joining;

import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The sources of pipelines that a kernel could easily get wrong, each with a line of input. */
enum AwkwardPipelines {
  /** A new key's way is not translated, and the many others all read the state. */
  NEW_KEY(
      """
      public record In(long key, int a, BigDecimal amount, String shop) {}
      record Last(int a, BigDecimal amount) {}
      record Held(@Nullable Last last, BigDecimal total, String label) {}
      record Out(int risk, BigDecimal total, String shop) {}
      public void define(Pipeline p) {
        p.read("in", In.class).untimed().keyBy(Long.class, In::key)
            .process("op", Held.class, Out.class, (it, state, out) -> {
              Held old = state.get();
              if (old == null) old = new Held(null, BigDecimal.ZERO, "key " + it.key());
              int risk = 0;
              if (it.a() % 2 == 0) risk += 4;
              if (it.a() % 3 == 0) risk += 2;
              if (it.a() % 5 == 0) risk += 1;
              BigDecimal total = old.total().add(it.amount());
              state.set(new Held(new Last(it.a(), it.amount()), total, old.label()));
              out.emit(new Out(risk, total, it.shop()));
            })
            .writeTo("out");
      }
      """,
      n ->
          "{\"key\":%d,\"a\":%d,\"amount\":1.5,\"shop\":\"The corner shop on Mill Lane\"}"
              .formatted(n % 9 == 0 ? n : n % 7, n)),

  /** The function refuses a scale that would take hours, by a way that is not translated. */
  GUARDED_CALL(
      """
      public record In(long key, int a, int scale, BigDecimal amount) {}
      record Out(String note, BigDecimal amount, int risk) {}
      public void define(Pipeline p) {
        p.read("in", In.class).untimed().keyBy(Long.class, In::key)
            .process("op", Long.class, Out.class, (it, state, out) -> {
              if (it.scale() > 6) {
                out.emit(new Out("refused " + it.scale(), it.amount(), 0));
                return;
              }
              int risk = (it.a() % 2 == 0 ? 4 : 0) + (it.a() % 3 == 0 ? 2 : 0) + (state.get() == null ? 1 : 0);
              state.set(1L);
              out.emit(new Out("ok", it.amount().setScale(it.scale(), RoundingMode.HALF_UP), risk));
            })
            .writeTo("out");
      }
      """,
      n ->
          "{\"key\":1,\"a\":%d,\"scale\":%d,\"amount\":12.345}"
              .formatted(n, n % 100 == 0 ? 300_000_000 : 2)),

  NULLABLE_KEY(
      """
      public record In(long key, @Nullable UUID customer) {}
      record Out(long key, @Nullable UUID customer) {}
      public void define(Pipeline p) {
        p.read("in", In.class).untimed().keyBy(Long.class, In::key)
            .process("op", Long.class, Out.class, (it, state, out) -> out.emit(new Out(it.key(), it.customer())))
            .filter(it -> it.customer() != null)
            .keyBy(UUID.class, Out::customer).operator("next");
      }
      """,
      n -> "{\"key\":%d,\"customer\":\"00000000-0000-0000-0000-%012d\"}".formatted(n % 7, n)),

  WIDE_RECORD(
      "public record Row(%s) {}".formatted(each(220, ",", "@Nullable String c%d"::formatted))
          + "public record Body(Row a, Row b, Row c, Row d, long n) {}"
          + addingUp("Body"),
      _ -> "{\"key\":1,\"body\":{\"a\":{},\"b\":{},\"c\":{},\"d\":{},\"n\":1}}"),

  /** A million paths lead to the innermost type. */
  SHARED_TYPES(
      "public record L0(String a, String b) {}"
          + each(
              10,
              "",
              i ->
                  "public record L%d(%s, long n) {}"
                      .formatted(i + 1, each(4, ",", f -> "Optional<L%d> f%d".formatted(i, f))))
          + addingUp("L10"),
      _ -> "{\"key\":1,\"body\":{\"n\":1}}");

  private final String members;

  @SuppressWarnings("ImmutableEnumChecker") // It has no state.
  final IntFunction<String> line;

  AwkwardPipelines(String members, IntFunction<String> line) {
    this.members = members;
    this.line = line;
  }

  String source() {
    return """
    import dev.reprise.api.*;
    import java.math.*;
    import java.util.*;
    import org.jspecify.annotations.Nullable;
    public class %s implements PipelineDefinition { %s }
    """
        .formatted(name(), members);
  }

  private static String addingUp(String body) {
    return """
    public record In(long key, %s body) {}
    record Out(long total) {}
    public void define(Pipeline p) {
      p.read("in", In.class).untimed().keyBy(Long.class, In::key)
          .process("op", Long.class, Out.class,
              (it, state, out) -> out.emit(new Out(state.set(state.orElse(0L) + it.body().n()))))
          .writeTo("out");
    }
    """
        .formatted(body);
  }

  private static String each(int count, String between, IntFunction<String> text) {
    return IntStream.range(0, count).mapToObj(text).collect(joining(between));
  }
}
