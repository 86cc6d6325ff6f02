package dev.reprise.cli.incident;

import dev.reprise.cli.sql.PipelineFile;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.InputPlaces;
import dev.reprise.replay.PlanVersions;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The {@code --code} of a command that runs it on a bundle. */
public final class CodeForBundle {
  private CodeForBundle() {}

  /**
   * The jar to run, for an option that may have been left out.
   *
   * @throws CannotVerify if it is a script that reads other places than production did
   */
  public static @Nullable Path jar(@Nullable Path code, Path bundle)
      throws IOException, CannotVerify {
    if (code == null || !PipelineFile.isScript(code)) {
      return code;
    }
    PipelineFile script = PipelineFile.of(code, PlanVersions.of(bundle));
    InputPlaces.check(bundle, script.inputs());
    return script.jar();
  }
}
