package dev.reprise.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.cluster.node.Node;
import dev.reprise.replay.Remote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;

/**
 * Runs the {@link Drill} on two nodes for a few epochs, in an empty current folder, so that the JVM
 * can cache a profile of the engine at work. A node without one compiles most of the engine several
 * times, as the first timer, barrier and compaction each take branches that it had left out.
 */
final class Training {
  private static final int CLICKS = 1_500_000;
  private static final int FILES = 4;

  private Training() {}

  public static void main(String[] args) throws IOException {
    writeJar();
    var random = new SplittableRandom(1);
    Path clicks = Files.createDirectory(Path.of("clicks"));
    for (int file = 0; file < FILES; file++) {
      try (var out = Files.newBufferedWriter(clicks.resolve(file + ".jsonl"))) {
        for (int i = file; i < CLICKS; i += FILES) {
          out.write(click(i, random));
        }
      }
    }
    String submit =
        "submit drill.jar --store store --name drill --parallelism 4 --epoch 700ms --wait"
            + " --in clicks=clicks --out receipts=receipts --out views=views";
    int code;
    try (var _ = node("first");
        var _ = node("second")) {
      code = Reprise.run(submit.split(" ", -1));
    }
    System.exit(code);
  }

  private static Node node(String dir) throws IOException {
    String store = Path.of("store").toAbsolutePath().toString();
    return Node.start(Node.Options.local(store, Path.of(dir)), Remote::serve);
  }

  private static void writeJar() throws IOException {
    try (var jar = new JarOutputStream(Files.newOutputStream(Path.of("drill.jar")))) {
      for (Class<?> type : Drill.class.getNestMembers()) {
        String name = type.getName().replace('.', '/') + ".class";
        jar.putNextEntry(new JarEntry(name));
        try (var code = requireNonNull(Drill.class.getResourceAsStream("/" + name))) {
          code.transferTo(jar);
        }
      }
      jar.putNextEntry(new JarEntry("META-INF/services/" + PipelineDefinition.class.getName()));
      jar.write(Drill.class.getName().getBytes(UTF_8));
    }
  }

  private static String click(int number, SplittableRandom random) {
    return ("{\"visitor\":\"visitor-" + (number / 3 + random.nextInt(40_000)))
        + ("\",\"time\":" + (1_700_000_000_000L + number - random.nextInt(1_000)))
        + (",\"shop\":" + random.nextInt(1 << random.nextInt(20)))
        + (",\"page\":\"/" + random.nextInt(1 << random.nextInt(16)))
        + ("\",\"action\":\"" + Drill.Action.values()[random.nextInt(3)])
        + ("\",\"cents\":" + random.nextInt(50_000))
        + (",\"mobile\":" + random.nextBoolean())
        + ",\"referrer\":\"none\"}\n";
  }
}
