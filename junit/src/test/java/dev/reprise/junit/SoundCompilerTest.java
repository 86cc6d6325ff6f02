package dev.reprise.junit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import javax.management.ObjectName;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SoundCompilerTest {
  public static void main(String[] args) throws Exception {
    TestPipeline.of(() -> _ -> {}).close();
    System.out.println(
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "compilerDirectivesPrint",
                null,
                null));
  }

  @ParameterizedTest
  @CsvSource({"-XX:+SplitIfBlocks, true", "-XX:-SplitIfBlocks, false"})
  void theFaultyOptimisationNeverRuns(String option, boolean excluded) throws Exception {
    Process jvm =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                option,
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName())
            .redirectErrorStream(true)
            .start();
    String said = new String(jvm.getInputStream().readAllBytes(), UTF_8);

    assertThat(jvm.waitFor()).as(said).isZero();
    assertThat(said.contains("Exclude:true")).as(said).isEqualTo(excluded);
  }
}
