package dev.reprise.cluster.leader;

import static java.util.Objects.requireNonNullElse;

import dev.reprise.protocol.BlockingJob;
import dev.reprise.protocol.Context;
import dev.reprise.protocol.Earmarks;
import dev.reprise.protocol.OpenRequest;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Frees the name of a pipeline that has ended. The manifest gives up the last state, the objects
 * are deleted, and only then is {@link Entry.Forgotten} written. The manifest itself goes on, since
 * its numbers are what fences earlier leaders.
 */
final class Forgetting {
  private final Context context;
  private final Manifest manifest;
  private final BlockingJob job;
  private final List<OpenRequest> waiting = new ArrayList<>();
  private boolean emptied;

  Forgetting(Context context, Manifest manifest, Runnable wake) {
    this.context = context;
    this.manifest = manifest;
    job = new BlockingJob(context, "delete what is left of it", wake);
  }

  void add(OpenRequest question) {
    waiting.add(question);
  }

  boolean anyWait() {
    return !waiting.isEmpty();
  }

  void dismiss() {
    waiting.forEach(question -> question.answer(new Reply.Retry("the pipeline's leader changed")));
    waiting.clear();
  }

  /** Answers those that can be. {@code history} is null until the manifest has been read. */
  void answer(@Nullable History history) {
    waiting.removeIf(question -> {
      Reply reply = history == null ? null : outcome((Request.Forget) question.request(), history);
      if (reply == null && question.overdue()) {
        reply = new Reply.Retry(requireNonNullElse(job.problem(), "its objects are being deleted"));
      }
      if (reply != null) {
        question.answer(reply);
      }
      return reply != null;
    });
  }

  private @Nullable Reply outcome(Request.Forget request, History history) {
    if (!Upgrades.made(request.version(), history)) {
      return new Reply.Unknown();
    }
    String obstacle = history.obstacleToForgetting(context.env.wallMillis());
    return obstacle == null
        ? null
        : new Reply.Refused(
            "the name %s can't be freed, as %s".formatted(request.pipeline(), obstacle));
  }

  /** The entry to write next, in a change of its own, or null if there is none yet. */
  @Nullable Entry next(History history) {
    if (waiting.isEmpty()) {
      return null;
    } else if (!history.epochs().isEmpty()) {
      return new Entry.Collected(history.epochs().stream().map(Epoch::number).toList());
    } else if (!emptied && job.idle()) {
      job.run(() -> empty(history), done -> emptied = done);
    }
    return emptied ? new Entry.Forgotten() : null;
  }

  private boolean empty(History history) throws IOException {
    Store store = context.env.store();
    var data = store.list(Layout.data(history.version().submission().name()), "");
    Parallel.forEach(
        context.env.threads(), manifest.ownOf(history, data), it -> store.delete(it.name()));
    deleteCodeAndNotes(store, manifest, history);
    manifest.summarise(history);
    manifest.trim(history.change(), history);
    return true;
  }

  /** Blocks. The pipeline must have ended, and have no epoch left. */
  static void deleteCodeAndNotes(Store store, Manifest manifest, History history)
      throws IOException {
    String name = history.version().submission().name();
    for (String folder :
        List.of(
            Layout.pipeline(name) + "code/",
            Layout.folders(name),
            Layout.footprints(name),
            Layout.erasures(name),
            Layout.repairs(name),
            Layout.tables(name),
            Layout.left(name))) {
      for (Store.Listed object : manifest.ownOf(history, store.list(folder, ""))) {
        store.delete(object.name());
      }
    }
    new Earmarks(store, name).deleteAll();
  }
}
