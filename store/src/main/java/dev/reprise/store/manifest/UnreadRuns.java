package dev.reprise.store.manifest;

import dev.reprise.store.BackgroundRead.Read;
import dev.reprise.store.Damaged;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * A task's runs, which are read from the manifest when one is first looked at. That blocks, and may
 * throw {@link UncheckedIOException}.
 */
final class UnreadRuns extends AbstractList<Run> implements RandomAccess {
  final RunsOutline outline;
  private final Read<List<Run>> source;
  private volatile @Nullable List<Run> runs;

  UnreadRuns(RunsOutline outline, Read<List<Run>> source) {
    this.outline = outline;
    this.source = source;
  }

  /** The same runs, in a list that needs no more reads. */
  static List<Run> read(List<Run> runs) throws IOException {
    return runs instanceof UnreadRuns unread ? unread.read() : runs;
  }

  private List<Run> read() throws IOException {
    List<Run> known = runs;
    if (known == null) {
      known = read(source.read());
      if (known.size() != outline.count()) {
        throw new Damaged(
            "a manifest lists %d runs where it counts %d".formatted(known.size(), outline.count()));
      }
      runs = known;
    }
    return known;
  }

  @Override
  public Run get(int index) {
    try {
      return read().get(index);
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  @Override
  public int size() {
    return outline.count();
  }
}
