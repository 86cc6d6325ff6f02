package dev.reprise.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.reprise.cli.tally.Tally;
import dev.reprise.client.ClusterClient;
import dev.reprise.client.ClusterStore;
import dev.reprise.client.Job;
import dev.reprise.client.StoreCall;
import dev.reprise.cluster.node.Node;
import dev.reprise.console.Console;
import dev.reprise.fixtures.PipelineJar;
import dev.reprise.history.EpochRange;
import dev.reprise.history.TrialOrder;
import dev.reprise.history.remote.Remote;
import dev.reprise.incident.search.Finder;
import dev.reprise.incident.search.KeyHistory;
import dev.reprise.protocol.ControlMessage;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.protocol.Term;
import dev.reprise.protocol.access.AccessLog;
import dev.reprise.protocol.access.AccessToken;
import dev.reprise.protocol.access.Keyring;
import dev.reprise.protocol.access.RoleGrant;
import dev.reprise.protocol.net.Messages;
import dev.reprise.protocol.net.Secret;
import dev.reprise.protocol.net.Transport;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.Span;
import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import dev.reprise.store.StoreHome;
import dev.reprise.store.StoredObject;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Hold;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Scaling;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tries every request, query, call of the store and page, with every role. */
@Tag("slow")
class RolesTest {
  private static final Set<String> ALL = Set.of("status", "captures", "operate", "deploy");
  private static final Set<String> READERS = Set.of("captures", "deploy");
  private static final Set<String> OPERATORS = Set.of("operate", "deploy");
  private static final Set<String> DEPLOYERS = Set.of("deploy");
  private static final Set<String> NOBODY = Set.of();

  /** Requests that change something go to a name that no pipeline has. */
  private static final String ABSENT = "ours-absent";

  private static final String PIPELINE = "ours-sums";

  /** Which prefixes will do. */
  private enum Over {
    ANY,
    OURS,
    EVERY
  }

  private interface Action {
    void run(Holder holder) throws Exception;
  }

  private record Case(Object name, Set<String> roles, Over over, Action action) {
    boolean allows(String role, String prefix) {
      return roles.contains(role)
          && (over == Over.ANY
              || prefix.isEmpty()
              || (over == Over.OURS && prefix.equals(":ours-")));
    }
  }

  private static final String PARAMETER = "00000000000001";

  @TempDir static Path dir;
  private static Store store;
  private static Console console;
  private static Node node;
  private static History history;

  @BeforeAll
  static void start() throws Exception {
    store = Stores.open(dir.resolve("store").toString());
    console = new Console();
    node =
        Node.start(
            Node.Options.local(store.url(), dir.resolve("node")),
            new QueryProcess(dir.resolve("node"), console));
    Files.writeString(Files.createDirectory(dir.resolve("in")).resolve("a.jsonl"), "1\n11\n");
    try (var client = ClusterClient.connect(store)) {
      while (Term.current(store).isEmpty()) {
        Thread.sleep(20);
      }
      client.submit(
          new Job(
              PIPELINE,
              PipelineJar.of(dir, Tally.class),
              Map.of("factor", PARAMETER),
              Map.of("in", dir + "/in"),
              Map.of("sums", dir + "/sums", "copies", dir + "/copies"),
              1,
              Duration.ofHours(1),
              null));
      client.await(PIPELINE);
    }
    history = new Manifest(store, PIPELINE).read();
  }

  @AfterAll
  static void stop() {
    node.close();
    console.close();
    store.close();
  }

  @Test
  void eachRoleMayDoWhatItIsForAndNoMore() throws Exception {
    for (String role : ALL) {
      for (String prefix : List.of("", ":ours-", ":theirs-")) {
        try (var holder = new Holder(role + prefix.replace(':', '.'), role + prefix)) {
          for (Case each : cases()) {
            assertThat(holder.isAllowed(each))
                .as("%s%s: %s", role, prefix, each.name)
                .isEqualTo(each.allows(role, prefix));
          }
          String lists =
              holder.page("/") + holder.page("/metrics") + holder.ask(new Request.Overview());
          assertThat(lists.contains(PIPELINE)).isEqualTo(!prefix.equals(":theirs-"));
        }
      }
    }
    assertThat(AccessLog.since(store, 0))
        .extracting(it -> List.of(it.caller(), it.pipeline(), it.action(), "" + it.allowed()))
        .contains(
            List.of("captures.ours-", PIPELINE, "search", "true"),
            List.of("captures.theirs-", PIPELINE, "search", "false"),
            List.of("operate", ABSENT, "stop", "true"));
  }

