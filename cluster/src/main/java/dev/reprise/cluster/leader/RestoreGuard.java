package dev.reprise.cluster.leader;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.connect.send.SendConnector;
import dev.reprise.connect.sink.Destination;
import dev.reprise.connect.sink.ForeignEpoch;
import dev.reprise.connect.sink.PartSink;
import dev.reprise.protocol.BlockingJob;
import dev.reprise.protocol.Context;
import dev.reprise.protocol.Request;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Ancestry;
import dev.reprise.store.manifest.AwaitedRestore;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Fence;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Pedigree;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a pipeline from reading or publishing while its store may have lost history. That is so if
 * the store is a copy, or if a {@link Footprint} has been reported that the store did not commit.
 * Only a {@link Request.Restore} ends it.
 */
final class RestoreGuard {
  private static final int TOKEN_DIGITS = 12;

  /** What the store says of itself, outside the manifest. */
  record Evidence(String home, List<Footprint> reported) {}

  private record Checked(Destination to, String timeline) {}

  private final Context context;
  private final String pipeline;
  private final BlockingJob job;
  private final Set<Footprint> reported = new CopyOnWriteArraySet<>();
  private final Set<Checked> checked = ConcurrentHashMap.newKeySet();

  private String home = "";

  /** Nodes report before they join, and commands before they upgrade. */
  private Set<String> heardWitnesses;

  private long heardRoster = -1;
  private @Nullable String heardVersion;

  RestoreGuard(Context context, String pipeline, Runnable wake) {
    this.context = context;
    this.pipeline = pipeline;

    job = new BlockingJob(context, "look for signs of a restore", wake);
    heardWitnesses = context.witnesses();
  }

  /** Blocks. */
  Evidence gather() throws IOException {
    return new Evidence(context.env.storeHome(), Footprint.reported(context.env.store(), pipeline));
  }

  void adopt(Evidence evidence) {
    home = evidence.home;
    reported.addAll(evidence.reported);
  }

  void step(History history) {
    String version = history.version().request();
    heardVersion = heardVersion == null ? version : heardVersion;
    long roster = context.roster().version();
    if (!job.idle() || (roster == heardRoster && version.equals(heardVersion))) {
      return;
    }
    Set<String> witnesses = context.witnesses();
    if (heardWitnesses.containsAll(witnesses) && version.equals(heardVersion)) {
      heardRoster = roster;
      return;
    }
    job.run(
        () -> Footprint.reported(context.env.store(), pipeline),
        found -> {
          reported.addAll(found);
          heardWitnesses = witnesses;
          heardVersion = version;
        });
  }

  /** Whether the pipeline may read its inputs and write its outputs. */
  boolean allows(History history) {
    return history.version().request().equals(heardVersion) && problem(history) == null;
  }

  /** Why the pipeline waits for a restore, or null if it does not. */
  @Nullable String problem(History history) {
    return AwaitedRestore.reason(history, home, reported);
  }

  /** A backup may be older than its retention, and may wait for any time. */
  boolean keepsFromAging(History history) {
    return problem(history) != null;
  }

  /** The time of day by which stored data comes of age. At 0, none does. */
  long agingMillis(History history) {
    return keepsFromAging(history) ? 0 : context.env.wallMillis();
  }

  /** Ties a pipeline that is new, or that an earlier release made, to the store that it is in. */
  void propose(History base, ChangeDraft draft) {
    Pedigree pedigree = draft.history().pedigree();
    if (pedigree.homes().isEmpty()
        && (base.state() == History.State.ABSENT || !pedigree.isCopyAt(home))) {
      draft.add(new Entry.Housed(List.of(home)));
    }
  }

  /** The entries that a request still needs. */
  List<Entry> needed(Request.Restore request, History history) {
    Pedigree pedigree = history.pedigree();
    Pedigree.Restore restore = request.restore();
    if (restore == null) {
      // Nodes that mount one directory in different ways may each see another home.
      var homes = Stream.concat(pedigree.homes().stream(), Stream.of(home)).toList();
      return pedigree.isCopyAt(home) ? List.of(new Entry.Housed(homes)) : List.of();
    }
    if (pedigree.restores().contains(restore)) {
      return List.of();
    }
    List<Entry> entries =
        new ArrayList<>(List.of(new Entry.Housed(List.of(home)), new Entry.Restored(restore)));
    if (request.amendment() != null) {
      entries.addAll(
          Upgrades.afterRestore(restore, request.amendment(), history, context.env.wallMillis()));
    }
    return entries;
  }

  /** Throws if another history has written to a place. It blocks, and any thread may call it. */
  void checkPlace(History history, Destination to, PartSink sink) throws IOException {
    var key = new Checked(to, history.pedigree().timeline());
    if (checked.contains(key)) {
      return;
    }
    Store store = context.env.store();
    var found = sink.footprints(Ancestry.familyOf(store, history.version().submission()));
    List<Footprint> barring =
        Footprint.foreign(store, history, found).stream()
            .filter(it -> it.barsItsPlace(history))
            .toList();
    for (Footprint footprint : barring) {
      footprint.report(store, pipeline);
      reported.add(footprint);
    }
    if (!barring.isEmpty()) {
      throw ForeignEpoch.marked(to, barring.getLast().stamp());
    }
    checked.add(key);
  }

  /** A process's id is random, and it leads under each fence once, so no token comes twice. */
  String token(Fence fence, History next) {
    boolean endsIds =
        Gate.UNIQUE_SENT_IDS.isOpenAt(context.level.get())
            && next.version().submission().outputs().values().stream()
                .anyMatch(SendConnector::handles);
    return token(
        context.self.id() + "/" + fence + "/" + next.nextAttempt(),
        endsIds ? Layout.LONG_TOKEN_DIGITS : TOKEN_DIGITS);
  }

  static String token(String unique) {
    return token(unique, TOKEN_DIGITS);
  }

  private static String token(String unique, int digits) {
    return HexFormat.of()
        .toHexDigits(
            UUID.nameUUIDFromBytes(unique.getBytes(UTF_8)).getLeastSignificantBits(), digits);
  }
}
