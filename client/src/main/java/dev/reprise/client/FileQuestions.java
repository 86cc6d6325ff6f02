package dev.reprise.client;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import dev.reprise.connect.FolderUrl;
import dev.reprise.connect.source.FileAnswers;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.LedgerSnapshot.Question;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The followed files of a pipeline that ask whether they are new or a repeat. An answer becomes an
 * option of the input in a new version, so the manifest records it.
 */
public final class FileQuestions {
  private static final long POLL_MILLIS = 200;

  public enum Answer {
    /** All of the file is to be read. */
    NEW,
    /** The bytes that it shares with an earlier file were read already. Any others are read. */
    REPEAT
  }

  /** A question of the last commit. {@code answer} is one that was given since. */
  public record Asked(String input, Question question, @Nullable Answer answer) {
    @Override
    public String toString() {
      return "%s: %s (%,d bytes) %s%s"
          .formatted(
              input,
              question.file(),
              question.length(),
              question.reason(),
              answer == null ? "" : "; answered");
    }
  }

  private record Commit(History history, Map<String, String> urls, List<Asked> asked) {}

  private final ClusterClient client;
  private final Store store;
  private final String pipeline;
  private final @Nullable String input;

  /** A null {@code input} stands for all. */
  public FileQuestions(ClusterClient client, Store store, String pipeline, @Nullable String input) {
    this.client = client;
    this.store = store;
    this.pipeline = pipeline;
    this.input = input;
  }

  public List<Asked> list() throws IOException {
    return await(asked -> asked.stream().anyMatch(it -> it.answer == null)).asked;
  }

  /**
   * Answers for these files, by their names.
   *
   * @param others the answer for every other file that waits, or null to leave them waiting
   */
  public PipelineStatus answer(Map<String, Answer> files, @Nullable Answer others)
      throws IOException {
    return ClusterClient.untilCurrent(() -> answerOnce(files, others));
  }

  /** The leader turns it down if the version whose options it copies is no longer the last. */
  private PipelineStatus answerOnce(Map<String, Answer> files, @Nullable Answer others)
      throws IOException {
    Predicate<List<Asked>> anyOpen = asked -> asked.stream().anyMatch(it -> it.answer == null);
    Commit commit =
        await(
            anyOpen.and(
                asked -> files.keySet().stream().allMatch(it -> anyOpen.test(about(it, asked)))));
    files.keySet().forEach(file -> checkOneWaits(file, about(file, commit.asked)));
    if (!anyOpen.test(commit.asked)) {
      throw new IllegalArgumentException("no file of " + pipeline + " waits for an answer");
    }
    Map<String, String> urls = new TreeMap<>();
    for (var each : commit.asked.stream().collect(groupingBy(Asked::input)).entrySet()) {
      Set<String> fresh = new HashSet<>();
      Set<String> repeats = new HashSet<>();
      for (Asked it : each.getValue()) {
        Answer answer = it.answer != null ? it.answer : files.get(it.question.file());
        answer = answer != null ? answer : others;
        if (answer != null) {
          (answer == Answer.NEW ? fresh : repeats).add(it.question.id());
        }
      }
      checkOneIsRead(
          each.getValue().stream()
              .map(Asked::question)
              .filter(it -> repeats.contains(it.id()))
              .toList());
      if (!fresh.isEmpty() || !repeats.isEmpty()) {
        String url = FolderUrl.withoutLapsed(requireNonNull(commit.urls.get(each.getKey())));
        urls.put(each.getKey(), FolderUrl.withAnswered(url, fresh, repeats));
      }
    }
    try {
      return new Upgrader(client, store, commit.history, pipeline, Upgrade.ofInputs(urls)).run();
    } catch (IllegalArgumentException e) {
      if (lastCommit().history.version().request().equals(commit.history.version().request())) {
        throw e;
      }
      var outdated = new ClusterClient.Outdated(pipeline, "it was upgraded");
      outdated.initCause(e);
      throw outdated;
    }
  }

  /** Equal files that came together may all ask, and can't all be repeats. */
  static void checkOneIsRead(List<Question> repeats) {
    Map<String, String> originals = new TreeMap<>();
    for (Question question : repeats) {
      String original = FileAnswers.originalIn(question);
      if (original != null) {
        originals.put(question.file(), original);
      }
    }
    for (String file : originals.keySet()) {
      Set<String> chain = new HashSet<>();
      for (String at = file; at != null; at = originals.get(at)) {
        if (!chain.add(at)) {
          throw new IllegalArgumentException(
              "%s and %s are copies of one another, and neither has been read: answer --new for one"
                  .formatted(at, originals.get(at)));
        }
      }
    }
  }

  private static List<Asked> about(String file, List<Asked> asked) {
    return asked.stream().filter(it -> it.question.file().equals(file)).toList();
  }

  private void checkOneWaits(String file, List<Asked> asked) {
    if (asked.size() > 1) {
      throw new IllegalArgumentException(
          "%s waits in each of the inputs %s; choose one with --input"
              .formatted(file, asked.stream().map(Asked::input).toList()));
    }
    if (asked.isEmpty() || asked.getFirst().answer != null) {
      throw new IllegalArgumentException(
          "%s does not wait for an answer; `reprise answer %s` lists the files that do"
              .formatted(file, pipeline));
    }
  }

  /** A task that has just asked shows that as a problem, and the commit after next has it. */
  private Commit await(Predicate<List<Asked>> enough) throws IOException {
    PipelineStatus status = client.status(pipeline);
    long surely = status.epoch() + 2;
    Commit commit = lastCommit();
    while (!enough.test(commit.asked)
        && status.state() == PipelineStatus.State.RUNNING
        && status.problem() != null
        && status.epoch() < surely) {
      try {
        Thread.sleep(POLL_MILLIS);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
      long before = status.epoch();
      status = client.status(pipeline);
      commit = status.epoch() == before ? commit : lastCommit();
    }
    return commit;
  }

  private Commit lastCommit() throws IOException {
    History history = new Manifest(store, pipeline).read();
    Map<String, String> urls = history.version().submission().inputs();
    Set<String> followed = FolderUrl.followed(urls);
    if (input != null && !followed.contains(input)) {
      throw new IllegalArgumentException(
          "'%s' is no followed folder of %s; those are %s".formatted(input, pipeline, followed));
    }
    List<Asked> asked = new ArrayList<>();
    for (TaskSnapshot task : history.snapshots()) {
      String name = task.operator();
      if (input == null ? followed.contains(name) : input.equals(name)) {
        FileAnswers given = FolderUrl.answers(requireNonNull(urls.get(name)));
        task.questions().forEach(it -> asked.add(new Asked(name, it, answerTo(it, given))));
      }
    }
    asked.sort(Comparator.comparing(Asked::input).thenComparing(it -> it.question.file()));
    return new Commit(history, urls, asked);
  }

  private static @Nullable Answer answerTo(Question question, FileAnswers given) {
    if (given.fresh().contains(question.id())) {
      return Answer.NEW;
    }
    return given.repeats().contains(question.id()) ? Answer.REPEAT : null;
  }
}
