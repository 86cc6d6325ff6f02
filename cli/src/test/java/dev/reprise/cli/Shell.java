package dev.reprise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.store.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Runs the real command, as packaged by this build, in a folder whose store is {@code
 * cluster/store}.
 */
record Shell(Path dir, Path launcher, Map<String, String> environment) {
  static final Path REPOSITORY = Path.of("..").toAbsolutePath().normalize();
  static final Path PARCEL_ETA = REPOSITORY.resolve("examples/parcel-eta/target/parcel-eta.jar");

  /** With this option, a bounded input has one epoch however slowly it is read. */
  static final String ONE_EPOCH = "--epoch=1h";

  record Result(int code, String out, String err) {
    Result exitedWith(int expected) {
      assertThat(code).as("the exit code after:%n%s%s", out, err).isEqualTo(expected);
      return this;
    }

    List<JsonNode> json() throws IOException {
      return Json.MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(out).readAll();
    }
  }

  Shell(Path dir) {
    this(dir, REPOSITORY.resolve("reprise"));
  }

  Shell(Path dir, Path launcher) {
    this(dir, launcher, Map.of());
  }

  Shell with(Map<String, String> variables) {
    return new Shell(dir, launcher, variables);
  }

  /** Runs a command that must succeed. */
  Result ok(Object... arguments) throws IOException, InterruptedException {
    return run(arguments).exitedWith(0);
  }

  ProcessBuilder command(Object... arguments) {
    var command = new ArrayList<>(List.of(launcher.toString()));
    Arrays.stream(arguments).map(Object::toString).forEach(command::add);
    var builder = new ProcessBuilder(command).directory(dir.toFile());
    builder
        .environment()
        .put("REPRISE_JAR", REPOSITORY.resolve("cli/target/reprise.jar").toString());
    builder.environment().put("REPRISE_STORE", "cluster/store");
    builder.environment().putAll(environment);
    return builder;
  }

  Result run(Object... arguments) throws IOException, InterruptedException {
    Path out = Files.createTempFile("reprise", ".out");
    Path err = Files.createTempFile("reprise", ".err");
    var builder = command(arguments).redirectOutput(out.toFile()).redirectError(err.toFile());
    Process process = builder.start();
    try {
      assertThat(process.waitFor(15, TimeUnit.MINUTES)).as("%s ended", builder.command()).isTrue();
      return new Result(process.exitValue(), Files.readString(out), Files.readString(err));
    } finally {
      process.destroy();
      Files.delete(out);
      Files.delete(err);
    }
  }
}
