package dev.reprise.replay;

import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.replay.bundle.Bundle;
import java.io.IOException;
import java.nio.file.Files;
import org.jspecify.annotations.Nullable;

/** Loads production's jar. */
public final class Code {
  private Code() {}

  public static PipelineCode of(Bundle bundle, Scratch scratch) throws IOException, CannotVerify {
    byte[] jar = bundle.code();
    if (jar == null) {
      throw new CannotVerify(
          "this bundle was kept without production's code; give a jar with --code");
    }
    return of(jar, scratch);
  }

  /** Null if the bundle was kept without it. */
  public static @Nullable PipelineCode ifAny(Bundle bundle, Scratch scratch) throws IOException {
    byte[] jar = bundle.code();
    return jar == null ? null : of(jar, scratch);
  }

  public static PipelineCode of(byte[] jar, Scratch scratch) throws IOException {
    return PipelineCode.load(Files.write(scratch.file(".jar"), jar));
  }
}
