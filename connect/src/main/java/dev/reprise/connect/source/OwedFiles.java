package dev.reprise.connect.source;

import dev.reprise.connect.ledger.RotatedName;
import dev.reprise.connect.source.FolderListing.Entry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks that a folder still has what was read of it before a rollback or a step back. */
final class OwedFiles {
  private final FolderSource source;
  private final FolderListing listing;
  private final Map<String, FollowedFile> open;

  /** Whether the file that has a name now is to be judged against a committed one. */
  private final Predicate<String> hasDeparted;

  private final Set<String> missing = new LinkedHashSet<>();

  OwedFiles(
      FolderSource source,
      FolderListing listing,
      Map<String, FollowedFile> open,
      Predicate<String> hasDeparted) {
    this.hasDeparted = hasDeparted;
    this.source = source;
    this.listing = listing;
    this.open = open;
  }

  void check(SeenFiles seen, Predicate<String> owns, FileAnswers answers, boolean copiesAreNew)
      throws IOException {
    List<String> doubtful = new ArrayList<>();
    List<String> succeeded = new ArrayList<>();
    for (var each : seen.claim(owns).entrySet()) {
      String name = each.getKey();
      if (RotatedName.is(name)) {
        checkRotated(name, each.getValue());
      } else if (source.lister.isInput(name)
          && !source.lost.contains(name)
          && !listing.aliases.contains(name)) {
        if (owesSeveral(name, each.getValue())) {
          missing.add(name);
        }
        for (ReadSoFar reached : each.getValue()) {
          if (reached.offset() > 0 || !reached.all()) { // An empty file owes nothing.
            check(name, reached, seen.wasBegun(name), copiesAreNew);
          }
        }
        FileTraits undone = seen.owedAfterRollback(name);
        if (answers.replaced() != FileAnswers.Replaced.GROWN
            && (answers.alwaysNew() || (!seen.sawChanged(name) && mayBeLongerBatch(name, undone)))
            && hasSuccessor(name, undone)) {
          succeeded.add(name);
        }
        ReadSoFar owed = seen.owedAfterStepBack(name);
        if (owed != null
            && !answers.putBack().contains(name)
            && mayBeLaterBatch(name, owed, answers.alwaysNew())) {
          doubtful.add(name);
        }
      }
    }

    if (!missing.isEmpty()) {
      throw source.missing(
          List.copyOf(missing),
          "was deleted or replaced%s, and what was read of it must be read again"
              .formatted(missing.size() == 1 ? "" : ", like the others that are named here"));
    }
    if (!succeeded.isEmpty()) {
      throw source.missing(succeeded, FileFate.succeededTooSoon(answers));
    }
    if (!doubtful.isEmpty()) {
      throw new IOException(
          "%s in %s has the bytes that must be read again, but has been written since, so it could be a later batch. If it is the earlier one, add put-back=%s to the input's options. To go on without the earlier one, add %s"
              .formatted(
                  doubtful.getFirst(),
                  source.folder.url(),
                  FolderSource.asOption(doubtful),
                  FolderSource.lostOption(doubtful.toArray(String[]::new))));
    }
  }

  /** The logs that still have names that are not input have been excused. */
  private void checkRotated(String partition, List<ReadSoFar> readings) throws IOException {
    if (source.lost.contains(partition) || !source.lister.isInput(RotatedName.logOf(partition))) {
      return;
    }
    for (ReadSoFar reached : readings) {
      String name = nameOf(reached.traits().id());
      if (name != null && !listing.inputs.containsKey(name)) {
        throw FileFate.renamedAway(source, partition, name);
      } else if (name == null
          || !reached.isLastIn(source.folder, name)
          || reached.wasCutUnreadIn(source.folder, name)) {
        missing.add(partition);
      }
    }
  }

  /** Whether the pipeline would not just have read on in it, had it not stepped back. */
  private boolean mayBeLaterBatch(String name, ReadSoFar owed, boolean repeatsAreNew)
      throws IOException {
    Entry now = listing.inputs.get(name);
    if (now == null) {
      return false;
    }
    boolean equal = now.length() == owed.offset() && now.length() == owed.traits().length();
    return ((equal || repeatsAreNew) && hasSuccessor(name, owed.traits()))
        || (equal
            && source.isTouched(name, owed.traits(), now, listing.hasMovedSince(owed.traits())));
  }

