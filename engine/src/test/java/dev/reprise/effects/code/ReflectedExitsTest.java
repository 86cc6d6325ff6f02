package dev.reprise.effects.code;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.effects.Redirected;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReflectedExitsTest {
  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "System.class.getMethod(\"exit\", int.class).invoke(null, 3)",
        "Runtime.class.getMethod(\"halt\", int.class).invoke(Runtime.getRuntime(), 3)",
        "((Call) System.class.getMethod(\"exit\", int.class)::invoke).make(null, 3)",
        "lookup.findStatic(System.class, \"exit\", type).invoke(3)",
        "lookup.findVirtual(Runtime.class, \"halt\", type).invoke(Runtime.getRuntime(), 3)",
        "lookup.unreflect(System.class.getMethod(\"exit\", int.class)).invoke(3)",
        "lookup.bind(Runtime.getRuntime(), \"exit\", type).invoke(3)"
      })
  void anExitThrowsAndTheProcessLives(String statement) throws Exception {
    assertThat(outcome(statement)).isInstanceOf(Redirected.Exit.class);
  }

  @Test
  void otherMethodsAreStillReachedWithTheCallersAccess() throws Exception {
    Object sum =
        outcome(
            """
            Code.class.getDeclaredMethod("exit", int.class).invoke(null, 1);
            lookup.findStatic(Code.class, "exit", type).invoke(10);
            lookup.bind(this, "halt", type).invoke(100)\
            """);

    assertThat(sum).isEqualTo(111);
  }

  /** What the statement threw, or else the sum of what it passed to the class's own methods. */
  private Object outcome(String statement) throws Exception {
    String source =
        """
        import java.lang.invoke.*;
        public class Code implements java.util.function.Supplier<Object> {
          interface Call { Object make(Object receiver, Object... arguments) throws Exception; }
          static int sum;
          private static void exit(int n) { sum += n; }
          private void halt(int n) { sum += n; }
          public Object get() {
            var lookup = MethodHandles.lookup();
            var type = MethodType.methodType(void.class, int.class);
            try { %s; return sum; }
            catch (Throwable e) { return e.getCause() == null ? e : e.getCause(); }
          }
        }
        """
            .formatted(statement);
    Path file = Files.writeString(dir.resolve("Code.java"), source);
    assertThat(
            requireNonNull(ToolProvider.getSystemJavaCompiler()).run(null, null, null, "" + file))
        .isZero();
    try (var loader = new RedirectingLoader(false, dir.toUri().toURL())) {
      return ((Supplier<?>) loader.loadClass("Code").getConstructor().newInstance()).get();
    }
  }
}
