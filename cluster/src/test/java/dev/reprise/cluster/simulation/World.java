package dev.reprise.cluster.simulation;

import dev.reprise.data.record.Rule;
import dev.reprise.protocol.ControlMessage;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.protocol.Term;
import dev.reprise.store.Damaged;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.FeatureLevel;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Retention;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.VersionedJson;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** A simulated cluster, with its store, output folder and network. */
final class World {
  static final List<String> OPERATORS = List.of("read", "count");

  final Timeline time;
  final Network network;
  final Bucket shared = new Bucket("simulated:");
  final Bucket output = new Bucket("simulated:");

  /** The place of an output that has been redirected. */
  final Bucket elsewhere = new Bucket("elsewhere:");

  /** The place of a second output, which gets the odd partitions. */
  final Bucket side = new Bucket("side:");

  int tableCommits;

  /** The place at {@link LossyTable#URL}, if a scenario has one. */
  LossyTable table;

  /** The release that a process starts with, by its port. */
  IntFunction<FeatureLevel.Supported> releaseAt = _ -> FeatureLevel.Supported.BY_THIS_RELEASE;

  /** How many times a snapshot names each run, as if the state were large. */
  int runsAnObject = 1;

  /** Whether runs say when they were written. Otherwise all look old. */
  boolean runsAreDated;

  /** Whether snapshots say that their tasks have clock timers. */
  boolean clockTimers;

  /** What lies beneath the output's directory. */
  final Bucket mountPoint = new Bucket("simulated:");

  final Bucket queues = new Bucket("simulated:");
  final List<SimulatedNode> nodes = new ArrayList<>();
  final long clockErrorMillis;

  /** Whether the output folder is a directory rather than S3. */
  final boolean outputRenames;

  /** Pipelines whose names start so publish through a {@link ModelSink}. */
  static final String TO_A_SINK = "sunk";

  /** Pipelines whose names start so each have an output folder, and the others share one. */
  static final String OWN_FOLDER = "apart";

  /** Whether a sink keeps each epoch's time, by which it notices a restore. */
  boolean sinksCheck;

  /** Whether sinks are {@link IntentSink}s. */
  boolean sinksUseIntents;

  /** Hears of each host that is about to fence a sink's producers or an input's cursor writers. */
  Consumer<Host> aboutToFence = _ -> {};

  /** Calls to the sink in the first place block until this simulated time. */
  long sinkHangsUntil;

  int restores;

  /** What tells the store from its copies. */
  String home = "original";

  /** Whether the store is a copy that nobody has yet asked to restore. */
  boolean copyWaits;

  /** Pipelines whose names end so read from a {@link ModelQueue}. */
  static final String FROM_A_QUEUE = "Queued";

  /** The chance that a deployment's code throws. */
  double crashChance;

  long crashWithinMillis = 3_000;

  /** Whether it is a source that throws, at a line that no commit reaches. */
  boolean crashesAtABadLine;

  /** How many events each task with a gauge says that it has handled. */
  long events;

  /** The cores that each source task of a pipeline keeps busy. Other pipelines have no gauges. */
  final Map<String, Double> loads = new TreeMap<>();

  /** Whether those sources have a backlog. */
  boolean behind;

  boolean live;
  boolean inputPaused;

  /** Whether sources ask for each next barrier, as when one input waits for the end of another. */
  boolean inputWaits;

  /** Whether a barrier finds the tasks swamped by slow records, unless they are cautious. */
  boolean recordsTurnSlow;

  LongSupplier watermark = () -> 0;

  long captureDelayMillis = 30;

  /** How many epochs' logs can wait on a node. */
  int logRoomEpochs = 100;

  double logDamageChance;

  /** Whether a part of each node's logs lands as their epoch begins. */
  boolean logsBeginEarly;

  /** The size that each run is said to have. */
  long runBytes = 500;

  /** The input of the pipeline "p", if its cost matters. */
  ModelLoad input;

  /** A task merges its runs only when it has more than this. */
  int leastRunsMerged = 2;

  /** How busy the operators after the sources say that they are, if they say. */
  double operatorBusy;

