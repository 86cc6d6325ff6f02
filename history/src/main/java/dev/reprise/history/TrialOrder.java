package dev.reprise.history;

import dev.reprise.replay.Answers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.stored.Archive;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.GivenUrls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Trial} with the contents of its files, for another machine to run.
 *
 * @param jar null for the one that each epoch ran
 * @param answers as in a file of {@link Answers}
 * @param corrections whether they are wanted
 * @param urls null up to release 0.5.0
 * @param allowIo whether the code may repeat its side effects
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record TrialOrder(
    String pipeline,
    byte @Nullable [] jar,
    @Nullable String answers,
    Map<String, String> parameters,
    EpochRange.Chosen range,
    boolean corrections,
    @Nullable GivenUrls urls,
    boolean allowIo) {
  public Trial run(Store store, Path correctionsFile, Scratch scratch, Progress progress)
      throws CannotVerify {
    try {
      var subject =
          new Trial.Subject(
              jar == null ? null : Files.write(scratch.file(".jar"), jar),
              Answers.of(
                      answers == null ? null : Files.writeString(scratch.file(".jsonl"), answers))
                  .set(parameters),
              null,
              urls == null ? GivenUrls.NONE : urls);
      return Trial.run(
          Archive.open(store, pipeline),
          subject,
          range,
          corrections ? correctionsFile : null,
          progress);
    } catch (IOException e) {
      throw new CannotVerify(e);
    }
  }
}
