package dev.reprise.engine.task;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Writes the source of a pipeline with random flat records, and random functions of them. */
final class RandomPipeline {
  private static final List<String> TYPES =
      List.of("long", "int", "String", "boolean", "double", "float", "Mode");

  /** An expression, and the type that it has. */
  private record Variable(String text, String type) {}

  private final long seed;
  private final SplittableRandom random;

  RandomPipeline(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
  }

  String source(String name) {
    List<String> in = fields();
    List<String> mid = fields();
    List<String> out = fields();
    List<String> keyFields = List.of(pick(TYPES), pick(TYPES));
    String key = pick(List.of("String", "String", "Long", "Integer", "Key"));
    List<String> held = fields();
    String state = pick(List.of("Held", "Held", "Held", "Long", "String", "Double", "Mode"));
    List<Variable> ofIn = scope("it", "In", in);
    List<Variable> ofMid = scope("it", "Mid", mid);
    List<Variable> ofBoth = new ArrayList<>(ofMid);
    ofBoth.addAll(scope("old", state, held));
    ofBoth.add(new Variable("state.time()", "long"));
    List<Variable> ofTimer = new ArrayList<>(scope("old", state, held));
    ofTimer.addAll(scope("key", key, keyFields));
    // No kernel takes a way that joins strings.
    String newKey = seed % 4 == 1 ? "out.emit(\"new \" + it.f0());" : "";
    return """
    import dev.reprise.api.*;
    public class %s implements PipelineDefinition {
      public enum Mode { A, B, A_MODE_WITH_A_LONG_NAME }
      public record In(%s, long time) {}
      record Mid(%s) { %s }
      record Out(%s) {}
      record Held(%s) {}
      record Key(%s) {}
      public void define(Pipeline pipeline) {
        long captured = %dL;
        var input = pipeline.read("in", In.class).eventTime(In::time, java.time.Duration.ZERO);
        var results = input.filter(it -> it.time() %% 16 != captured || %s)
            .keyBy(%s.class, it -> %s).mapValues(Mid.class, it -> %s)
            .process("op", %s.class, Object.class, %s::handle, (key, state, out) -> {
              var old = state.get();
              if (old == null) return;
              out.emit(%s);
              if (state.time() %% 3 != 0) state.remove();
              else state.wakeAt(state.time() + state.time() %% 2 * 4 - 1);
            });
        results.only(Out.class).writeTo("out");
        results.only(Mid.class).flatMap(Mid.class, (it, out) -> { out.emit(it); if (%s) out.emit(it); })
            .keyBy(String.class, Mid::f2).operator("next");
      }
      static void handle(Mid it, KeyState<%s> state, Emitter<Object> out) {
        var old = state.get();
        if (old == null) {
          state.set(%s);
          state.wakeAt(state.time() + 40);
          %s
          return;
        }
        if (state.time() %% 23 == 0) out.emit(String.valueOf(it.f0()));
        if (%s) state.set(%s);
        else if (state.time() %% 7 == 0) { state.remove(); state.cancelWake(); return; }
        if (state.time() %% 5 == 0) { var taken = state.remove(); if (state.get() == null) state.set(taken); }
        if ((Object) old instanceof Held && (Object) state.get() != old) out.emit(it);
        state.wakeAt(state.time() + Math.floorMod(it.f0(), 90));
        out.emit(%s);
        out.emit(it);
      }
    }
    """
        .formatted(
            name,
            declare(in),
            declare(mid),
            pick(List.of("", "Mid { f0 ^= 5; }", "public int f1() { return f1 + 1; }")),
            declare(out),
            declare(held),
            declare(keyFields),
            random.nextInt(16),
            expression("boolean", ofIn, 1),
            key,
            make(key, keyFields, ofIn, 0),
            make("Mid", mid, ofIn, 1),
            state,
            name,
            make("Out", out, ofTimer, 1),
            expression("boolean", ofMid, 1),
            state,
            make(state, held, ofMid, 1),
            newKey,
            expression("boolean", ofBoth, 2),
            make(state, held, ofBoth, 2),
            make("Out", out, ofBoth, 1));
  }

  private List<String> fields() {
    List<String> types = new ArrayList<>(TYPES.subList(0, 3));
    IntStream.range(0, random.nextInt(4)).forEach(_ -> types.add(pick(TYPES)));
    return types;
  }