  @Test
  void statusShowsAParametersValueOnlyToThoseWhoMayReadCaptures() throws Exception {
    for (String role : ALL) {
      try (var holder = new Holder("curious-" + role, role)) {
        String shown =
            holder.ask(new Request.Status(PIPELINE)) + holder.page("/pipeline?name=" + PIPELINE);

        assertThat(shown).contains("factor");
        assertThat(shown.contains(PARAMETER))
            .as(role)
            .isEqualTo(role.equals("captures") || role.equals("deploy"));
      }
    }
  }

  @Test
  void aRevokedTokenMayDoNothingOnItsOpenConnectionsAndOpensNoMore() throws Exception {
    try (var holder = new Holder("leaver", "deploy")) {
      holder.ask(new Request.Overview());
      holder.remote.list("cluster/terms/", "");

      new Keyring(store).revoke("leaver");

      for (Case each : cases()) {
        assertThat(holder.isAllowed(each)).as("%s", each.name).isFalse();
      }
      assertThat(node.keyring().scraper(holder.token).join()).isEmpty();
      try (var again = new ClusterStore("reprise://" + node.member(), holder.token)) {
        assertThatThrownBy(() -> again.list("cluster/terms/", "")).hasMessageContaining("revoked");
      }
    }
  }

  @Test
  void aNodeThatIsPausedHoldsNoCommandUp() throws Exception {
    String token = new Keyring(store).create("hurried", List.of(RoleGrant.parse("status"))).text();
    try (var paused = new ServerSocket(0, 100, InetAddress.getLoopbackAddress())) {
      String url =
          "reprise://"
              + (node.member().host() + ":" + paused.getLocalPort() + ",").repeat(7)
              + node.member();
      // Waiting out each handshake would take an hour.
      assertTimeoutPreemptively(
          Duration.ofMinutes(3),
          () -> {
            for (int i = 0; i < 50; i++) {
              try (var remote = new ClusterStore(url, token)) {
                assertThat(Term.current(remote)).isPresent();
              }
            }
          });
    }
  }

  @Test
  void everyRequestAndCallHasACase() {
    assertThat(cases())
        .extracting(Case::name)
        .containsAll(variants(Request.class).toList())
        .containsAll(List.of(StoreCall.Method.values()));
  }

  private static Stream<Class<?>> variants(Class<?> type) {
    return type.isSealed()
        ? Stream.of(type.getPermittedSubclasses()).flatMap(RolesTest::variants)
        : Stream.of(type);
  }

  private static List<Case> cases() {
    return Stream.of(requests(), queries(), storeCalls(), pages()).flatMap(List::stream).toList();
  }

