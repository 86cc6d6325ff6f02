package dev.reprise.client;

import static java.util.Objects.requireNonNullElse;

import dev.reprise.protocol.access.Need;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.CodeFile;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a script that filters a change stream into a keyed table, if another pipeline filters it
 * into the same table. Nothing orders two pipelines' writes, so a row that moves from one to the
 * other may be deleted after it has been written.
 *
 * @param origin the pipeline that it carries on from, or itself
 * @param filters those whose outputs don't say who else writes them
 */
record DivisionCheck(
    String pipeline,
    String origin,
    List<CodeFile.Filter> filters,
    Map<String, String> inputs,
    Map<String, String> outputs)
    implements FamilyCall {
  /** Checks the filters that the version before the job did not have already. */
  static void refuse(ClusterClient client, Store store, Job job, @Nullable Submission before)
      throws IOException {
    List<CodeFile.Filter> added =
        filtersOf(job.script()).stream()
            .filter(it -> !it.answered())
            .filter(it ->
                before == null
                    || !filtersOf(before.file()).contains(it)
                    || !Objects.equals(
                        before.outputs().get(it.output()), job.outputs().get(it.output())))
            .toList();
    if (!added.isEmpty()) {
      String origin = before == null ? job.name() : before.name();
      new DivisionCheck(job.name(), origin, added, job.inputs(), job.outputs()).make(client, store);
    }
  }

  @Override
  public int firstLevel() {
    return Gate.DIVIDED_TABLES.level();
  }

  @Override
  public List<Need> needs() {
    return FamilyCall.super.needs().subList(0, 1);
  }

  @Override
  public long run(Store store, MarkSurvey.Reader marks) throws IOException {
    for (History history : Manifest.everyPipeline(store)) {
      Submission other = history.version().submission();
      if (history.state() == History.State.CANCELLED
          || other.name().equals(pipeline)
          || other.name().equals(origin)) {
        continue;
      }
      for (CodeFile.Filter filter : filters) {
        if (divides(filter, other)) {
          throw new IllegalArgumentException(
              ("%1$s already copies rows of %2$s to the table of %3$s, and a row that an update"
                      + " takes from one pipeline's filter to the other's could be lost. Write the"
                      + " INSERTs as one script. If no row ever moves between them, give %3$s the"
                      + " option 'sink.shared' = 'true', or 'false' if this pipeline replaces %1$s")
                  .formatted(other.name(), filter.input(), filter.output()));
        }
      }
    }
    return 0;
  }

  private boolean divides(CodeFile.Filter own, Submission other) {
    CodeFile file = other.file();
    String input = inputs.get(own.input());
    String output = outputs.get(own.output());
    if (file != null && file.isScript() && !file.notesDetails()) {
      return other.inputs().values().stream().anyMatch(it -> areOne(it, input))
          && other.outputs().values().stream().anyMatch(it -> areOne(it, output));
    }
    return filtersOf(file).stream()
        .anyMatch(it ->
            filters.stream().noneMatch(same -> same.choice().equals(it.choice()))
                && areOne(other.inputs().get(it.input()), input)
                && areOne(other.outputs().get(it.output()), output));
  }

  private static boolean areOne(@Nullable String url, @Nullable String other) {
    return url != null
        && other != null
        && OutputPlaces.locate(url).mayBe(OutputPlaces.locate(other));
  }

  private static List<CodeFile.Filter> filtersOf(@Nullable CodeFile file) {
    return file == null ? List.of() : requireNonNullElse(file.filters(), List.of());
  }
}
