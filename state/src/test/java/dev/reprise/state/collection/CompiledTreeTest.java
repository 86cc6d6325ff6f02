package dev.reprise.state.collection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** JDK 25 once compiled a tree wrongly (journal/bugs/compiler-folds-two-rare-branches.md). */
@Tag("slow")
class CompiledTreeTest {
  @Test
  void aRootThatFirstFillsInCompiledCodeMovesToAPart() throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String path = System.getProperty("java.class.path");
    Process child =
        new ProcessBuilder(java, "-Xbatch", "-Xmx128m", "-cp", path, getClass().getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(child.getInputStream().readAllBytes(), UTF_8)).contains("parts: 1");
  }

  /** Other nodes are sometimes empty, but no root is empty or full until the last put. */
  static void main() {
    var parts = new CountedParts();
    var small = new PartTree(parts);
    var large = new PartTree(new CountedParts());
    for (byte key = 0; key < 8; key++) {
      large.put(new byte[] {key}, 0, new byte[900]);
    }
    for (int round = 0; round < 3000; round++) {
      large.put(new byte[] {9}, 0, new byte[900]);
      large.remove(new byte[] {9});
      for (int i = 0; i < 50; i++) {
        small.put(new byte[] {1}, 0, new byte[3]);
      }
    }
    small.put(new byte[] {1}, 0, new byte[600]);
    System.out.println("parts: " + parts.parts.size());
  }
}