  private static List<Case> requests() {
    Version version = history.version();
    return List.of(
        request(new Request.Overview(), ALL, Over.ANY),
        request(new Request.Pulse(), ALL, Over.ANY),
        request(new Request.Unrecognised(), ALL, Over.ANY),
        request(new Request.Drain("nowhere:1", false), OPERATORS, Over.EVERY),
        request(new Request.RaiseLevel(1), NOBODY, Over.EVERY),
        request(new Request.Status(PIPELINE), ALL, Over.OURS),
        request(new Request.Await(PIPELINE), ALL, Over.OURS),
        request(new Request.Trend(PIPELINE), ALL, Over.OURS),
        request(new Request.Switch(ABSENT, true, 0), OPERATORS, Over.OURS),
        request(new Request.Rescale(ABSENT, 2), OPERATORS, Over.OURS),
        request(new Request.AutoScale(ABSENT, new Scaling(1, 2), 0), OPERATORS, Over.OURS),
        request(new Request.Keep(ABSENT, new Hold(0, 1, 2)), OPERATORS, Over.OURS),
        request(
            new Request.Submit("id", version.submission(), version.plan()), DEPLOYERS, Over.OURS),
        request(
            new Request.Upgrade(
                "id",
                Request.Seen.in(history, List.of()),
                version.submission(),
                version.plan(),
                List.of(),
                null),
            DEPLOYERS,
            Over.OURS),
        request(new Request.Cancel(ABSENT), DEPLOYERS, Over.OURS),
        request(new Request.Purge(ABSENT, 0, 1), DEPLOYERS, Over.OURS),
        request(new Request.Forget(ABSENT, "id"), DEPLOYERS, Over.OURS),
        request(new Request.Restore(ABSENT, "id", null), NOBODY, Over.OURS));
  }

  private static Case request(Request request, Set<String> roles, Over over) {
    return new Case(request.getClass(), roles, over, it -> it.ask(request));
  }

  private interface RemoteCall {
    void make(Remote remote) throws Exception;
  }

  private static List<Case> queries() {
    Path file = dir.resolve("bundle");
    return List.of(
        query(
            "find", READERS, it -> it.find(new Finder.Query("1", null, 1), _ -> {}, Progress.NONE)),
        query(
            "history",
            READERS,
            it -> it.history(new KeyHistory.Query(null, "5", Span.ALL, 1), Progress.NONE)),
        query("output", READERS, it -> it.fetch(new Selection.Output("none"), file, Progress.NONE)),
        query(
            "key",
            READERS,
            it -> it.fetch(new Selection.Key("sum", 1, 1, "1"), file, Progress.NONE)),
        query(
            "chain",
            READERS,
            it ->
                it.fetch(
                    new Selection.Chain("none", null, Selection.Chain.Width.LINE),
                    file,
                    Progress.NONE)),
        query(
            "try",
            DEPLOYERS,
            it ->
                it.trial(
                    new TrialOrder(
                        ABSENT,
                        null,
                        null,
                        Map.of(),
                        new EpochRange(null, null, null, null, null).in(history),
                        false,
                        null,
                        false),
                    null,
                    Progress.NONE)));
  }

  /** Sends the node what the call would, and goes no further, so that no refusal is got round. */
  private static Case query(String name, Set<String> roles, RemoteCall call) {
    List<byte[]> sent = new ArrayList<>();
    assertThatThrownBy(() ->
            call.make(
                new Remote(
                    store,
                    PIPELINE,
                    request -> {
                      sent.add(request);
                      throw new CancellationException();
                    })))
        .isInstanceOf(CancellationException.class);
    return new Case(name, roles, Over.OURS, it -> it.query(sent.getFirst()));
  }