  private static String each(List<String> types, IntFunction<String> text) {
    return IntStream.range(0, types.size()).mapToObj(text).collect(joining(", "));
  }

  private static String declare(List<String> types) {
    return each(types, i -> types.get(i) + " f" + i);
  }

  private static boolean isRecord(String type) {
    return List.of("In", "Mid", "Out", "Held", "Key").contains(type);
  }

  private static String unboxed(String type) {
    return type.replace("Long", "long").replace("Integer", "int").replace("Double", "double");
  }

  private static List<Variable> scope(String name, String type, List<String> fields) {
    return isRecord(type)
        ? IntStream.range(0, fields.size())
            .mapToObj(i -> new Variable(name + ".f" + i + "()", fields.get(i)))
            .toList()
        : List.of(new Variable("((" + unboxed(type) + ") " + name + ")", unboxed(type)));
  }

  private String make(String type, List<String> fields, List<Variable> scope, int depth) {
    return isRecord(type)
        ? "new %s(%s)".formatted(type, each(fields, i -> expression(fields.get(i), scope, depth)))
        : expression(unboxed(type), scope, depth);
  }

  /** In a form, a letter after {@code $} stands for an expression of the type with that initial. */
  private String expression(String type, List<Variable> scope, int depth) {
    List<String> plain =
        scope.stream().filter(it -> it.type.equals(type)).map(Variable::text).toList();
    if (depth == 0 || (!plain.isEmpty() && random.nextBoolean())) {
      return pick(
          plain.isEmpty() || (depth > 0 && random.nextInt(8) == 0) ? constants(type) : plain);
    }
    String[] parts = pick(forms(type)).split("\\$", -1);
    var text = new StringBuilder("(").append(parts[0]);
    for (int i = 1; i < parts.length; i++) {
      char initial = parts[i].charAt(0);
      String part = TYPES.stream().filter(it -> it.charAt(0) == initial).findAny().orElseThrow();
      text.append(expression(part, scope, depth - 1)).append(parts[i].substring(1));
    }
    return text.append(')').toString();
  }

  private static List<String> constants(String type) {
    return switch (type) {
      case "long" -> List.of("3L", "Long.MIN_VALUE", "(-70000L)");
      case "int" -> List.of("1", "64", "Integer.MAX_VALUE");
      case "String" -> List.of("\"\"", "\"k1\"", "\"a constant that is long\"", "\"\\u00e9\\n\"");
      case "boolean" -> List.of("true", "false");
      case "double" -> List.of("0.5", "(-0.0)", "Double.NaN");
      case "float" -> List.of("1.5f", "Float.MAX_VALUE");
      default -> List.of("Mode.A", "Mode.B");
    };
  }

  private static List<String> forms(String type) {
    String all =
        switch (type) {
          case "long" ->
              "$l + $l;$l - $i;$l * $l;$l >>> $i;$l << $i;$l ^ $l;-$l;(long) $d;$l / ($l | 1);"
                  + "Math.max($l, $l);Math.floorDiv($l, 7);$b ? $l : $l;$l % ($l % 4099 + 17)";
          case "int" ->
              "$i + $i;(int) $l;$i >> $i;$i & $i;(int) (byte) $i;(int) (char) $i;$S.length();"
                  + "$M.ordinal();Long.compare($l, $l);(int) $f;$S.hashCode()";
          case "String" -> "$b ? $S : $S;$S;$S;$M.name()";
          case "boolean" ->
              "$l < $l;$i >= $i;$i != $i;$d > $d;$f <= $f;$d == $d;!$b;$S.equals($S);$M == $M;"
                  + "$b ^ $b;$M.name() == \"A\";$S.startsWith($S);java.util.Objects.equals($S, $S)";
          case "double" -> "$d + $l;$d / $d;$d % $i;(double) $f;Math.sqrt($d);-$d";
          case "float" -> "$f * $i;(float) $d;(float) $l";
          default -> "$b ? $M : $M;switch ($M) { case A -> Mode.B; default -> Mode.A; }";
        };
    return List.of(all.split(";(?! )"));
  }

  private String pick(List<String> options) {
    return options.get(random.nextInt(options.size()));
  }
}
