package dev.reprise.cluster.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.runtime.UpgradeCheck;
import dev.reprise.runtime.connect.Connectors;
import dev.reprise.store.Damaged;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Where one pipeline writes or has written, however each URL is spelt. */
record OutputPlaces(History history, Set<String> urls) {
  private static final Pattern REMOTE = Pattern.compile("([^:/]+)://([^/]*)(.*)");
  private static final Pattern ENDPOINT = Pattern.compile("[?&]endpoint=([^&]*)");

  /** Those of its versions, and the folders that the store has noted, which outlast them. */
  static OutputPlaces of(Store store, History history) throws IOException {
    Set<String> urls = new TreeSet<>();
    history.versions().forEach(it -> urls.addAll(it.submission().outputs().values()));
    String name = history.version().submission().name();
    for (Store.Listed note : store.list(Layout.folders(name), "")) {
      try {
        urls.add(new String(store.read(note.name()), UTF_8).split("\0", -1)[0]);
      } catch (NoSuchFileException _) {
        // The pipeline has just been collected.
      }
    }
    urls.remove("");
    return new OutputPlaces(history, urls);
  }

  /**
   * Those of the other pipelines that read one of this job's inputs, as every fork of its origin
   * does. One that ended before it ran an epoch of its own has written nothing.
   */
  static List<OutputPlaces> ofRelatives(Store store, Job job, String origin) throws IOException {
    List<String> names = new ArrayList<>(Manifest.pipelines(store));
    names.remove(origin);
    List<OutputPlaces> found = new ArrayList<>();
    for (History other : Parallel.map(Thread::startVirtualThread, names, it -> read(store, it))) {
      if (other.state() != History.State.ABSENT
          && (!other.ended() || other.published() > 1 || hasOutput(other))
          && other.versions().stream()
              .anyMatch(it -> shareAny(it.submission(), job.inputs().values()))) {
        found.add(of(store, other));
      }
    }
    return found;
  }

  private static History read(Store store, String pipeline) throws IOException {
    try {
      return new Manifest(store, pipeline).read();
    } catch (Damaged _) {
      return History.EMPTY; // It must not keep every other pipeline from being forked.
    }
  }

  private static boolean hasOutput(History history) {
    return history.epochs().stream().anyMatch(epoch -> epoch.sizes().outputBytes() > 0);
  }

  private static boolean shareAny(Submission other, Collection<String> inputs) {
    return other.inputs().values().stream()
        .anyMatch(url -> inputs.stream().anyMatch(own -> areSame(url, own)));
  }

  String pipeline() {
    return history.version().submission().name();
  }

  /** It errs towards yes: two names of a server can't be told from two servers. */
  boolean mayInclude(String url) {
    return urls.stream().anyMatch(used -> areSame(used, url));
  }

  boolean surelyInclude(String url) {
    return urls.stream().anyMatch(it -> areSame(it, url) && endpoint(it).equals(endpoint(url)));
  }

  private static String endpoint(String url) {
    Matcher option = ENDPOINT.matcher(url);
    return option.find() ? option.group(1) : "";
  }

  private static boolean areSame(String one, String other) {
    Matcher first = REMOTE.matcher(place(one));
    Matcher second = REMOTE.matcher(place(other));
    if (!first.matches() || !second.matches()) {
      return place(one).equals(place(other));
    }
    return first.group(1).equals(second.group(1))
        && first.group(3).equals(second.group(3))
        && !Collections.disjoint(servers(first), servers(second));
  }

  /** Any of a cluster's brokers stands for it. */
  private static List<String> servers(Matcher url) {
    return List.of(url.group(2).split(",", -1));
  }

  private static String place(String url) {
    String place = UpgradeCheck.place(url);
    if (Connectors.isFolder(url) && !place.isEmpty() && !url.startsWith("s3:")) {
      try (Store folder = Stores.open(place)) {
        return folder instanceof DirectoryStore ? real(Path.of(folder.url())).toString() : place;
      }
    }
    return place;
  }

  /** With its links resolved, as far as it exists here. */
  private static Path real(Path path) {
    try {
      return path.toRealPath();
    } catch (IOException _) {
      Path parent = path.getParent();
      return parent == null ? path : real(parent).resolve(path.getFileName());
    }
  }
}
