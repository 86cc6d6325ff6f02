package dev.reprise.connect.folder;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.store.Damaged;
import dev.reprise.store.Json;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Pedigree;
import dev.reprise.store.manifest.Stamp;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What an output folder remembers of the commits of a family of forks. Each {@link EpochMark} is a
 * footprint, and a pipeline may have two more objects beside its marks in {@code
 * .reprise/PIPELINE/}:
 *
 * <pre>
 * .commit-OUTPUT  the footprint of a commit that need not have had files for this folder
 * .left           empty: the pipeline has gone on elsewhere. Only release 0.5.0 reads it
 * </pre>
 *
 * <p>A rolling folder also has the stamp of each output's last roll in {@code
 * .reprise/marks/FAMILY/}.
 */
public final class FolderFootprints {
  static final String COMMIT = ".commit-";
  static final String LEFT = ".left";
  private static final String ROLLS = FolderClaim.HIDDEN + "marks/";

  /** The output under whose name release 0.4.0 noted that a fork had taken over. */
  private static final String OLD_FORK = ".fork";

  private static final Pattern MARK = Pattern.compile("([^/]+)/\\.(\\d{" + Layout.DIGITS + "})");

  private FolderFootprints() {}

  /** Writes nothing, and throws if the folder is not the one that the pipeline has claimed. */
  public static List<Footprint> read(Store store, String pipeline, String family, Store place)
      throws IOException {
    var claim = new FolderClaim(store, pipeline, place);
    claim.follow();
    return in(claim.folder(), store, pipeline, family);
  }

  public static String ofRolls(String family) {
    return ROLLS + family + "/";
  }

  /** The stamps of all the footprints, as a sink gives its marks. */
  public static List<String> asMarks(Store folder, String pipeline, String family)
      throws IOException {
    List<String> marks = stampsOfRolls(folder, family);
    // Only a claim says whose a mark with no stamp is.
    String claimant = folder.has(FolderClaim.hidden(pipeline) + FolderClaim.OWNER) ? pipeline : "";
    for (Footprint each : ofPipelines(folder, claimant, family)) {
      if (!each.stamp().output().equals(OLD_FORK)) {
        marks.add(new String(Json.bytes(each.stamp()), UTF_8));
      }
    }
    return marks;
  }

  /** The name of a stamp that shows rolls by a pipeline with no claim, as in release 0.5.0. */
  public static @Nullable String unclaimedRollOf(Store place, String pipeline) throws IOException {
    Store folder = OutputFolder.withoutLinks(place);
    for (Store.Listed mark : folder.list(ROLLS, "")) {
      String name = mark.name();
      if (name.startsWith(pipeline, name.lastIndexOf('/') + 1)
          && Json.parse(folder.read(name), Stamp.class).pipeline().equals(pipeline)) {
        return folder.list(FolderClaim.hidden(pipeline), "").isEmpty() ? name : null;
      }
    }
    return null;
  }

  private static List<String> stampsOfRolls(Store folder, String family) throws IOException {
    List<String> stamps = new ArrayList<>();
    for (Store.Listed mark : folder.list(ofRolls(family), "")) {
      stamps.add(new String(folder.read(mark.name()), UTF_8));
    }
    return stamps;
  }

  static List<Footprint> in(Store folder, Store store, String pipeline, String family)
      throws IOException {
    List<Footprint> found = ofPipelines(folder, pipeline, family);
    List<Footprint> all = new ArrayList<>(found);
    Predicate<Footprint> oldFork = it -> it.stamp().output().equals(OLD_FORK);
    if (all.stream().anyMatch(oldFork) && store.has(Layout.forks(pipeline) + "handover")) {
      all.removeIf(oldFork); // The store knows of that fork.
    }
    List<String> rolls = stampsOfRolls(folder, family);
    for (String stamp : rolls) {
      all.add(new Footprint(Json.parse(stamp.getBytes(UTF_8), Stamp.class), null));
    }
    return all;
  }

  private static List<Footprint> ofPipelines(Store folder, String pipeline, String family)
      throws IOException {
    List<Footprint> all = new ArrayList<>();
    for (String writer : folder.folders(FolderClaim.HIDDEN)) {
      boolean own = writer.equals(pipeline);
      List<Footprint> found;
      try {
        found = ofWriter(folder, writer, own ? family : null);
      } catch (AccessDeniedException | Damaged e) {
        if (own) {
          throw e;
        }
        continue; // What a stranger keeps in a shared folder must not stop this pipeline.
      }
      found.removeIf(it -> !it.stamp().family().equals(family));
      all.addAll(found);
    }
    return all;
  }

  /** Marks that have no stamp count as {@code family}'s, or are left out if that is null. */
  private static List<Footprint> ofWriter(Store folder, String writer, @Nullable String family)
      throws IOException {
    String hidden = FolderClaim.hidden(writer);
    List<Footprint> found = new ArrayList<>();
    for (Store.Listed object : folder.list(hidden, "")) {
      String name = object.name();
      Matcher parts = MARK.matcher(name.substring(hidden.length()));
      try {
        if (name.startsWith(hidden + COMMIT)) {
          found.add(Json.parse(folder.read(name), Footprint.class));
        } else if (parts.matches()) {
          EpochMark mark = EpochMark.parse(name, folder.read(name), Set.of());
          if (mark.stamp() != null) {
            found.add(new Footprint(mark.stamp(), mark.progress()));
          } else if (family != null
              && (mark.committed() != null || !folder.has(Showing.question(name)))) {
            // An empty mark beside a question is an operator's answer, and not an old mark.
            var stamp =
                new Stamp(
                    family,
                    writer,
                    parts.group(1),
                    Pedigree.FIRST_TIMELINE,
                    Long.parseLong(parts.group(2)),
                    null,
                    mark.committedMillis());
            found.add(new Footprint(stamp, mark.progress()));
          }
        }
      } catch (NoSuchFileException _) {
        // Its writer is running, and has moved on.
      }
    }
    return found;
  }
}