  /** How far the other operators' watermarks are behind the sources'. */
  long queuedMillis;

  /** How often leaders move tasks at random, or 0. */
  long restlessMillis;

  record Sent(SimulatedNode from, Member to, ControlMessage message) {}

  /** Sees each message that a node sends, which is lost if it returns true. */
  Predicate<Sent> intercepts = _ -> false;

  /** Runs as a source that moves opens before the commit. */
  Runnable onEarlySource = () -> {};

  boolean everFull;
  long storeCalls;
  long folderCalls;

  /** Sees each call to a store, by its caller and object's name, until it returns true. */
  BiPredicate<Host, String> ambush;

  private final Map<String, Ledger> ledgers = new TreeMap<>();
  private final Map<String, Bucket> ownFolders = new TreeMap<>();
  private final Set<String> deleted = new HashSet<>();
  private int processes;

  World(long seed, int size, long clockErrorMillis) {
    this.clockErrorMillis = clockErrorMillis;
    outputRenames = seed % 2 == 0;
    time = new Timeline(seed);
    network = new Network(time);
    shared.written =
        (name, bytes) -> {
          if (name.contains("/manifest/changes/")) {
            ledgerOf(name).changeLanded(name, bytes);
          }
        };
    shared.deleted =
        name -> {
          deleted.add(name);
          if (name.contains("/data/")) {
            ledgerOf(name).deleted(name);
          } else if (name.contains("/code/")) {
            ledgerOf(name).jarDeleted(name);
          }
        };
    for (Bucket place : List.of(output, elsewhere, side)) {
      place.written =
          (name, _) -> {
            if (!name.startsWith(".")) {
              Violation.check(!copyWaits, "a copy publishes nothing until it is restored", name);
              ledger(name.substring(0, name.indexOf('-'))).published(place, name);
            }
          };
    }
    mountPoint.written =
        (name, _) -> Violation.check(name.startsWith("."), "no file goes beneath a mount", name);
    for (int i = 0; i < size; i++) {
      addNode();
    }
  }

  /** The same pipeline, with a second output. */
  static Request.Submit withSideOutput(Request.Submit submit, String url) {
    Submission was = submit.submission();
    var outputs = Map.of("out", was.outputs().get("out"), "side", url);
    var both =
        new Submission(
            was.name(),
            was.code(),
            was.parameters(),
            was.inputs(),
            outputs,
            was.epochMillis(),
            was.capture(),
            was.retention());
    return new Request.Submit(
        submit.id(), both.withFreshness(was.freshnessMillis()), submit.plan());
  }

  /** The same pipeline, with epochs that end by work. */
  static Request.Submit withFreshness(Request.Submit submit, long millis) {
    Submission was = submit.submission();
    var paced =
        new Submission(
            was.name(),
            was.code(),
            was.parameters(),
            was.inputs(),
            was.outputs(),
            Submission.BY_WORK,
            was.capture(),
            was.retention(),
            was.redirected(),
            was.id(),
            was.family());
    return new Request.Submit(submit.id(), paced.withFreshness(millis), submit.plan());
  }

  /** A pipeline whose input lasts for {@code millis}. */
  static Request.Submit submission(
      String name,
      int parallelism,
      long millis,
      long epochMillis,
      List<String> capture,
      Retention retention) {
    var ports = List.of(new Plan.Port(true, "out"), new Plan.Port(false, "count"));
    var plan =
        new Plan(
            Math.max(8, parallelism),
            List.of(
                new Plan.Operator(
                    "read",
                    Plan.Kind.SOURCE,
                    parallelism,
                    "",
                    null,
                    null,
                    ports,
                    List.of(),
                    null,
                    Rule.CURRENT),
                new Plan.Operator(
                    "count",
                    Plan.Kind.PROCESS,
                    parallelism,
                    "",
                    "",
                    "",
                    List.of(),
                    List.of(),
                    null,
                    Rule.CURRENT)));
    var submission =
        new Submission(
            name,
            new StoredObject(Layout.code(name, "0"), 0, 0),
            Map.of("lines", Long.toString(millis)),
            name.endsWith(FROM_A_QUEUE) ? Map.of("read", "simulated://") : Map.of(),
            Map.of("out", name.startsWith(TO_A_SINK) ? "simulated://" : folderOf(name)),
            epochMillis,
            capture,
            retention);
    return new Request.Submit("submit-" + name, submission, plan);
  }