  private static List<Case> storeCalls() {
    StoredObject jar = history.version().submission().code();
    String spare = Layout.code(PIPELINE, "spare");
    return List.of(
        new Case("terms", ALL, Over.ANY, it -> Term.current(it.remote)),
        new Case(
            "manifest",
            Set.of("captures", "operate", "deploy"),
            Over.OURS,
            it -> new Manifest(it.remote, PIPELINE).read()),
        new Case(StoreCall.Method.READ, READERS, Over.OURS, it -> Checked.read(it.remote, jar)),
        new Case(
            StoreCall.Method.READ_RANGE,
            READERS,
            Over.OURS,
            it -> it.remote.read(jar.name(), 1, ByteBuffer.allocate(1))),
        new Case(
            StoreCall.Method.LIST,
            READERS,
            Over.OURS,
            it -> it.remote.list(Layout.data(PIPELINE), "")),
        new Case(
            StoreCall.Method.FOLDERS,
            READERS,
            Over.OURS,
            it -> it.remote.folders(Layout.data(PIPELINE))),
        new Case(StoreCall.Method.BIRTH, ALL, Over.ANY, it -> StoreHome.of(it.remote)),
        new Case(
            StoreCall.Method.KEEPS_VERSIONS, DEPLOYERS, Over.ANY, it -> it.remote.keepsVersions()),
        new Case(StoreCall.Method.PUT, DEPLOYERS, Over.OURS, it -> it.remote.put(spare)),
        new Case(
            StoreCall.Method.CREATE,
            DEPLOYERS,
            Over.OURS,
            it -> it.remote.create(spare, new byte[1])),
        new Case(StoreCall.Method.DELETE, DEPLOYERS, Over.OURS, it -> it.remote.delete(spare)),
        new Case(
            StoreCall.Method.COPY,
            DEPLOYERS,
            Over.OURS,
            it -> it.remote.copy(it.remote, jar, spare)),
        new Case("the secret", NOBODY, Over.ANY, it -> it.remote.read(Secret.OBJECT)),
        new Case(
            "a copy of the secret",
            NOBODY,
            Over.ANY,
            it -> it.remote.copy(it.remote, new StoredObject(Secret.OBJECT, 37, 0), spare)),
        new Case("the whole store", NOBODY, Over.ANY, it -> it.remote.list("", "")),
        new Case("the start of a name", NOBODY, Over.ANY, it -> it.remote.list("pipelines/o", "")),
        new Case("writing a term", NOBODY, Over.ANY, it -> it.remote.put("cluster/terms/x")),
        new Case(
            "writing a manifest", NOBODY, Over.ANY, it -> it.remote.put(Layout.reserve(PIPELINE))));
  }

  private static List<Case> pages() {
    return List.of(
        page("/", ALL, Over.ANY),
        page("/metrics", ALL, Over.ANY),
        page("/console.css", ALL, Over.ANY),
        page("/pipeline?name=" + PIPELINE, ALL, Over.OURS),
        page("/find?match=1&name=" + PIPELINE, READERS, Over.OURS),
        page("/key?name=" + PIPELINE, READERS, Over.OURS),
        page("/bundle?operator=sum&key=1&epoch=1&name=" + PIPELINE, READERS, Over.OURS),
        page("/find?match=1&name=theirs-/../" + PIPELINE, NOBODY, Over.ANY),
        page("/unknown", NOBODY, Over.ANY));
  }

  private static Case page(String address, Set<String> roles, Over over) {
    return new Case(address, roles, over, it -> it.page(address));
  }

  /** Someone with a token and nothing else. */
  private static final class Holder implements Transport.Listener, AutoCloseable {
    final String token;
    final Store remote;
    private final Transport transport;
    private final BlockingQueue<byte[]> answers = new LinkedBlockingQueue<>();

    Holder(String name, String role) throws Exception {
      token = new Keyring(store).create(name, List.of(RoleGrant.parse(role))).text();
      remote = new ClusterStore("reprise://" + node.member(), token);
      transport = new Transport(AccessToken.parse(token).orElseThrow(), 1, this);
    }

    boolean isAllowed(Case tried) throws Exception {
      try {
        tried.action.run(this);
        return true;
      } catch (AccessDeniedException _) {
        return false;
      }
    }

    Reply ask(Request request) throws Exception {
      transport.send(node.member(), Messages.encode(new ControlMessage.Ask(1, request)));
      Reply reply = ((ControlMessage.Answer) Messages.decode(answers.take())).reply();
      if (reply instanceof Reply.Refused(String why) && why.startsWith("the token ")) {
        throw new AccessDeniedException(why);
      }
      return reply;
    }

    String page(String address) throws IOException {
      return query(address.getBytes(UTF_8));
    }

    String query(byte[] request) throws IOException {
      try (var reply = transport.query(node.member(), request)) {
        return new String(reply.readAllBytes(), UTF_8);
      }
    }

    @Override
    public void received(Member from, byte[] message) {
      answers.add(message);
    }

    @Override
    public void disconnected(Member peer, String reason) {
      answers.add(reason.getBytes(UTF_8));
    }

    @Override
    public void close() {
      transport.close();
      remote.close();
    }
  }
}
