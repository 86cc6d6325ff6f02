package dev.reprise.client;

import dev.reprise.connect.Connectors;
import dev.reprise.connect.FolderUrl;
import dev.reprise.connect.OutputUrl;
import dev.reprise.connect.folder.FolderFootprints;
import dev.reprise.connect.folder.OutputFolder;
import dev.reprise.protocol.Term;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.Location;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Layout;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Refuses a job whose folders would lose output, or mix it with something else. */
final class FolderCheck {
  private static final List<String> STORES_OWN = List.of("cluster/", "pipelines/", Store.PRIVATE);

  private FolderCheck() {}

  private static Map<String, String> folders(Map<String, String> urls) {
    Map<String, String> folders = new TreeMap<>(urls);
    folders.values().removeIf(url -> !Connectors.isFolder(url));
    return folders;
  }

  private static Map<String, OutputUrl> outputFolders(Job job) {
    Map<String, OutputUrl> folders = new TreeMap<>();
    job.outputs().forEach((name, url) -> folders.put(name, OutputUrl.parse(url)));
    folders.values().removeIf(url -> !url.makesFiles());
    return folders;
  }

  /** Checks where the folders are, without listing any. */
  static void checkPlaces(Job job, Store store) throws IOException {
    String home = store instanceof ClusterStore ? Term.urlOf(store) : store.url();
    for (var output : outputFolders(job).entrySet()) {
      String name = output.getKey();
      OutputUrl to = output.getValue();
      if (to.atOnce()) {
        throw new IllegalArgumentException(
            "output '%s' is a folder, which has no choice of delivery".formatted(name));
      }
      try (Store folder = Stores.open(to.folder())) {
        checkNotAFile(name, folder);
        if (STORES_OWN.stream().anyMatch(own -> within(folder, home, own))) {
          throw new IllegalArgumentException(
              "output '%s' is among the store's own objects; give a folder outside %s"
                  .formatted(name, home));
        }
        folders(job.inputs()).forEach((input, url) -> checkNotRead(name, folder, input, url));
      }
    }
  }

  /**
   * Output files are named by pipeline and epoch, so a pipeline of the same name on another store,
   * or on one that has since been deleted, has files that this one's would replace. Of two that are
   * submitted at once, the first to claim the folder has it.
   */
  static void claim(Job job, Store store, Predicate<String> isNew) throws IOException {
    forEachFolder(job, isNew, (_, folder) -> refuseIfUsed(job.name(), folder));
    forEachFolder(
        job,
        isNew,
        (output, folder) -> claim(store, job.name(), output, folder, OutputFolder::claim));
  }

  /** The same while the store still has an earlier pipeline of the job's name. */
  static void claimAnew(Job job, Store store) throws IOException {
    forEachFolder(job, _ -> true, (_, folder) -> refuseIfUsed(job.name(), folder));
    forEachFolder(
        job,
        _ -> true,
        (output, folder) -> claim(store, job.name(), output, folder, OutputFolder::claimAnew));
  }

  private interface Claim {
    OutputFolder of(Store store, String pipeline, String output, Store folder) throws IOException;
  }

  private interface FolderStep {
    void take(String output, Store folder) throws IOException;
  }

  private static void forEachFolder(Job job, Predicate<String> isNew, FolderStep step)
      throws IOException {
    for (var output : outputFolders(job).entrySet()) {
      OutputUrl to = output.getValue();
      if (!isNew.test(to.url())) {
        continue;
      }
      try (Store folder = Stores.open(to.folder())) {
        step.take(output.getKey(), folder);
      } catch (OutputFolder.Taken e) {
        throw new IllegalArgumentException(e.getMessage(), e);
      } catch (IOException e) {
        // A node has already tried one that rolls, and the command need not be able to reach it.
        if (!to.rolls()) {
          throw e;
        }
      }
    }
  }

  private static void refuseIfUsed(String pipeline, Store folder) throws IOException {
    for (Store.Listed file : folder.list(pipeline + "-e", "")) {
      if (Layout.isPublished(pipeline, file.name())) {
        throw new IllegalArgumentException(
            "%s already has output of a pipeline called %s, such as %s; choose another folder or another name"
                .formatted(folder.url(), pipeline, file.name()));
      }
    }
  }

  private static void claim(Store store, String pipeline, String output, Store folder, Claim claim)
      throws IOException {
    try {
      String roll = FolderFootprints.unclaimedRollOf(folder, pipeline);
      if (roll != null) {
        throw new IllegalArgumentException(
            "%s already has output of a pipeline called %s; choose another folder or another name, or delete its files and %s there if it is gone for good"
                .formatted(folder.url(), pipeline, roll));
      }
      if (claim.of(store, pipeline, output, folder).used()) {
        throw new OutputFolder.Taken(folder, pipeline);
      }
    } catch (AccessDeniedException _) {
      // Only nodes need to write there, and the leader claims it before it publishes.
    }
  }

  /** An output that can never be published would keep its pipeline from ending. */
  private static void checkNotAFile(String name, Store folder) {
    if (folder instanceof DirectoryStore) {
      for (Path path = Path.of(folder.url()); path != null; path = path.getParent()) {
        if (Files.exists(path) && !Files.isDirectory(path)) {
          throw new IllegalArgumentException(
              "output '%s' must be a folder, but %s is a file".formatted(name, path));
        }
      }
    }
  }

  private static void checkNotRead(String output, Store folder, String input, String url) {
    try (Store read = Stores.open(FolderUrl.parse(url).folder())) {
      if (within(folder, read.url(), "")) {
        throw new IllegalArgumentException(
            "output '%s' is inside input '%s', so a later run would read it; give a folder outside %s"
                .formatted(output, input, read.url()));
      }
    }
  }

  /**
   * Whether {@code inner} is {@code outer}'s folder of that name, or lies in it, even by a link.
   */
  static boolean within(Store inner, String outer, String folder) {
    return OutputPlaces.locate(inner.url()).isWithin(OutputPlaces.locate(outer), folder)
        || Location.of(inner.url()).isWithin(Location.of(outer), folder);
  }
}