  /** If some of the earlier file was committed, the one that has its name asks instead. */
  private boolean mayBeLongerBatch(String name, FileTraits owed) throws IOException {
    Entry now = listing.inputs.get(name);
    return now != null && !hasDeparted.test(name) && owed.mayBeSucceededBy(now, source, name);
  }

  private boolean hasSuccessor(String name, FileTraits owed) throws IOException {
    Entry now = listing.inputs.get(name);
    return now != null
        && source.isAnotherFile(name, owed, now, listing.hasMovedSince(owed))
        && (source.remote || !isStillInput(owed.id()));
  }

  private boolean isStillInput(FileId id) throws IOException {
    String name = nameOf(id);
    return name != null && listing.inputs.containsKey(name);
  }

  /** The patrol checks what lies before the committed position, so that is not read here. */
  private boolean hasAll(String name, Entry now, ReadSoFar reached) throws IOException {
    FileTraits was = reached.traits();
    FollowedFile file = open.get(name);
    boolean untouched =
        was.modifiedMillis() == now.modifiedMillis()
            && was.length() == now.length()
            && was.id().equals(source.remote ? now.version() : now.id());
    if (untouched || (file != null && reached.leadsTo(file.read))) {
      return reached.isLastIn(source.folder, name);
    }
    if (file != null && file.read.leadsTo(reached) && file.read.from() == reached.from()) {
      return reached.followsIn(source.folder, name, file.read);
    }
    return reached.startsFile(source.folder, name);
  }

  /** One file can't stand for two that had its name, even if their bytes were equal. */
  private boolean owesSeveral(String name, List<ReadSoFar> reached) {
    return Stream.concat(reached.stream(), Stream.ofNullable(open.get(name)).map(it -> it.read))
            .filter(it -> it.offset() > 0)
            .mapToLong(ReadSoFar::version)
            .distinct()
            .count()
        > 1;
  }

  /** {@code copiesAreNew} says that an equal object may be another batch, and not this one. */
  private void check(String name, ReadSoFar reached, boolean begun, boolean copiesAreNew)
      throws IOException {
    Entry entry = listing.inputs.get(name);
    FileId id = reached.traits().id();
    if (entry != null && hasAll(name, entry, reached)) {
      // Where nothing was read, the bytes can't show that the name is now another file's.
      String other = reached.offset() > 0 || entry.id().equals(id) ? null : nameOf(id);
      if (other != null
          && !listing.inputs.containsKey(other)
          && !source.lister.hasAllOf(name, other)) {
        throw FileFate.renamedAway(source, name, other);
      }
      if (other == null
          && !begun
          && (reached.traits().end().isMissingFrom(source.folder, name)
              || (source.remote && entry.length() < reached.traits().length()))) {
        throw FileFate.replaced(source, name);
      }
      FollowedFile file = open.get(name);
      if (file != null) {
        file.owe();
      }
      return;
    }
    // What was read is read again under the name that it has now, which may be its old one.
    String other = copiesAreNew ? null : nameOf(id);
    if (other != null && !listing.inputs.containsKey(other)) {
      throw FileFate.renamedAway(source, name, other);
    }
    if (other == null || !reached.startsFile(source.folder, other)) {
      missing.add(name);
    }
  }

  private @Nullable String nameOf(FileId id) throws IOException {
    return nameOf(id, source, listing);
  }

  /** The name that the file with this id has now. Inputs come first. */
  static @Nullable String nameOf(FileId id, FolderSource source, FolderListing listing)
      throws IOException {
    if (source.remote) {
      for (var each : listing.inputs.entrySet()) {
        long length = each.getValue().length();
        if (id.isKnown()
            && Long.hashCode(length) == id.stamp()
            && source.objectId(each.getKey(), each.getValue()).equals(id)) {
          return each.getKey();
        }
      }
    }
    return listing.withId(id).stream().findFirst().orElse(null);
  }
}
