package dev.reprise.replay;

import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.replay.bundle.Bundle;
import java.io.IOException;
import java.nio.file.Files;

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

  public static PipelineCode of(byte[] jar, Scratch scratch) throws IOException {
    return PipelineCode.load(Files.write(scratch.file(".jar"), jar));
  }
}
