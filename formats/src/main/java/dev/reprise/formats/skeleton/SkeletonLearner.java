package dev.reprise.formats.skeleton;

import dev.reprise.data.codec.Codecs;
import dev.reprise.data.codec.Shape;
import dev.reprise.data.json.FieldDefaults;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when one source's skeleton is learned, and from which lines. The source's tasks in one
 * JVM share it, so that its code is generated and compiled once.
 *
 * <p>It learns from the first lines, and again whenever too many have not fitted. Each time it then
 * waits for four times as many, so input that can't be learned costs little.
 */
public final class SkeletonLearner {
  static final int MAX_LINE_BYTES = 32 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(SkeletonLearner.class);
  private static final int SAMPLE_LINES = 1500;
  private static final int SAMPLE_BYTES = 1 << 20;
  private static final int MOST_PATIENCE = 8_000_000;

  /** One line in so many may fail to fit. */
  private static final int TOLERANCE = 200;

  private static final ClassValue<Map<List<Object>, SkeletonLearner>> SHARED =
      new ClassValue<>() {
        @Override
        protected Map<List<Object>, SkeletonLearner> computeValue(Class<?> definition) {
          return new ConcurrentHashMap<>();
        }
      };

  final Class<?> type;
  private volatile @Nullable Skeleton skeleton;
  private volatile boolean wantsLines = true;

  /** What the skeleton was learned from, so that the next forgets nothing. */
  private List<byte[]> learned = List.of();

  private final List<byte[]> misfits = new ArrayList<>();
  private int misfitBytes;
  private long lines;
  private long missed;
  private long patience = SAMPLE_LINES;
  private boolean learning;

  SkeletonLearner(Class<?> type) {
    this.type = type;
  }

  /**
   * The learner of one source, whose lines are read as {@code type}.
   *
   * @param definition the pipeline's class, as long as which the learner lives
   */
  public static SkeletonLearner of(
      Class<?> definition, String pipeline, String source, Class<?> type) {
    return SHARED
        .get(definition)
        .computeIfAbsent(List.of(pipeline, source, type), _ -> new SkeletonLearner(type));
  }

  @Nullable Skeleton skeleton() {
    return skeleton;
  }

  boolean wantsLines() {
    return wantsLines;
  }

  /** Takes the outcome of some lines, and a few of those that did not fit. It may learn at once. */
  void report(int count, int missedCount, List<byte[]> sample, boolean packs) {
    List<byte[]> lesson = take(count, missedCount, sample);
    if (lesson == null) {
      awaitFirstLesson();
      return;
    }
    Skeleton next = null;
    try {
      next = learn(lesson, packs);
    } finally {
      finish(next, lesson);
    }
  }

  /** Tasks that read on would have the JIT compile the general parser, only to leave it. */
  private synchronized void awaitFirstLesson() {
    try {
      while (learning && learned.isEmpty()) {
        wait();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Lines read the same without a skeleton, so none that can't be learned may stop a pipeline. */
  private @Nullable Skeleton learn(List<byte[]> lesson, boolean packs) {
    try {
      var target =
          new TargetType(type, Shape.of(Codecs.of(type).schema()), FieldDefaults.unknown(type));
      boolean makes = Constructors.areRepeatable(target);
      Skeleton next = Skeleton.learn(lesson, makes ? target : null);
      if (next != null) {
        next.compiled(packs);
      }
      return next;
    } catch (RuntimeException | LinkageError e) {
      LOG.warn("Lines of {} will be parsed and logged without a new skeleton", type.getName(), e);
      return null;
    }
  }

  private synchronized @Nullable List<byte[]> take(
      int count, int missedCount, List<byte[]> sample) {
    if (learning) {
      return null;
    }
    lines += count;
    missed += missedCount;
    for (byte[] line : sample) {
      if (wantsLines) {
        misfits.add(line);
        misfitBytes += line.length;
        wantsLines = misfits.size() < SAMPLE_LINES && misfitBytes < SAMPLE_BYTES;
      }
    }
    if (missed * TOLERANCE < lines && lines > TOLERANCE * patience) {
      patience = Math.max(SAMPLE_LINES, patience / 2);
      startAgain();
    }
    if (missed < patience || wantsLines || missed * TOLERANCE < lines) {
      return null;
    }
    learning = true;
    List<byte[]> lesson = new ArrayList<>(learned);
    lesson.addAll(misfits);
    return lesson;
  }

  private synchronized void finish(@Nullable Skeleton next, List<byte[]> lesson) {
    if (next != null) {
      skeleton = next;
    }
    // Lines are thinned in runs, which show how a number grows from one line to the next.
    learned =
        learned.isEmpty()
            ? lesson
            : IntStream.range(0, lesson.size())
                .filter(i -> i % 32 < 16)
                .mapToObj(lesson::get)
                .toList();
    patience = Math.min(4 * patience, MOST_PATIENCE);
    learning = false;
    notifyAll();
    startAgain();
  }

  private void startAgain() {
    misfits.clear();
    misfitBytes = 0;
    lines = 0;
    missed = 0;
    wantsLines = true;
  }
}
