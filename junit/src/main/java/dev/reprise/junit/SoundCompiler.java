package dev.reprise.junit;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * JDK 25's optimising compiler can take one rare branch for another (JDK-8376400). The option that
 * prevents that can't be set once the JVM runs, so a test's JVM that lacks it does without that
 * compiler.
 */
final class SoundCompiler {
  private static boolean ensured;

  private SoundCompiler() {}

  static synchronized void ensure() {
    if (!ensured && splitsIfBlocks()) {
      try {
        addDirective("[{match: \"*.*\", c2: {Exclude: true}}]");
      } catch (IOException | JMException e) {
        throw new IllegalStateException("run these tests with -XX:-SplitIfBlocks", e);
      }
    }
    ensured = true;
  }

  private static boolean splitsIfBlocks() {
    var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    return options.getVMOption("SplitIfBlocks").getValue().equals("true");
  }

  private static void addDirective(String json) throws IOException, JMException {
    Path file = Files.writeString(Files.createTempFile("reprise-", ".json"), json);
    try {
      ManagementFactory.getPlatformMBeanServer()
          .invoke(
              new ObjectName("com.sun.management:type=DiagnosticCommand"),
              "compilerDirectivesAdd",
              new Object[] {new String[] {"\"" + file + "\""}},
              new String[] {String[].class.getName()});
    } finally {
      Files.delete(file);
    }
  }
}
