package dev.reprise.store.manifest;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.reprise.store.StoredObject;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One task's ledger of a followed folder: all that it has ever read under its names.
 *
 * @param share stands for which names were the task's. A task with another share copies its rows
 * @param runs keyed state with a single key group, newest first
 * @param questions about the files that wait for an answer
 * @param newMeansBatches false while the input keeps a {@code repeats=new} that it had below
 *     feature level 7, when that option was also the one for rotated logs
 * @param uncompared the files that wait, and have yet to be compared with those of other names.
 *     Like the next, it is stored from {@link Gate#ACCOUNTED_FILES} on
 * @param accountedScope the files, if any, of which the ledger says whether they are older than the
 *     input
 */
public record LedgerSnapshot(
    String share,
    List<Run> runs,
    List<Question> questions,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean newMeansBatches,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable List<String> uncompared,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String accountedScope) {
  public LedgerSnapshot {
    uncompared = uncompared == null ? List.of() : uncompared;
  }

  @Override
  public List<String> uncompared() {
    return requireNonNull(uncompared);
  }

  /**
   * Asks whether a file's records are new, or a repeat of ones that were read under its name.
   *
   * @param shared how many of its first bytes are in doubt. Any that follow are new
   * @param id binds an answer to this arrival of the name, and to the bytes that are in doubt
   * @param reason goes on from the file's name to say why nothing else can tell
   */
  public record Question(String file, long length, long shared, String id, String reason) {}

  /** The same ledger in copies of its objects. */
  LedgerSnapshot in(UnaryOperator<StoredObject> copy) {
    return new LedgerSnapshot(
        share,
        runs.stream().map(run -> run.in(copy.apply(run.object()))).toList(),
        questions,
        newMeansBatches,
        uncompared,
        accountedScope);
  }
}