  private static String folderOf(String pipeline) {
    return "simulated:" + (pipeline.startsWith(OWN_FOLDER) ? pipeline : "");
  }

  Ledger ledger(String pipeline) {
    return ledgers.computeIfAbsent(pipeline, _ -> new Ledger(this, pipeline));
  }

  Set<String> pipelines() {
    return ledgers.keySet();
  }

  private Bucket ownFolder(String url) {
    var folder = new Bucket(url);
    folder.written = output.written;
    return folder;
  }

  Bucket place(String url) {
    if (url.startsWith(output.url + OWN_FOLDER)) {
      return ownFolders.computeIfAbsent(url, this::ownFolder);
    }
    return url.startsWith(elsewhere.url) ? elsewhere : url.startsWith(side.url) ? side : output;
  }

  boolean sinkHangs() {
    return time.now() < sinkHangsUntil;
  }

  /** The store at one moment, and the truth about its one pipeline then. */
  record Backup(Bucket objects, String pipeline, Ledger ledger) {}

  Backup backUp(String pipeline) {
    time.note("back up");
    var objects = new Bucket(shared.url);
    objects.copy(shared);
    return new Backup(objects, pipeline, ledger(pipeline).copy());
  }

  /** Stops every node, waits for their calls to end, puts the backup in place and starts them. */
  void restore(Backup backup, boolean inPlace) {
    time.note("restore");
    nodes.forEach(node -> kill(node, false));
    restores++;
    home = inPlace ? home : "copy " + restores;
    copyWaits = !inPlace;
    shared.copy(backup.objects);
    ledgers.put(backup.pipeline, backup.ledger);
    backup.ledger.restored();
    restart();
  }

  void ask(Request request, Consumer<Reply> then) {
    var _ = new Client(this, member("client", 0), request, then);
  }

  /** Runs until the request is answered. */
  Reply call(Request request) {
    List<Reply> replies = new ArrayList<>();
    ask(request, replies::add);
    Violation.check(
        time.runUntil(() -> !replies.isEmpty(), 600_000), "requests are answered", request);
    return replies.getFirst();
  }

  Reader fetch(String pipeline) {
    return new Reader(this, member("reader", 0), pipeline);
  }

  SimulatedNode node(String address) {
    return nodes.stream()
        .filter(node -> node.member.address().equals(address))
        .findAny()
        .orElseThrow();
  }

  Term term() {
    String name = shared.list("cluster/terms/", "").getLast().name();
    try {
      return VersionedJson.open(name, shared.get(name), Term.class);
    } catch (Damaged e) {
      throw new Violation("terms are readable", e);
    }
  }

  void kill(Host host, boolean silently) {
    time.note(silently ? "silently kill" : "kill", host);
    host.kill();
    network.died(host.member, silently);
  }

  /** Starts a new process in place of each that has died. */
  void restart() {
    nodes.replaceAll(
        node -> node.dead() ? new SimulatedNode(this, member("node", node.member.port())) : node);
  }

  SimulatedNode addNode() {
    nodes.add(new SimulatedNode(this, member("node", nodes.size() + 1)));
    return nodes.getLast();
  }

  /** The time of day on the slowest clock. */
  long earliestClock() {
    return Timeline.START_MILLIS + time.now() - clockErrorMillis;
  }

  boolean trimmed(String name) {
    return deleted.contains(name);
  }

  void calling(Host host, Bucket bucket, String name) {
    if (bucket.equals(shared)) {
      storeCalls++;
    } else {
      folderCalls++;
    }
    if (ambush != null && ambush.test(host, name)) {
      ambush = null;
    }
  }

  private Ledger ledgerOf(String object) {
    return ledger(object.split("/", -1)[1]);
  }

  private Member member(String kind, int port) {
    return new Member(kind + port + "." + processes++, "host", port, 1);
  }
}
