package dev.reprise.cluster.leader;

import dev.reprise.api.connect.CursorWriter;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.client.CursorSurvey;
import dev.reprise.connect.Connectors;
import dev.reprise.protocol.Environment;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's open {@link CursorWriter}s. Calls block, and are made one at a time. Each takes a
 * history whose fence is that leader's.
 */
final class CursorWriters {
  private static final Logger LOG = LoggerFactory.getLogger(CursorWriters.class);

  private final Environment env;
  private final Manifest manifest;
  private final Map<String, CursorWriter> open = new TreeMap<>();
  private final Set<String> failing = new HashSet<>();
  private @Nullable Submission openedFor;

  CursorWriters(Environment env, Manifest manifest) {
    this.env = env;
    this.manifest = manifest;
  }

  /** The names of the inputs that have a connector. */
  static List<String> inputs(History history) {
    return history.version().submission().inputs().entrySet().stream()
        .filter(input -> !Connectors.isFolder(input.getValue()))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  /** Tells each input of the last commit. It returns whether all have heard. */
  boolean committed(History history) {
    failing.retainAll(inputs(history));
    for (String input : inputs(history)) {
      try {
        writer(history, input).committed(cursors(history, input), leadership(history));
        failing.remove(input);
      } catch (IOException | IllegalArgumentException e) {
        if (failing.add(input)) {
          LOG.warn(
              "The input '{}' of {} was not told how far it has been read, so it may show too much"
                  + " lag: {}",
              input,
              history.version().submission().name(),
              e.toString());
        }
        close(input);
      }
    }
    return failing.isEmpty();
  }

  /** Tells each input where the pipeline has come to rest, and closes the writers. */
  void settle(History history) throws IOException {
    try {
      for (String input : inputs(history)) {
        Map<String, Cursor> cursors = cursors(history, input);
        if (!cursors.isEmpty()) {
          writer(history, input).settle(cursors, leadership(history));
        }
      }
    } finally {
      close();
    }
  }

  private CursorWriter.Leadership leadership(History told) {
    return new CursorWriter.Leadership() {
      @Override
      public void check() throws IOException {
        checkCurrent(told);
      }

      @Override
      public boolean mayHaveGoneBack() {
        return told.replacedAttempt() > 0;
      }
    };
  }

  /** A call is also out of date once its own leader has come to rest, or has started again. */
  private void checkCurrent(History told) throws IOException {
    History now = manifest.refresh(told);
    if (!now.fence().equals(told.fence())
        || now.change() < told.change()
        || now.attempt() != told.attempt()
        || !now.cursorsOwed()
        || LastCursors.due(now) != LastCursors.due(told)) {
      throw new IOException("the pipeline has moved on since epoch " + told.lastEpoch());
    }
  }

  /** The newest URL counts, as it would for a task, since an upgrade may have mended it. */
  private CursorWriter writer(History history, String input) throws IOException {
    Submission submission = history.version().submission();
    if (!submission.equals(openedFor)) {
      close();
      openedFor = submission;
    }
    CursorWriter writer = open.get(input);
    if (writer == null) {
      writer = env.cursorWriter(submission, input);
      open.put(input, writer);
    }
    return writer;
  }

  private static Map<String, Cursor> cursors(History history, String input) {
    return CursorSurvey.cursorsOf(input, history.committed().plan(), history.snapshots());
  }

  void close() {
    List.copyOf(open.keySet()).forEach(this::close);
  }

  private void close(String input) {
    CursorWriter writer = open.remove(input);
    try {
      if (writer != null) {
        writer.close();
      }
    } catch (IOException | IllegalArgumentException e) {
      LOG.debug("The cursor writer of the input '{}' did not close: {}", input, e.toString());
    }
  }
}
