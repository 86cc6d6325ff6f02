package dev.reprise.cluster.node;

import static dev.reprise.cluster.node.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.client.Backup;
import dev.reprise.client.ClusterClient;
import dev.reprise.client.Job;
import dev.reprise.cluster.pipelines.Counting;
import dev.reprise.protocol.Term;
import dev.reprise.protocol.net.Secret;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.FileTrees;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.ShardedStore;
import dev.reprise.store.Store;
import dev.reprise.store.StoreHome;
import dev.reprise.store.backup.StoreCopy;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.FeatureLevel;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Pedigree;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.manifest.VersionedJson;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup of a running store is whole, however slowly it is made. */
class BackupTest {
  @TempDir Path dir;

  @Test
  void whatNoCaptureKeepsOutlastsSweepsUntilItIsCopied() throws Exception {
    var target = new DirectoryStore(dir.resolve("backup"));
    int records;
    try (var cluster = new TestCluster(dir, 1)) {
      ClusterClient client = cluster.client;
      var words = new FollowedWords(cluster, cluster.jar(Counting.class), 2_000, 5_000);
      Job job = words.job("words", 1);
      client.submit(
          new Job(
              job.name(),
              job.jar(),
              Map.of(),
              job.inputs(),
              job.outputs(),
              1,
              job.epoch(),
              List.of()));
      eventually(() -> client.status("words").sourceRecords() > 0);
      // The runs are read only once others have replaced them, and a sweep has followed.
      var ended =
          new FutureTask<>(() -> {
            var manifest = new Manifest(cluster.store, "words");
            var first = TaskSnapshot.runs(manifest.read().snapshots());
            while (!Collections.disjoint(first, TaskSnapshot.runs(manifest.read().snapshots()))) {
              words.afterAnotherCommit("words");
            }
            words.endAndCheck("words");
            Epoch last =
                manifest.read().epochs().reversed().stream()
                    .filter(it -> it.sizes().outputBytes() > 0)
                    .findFirst()
                    .orElseThrow();
            String staged =
                Layout.data("words", last.attempt(), last.number(), Layout.Kind.OUTPUT, "");
            eventually(() -> cluster.store.list(staged, "").isEmpty());
            return true;
          });
      Backup.take(
          before(
              "read .*/STATE-.*",
              cluster.store,
              () -> {
                ended.run();
                return ended.get();
              }),
          target,
          _ -> {});
      assertThat(ended).isDone();
      records = words.records();
      assertThat(client.status("words").holds()).isEmpty();
    }
    FileTrees.delete(dir.resolve("store"));
    Restores.loseDisks(dir);
    Restores.backUp(dir.resolve("backup"), dir.resolve("store"));
    try (var cluster = new TestCluster(dir, 1)) {
      cluster.client.restorer().restore("words", Restores.REPUBLISH);
      eventually(() -> cluster.client.status("words").sourceRecords() == records);
      cluster.client.cancel("words");
      List<String> output = cluster.output("words");
      assertThat(output).hasSizeGreaterThan(records);
      assertThat(output.stream().distinct().toList()).isEqualTo(TestCluster.counts(records));
    }
  }

  @Test
  void aRestoredBackupHasItsClustersFeatureLevel() throws Exception {
    int later = FeatureLevel.Supported.BY_THIS_RELEASE.newest() + 1;
    var original = new DirectoryStore(dir.resolve("original"));
    var backup = new DirectoryStore(dir.resolve("backup"));
    var restored = new DirectoryStore(dir.resolve("restored"));
    var _ = Secret.readOrCreate(original);
    StoreCopy.begin(original, backup, false).seal(later, original.url());

    Backup.take(backup, restored, _ -> {});

    assertThatIOException()
        .isThrownBy(
            () -> Node.start(Node.Options.local(restored.url(), dir.resolve("node"))).close())
        .withMessageContaining("the cluster is at feature level " + later);
  }

  @Test
  void aUrlThatLacksSomeOfTheStoresServersIsRefused() throws Exception {
    var servers = List.of(new MemoryStore(), new MemoryStore(), new MemoryStore());
    var whole = new ShardedStore("three", 3, servers::get);
    var _ = Secret.readOrCreate(whole);
    for (Store part :
        List.of(
            whole.holder(Secret.OBJECT),
            new ShardedStore("two", 2, _ -> whole.holder(Secret.OBJECT)))) {
      assertThatIOException()
          .isThrownBy(() -> Backup.take(part, new DirectoryStore(dir.resolve("backup")), _ -> {}))
          .withMessageContaining("servers");
    }
  }

  @Test
  void aStoreOfAnEarlierReleaseIsCopiedAsItIsSoThatItsReleaseCanReadIt() throws Exception {
    var table = new Table(dir);
    try (var cluster = new TestCluster(dir, 1)) {
      table.submit(cluster.client, table.folder.toString());
      table.awaitPublished(cluster.client, "p");
    }
    var store = new DirectoryStore(dir.resolve("store"));
    Term term = Term.current(store).orElseThrow();
    store.put(
        term.name(),
        ByteBuffer.wrap(VersionedJson.seal(new Term(term.number(), term.controller(), 0, 0))));
    var backup = new DirectoryStore(dir.resolve("backup"));

    Backup.take(store, backup, _ -> {});

    assertThat(Term.current(backup)).isEqualTo(Term.current(store));
    var objects = store.list("pipelines/", "").stream().map(Store.Listed::name).toList();
    assertThat(backup.list("pipelines/", "")).map(Store.Listed::name).isEqualTo(objects);
    assertThat(objects).allSatisfy(it -> assertThat(backup.read(it)).isEqualTo(store.read(it)));
    assertThat(Pedigree.NONE.isCopyAt(StoreHome.of(backup))).isTrue();
  }

  @Test
  void nothingRunsOnABackupThatWasCutShortAndNothingIsOverwritten() throws Exception {
    Path cut = dir.resolve("cut");
    var table = new Table(dir);
    try (var cluster = new TestCluster(dir, 1)) {
      table.submit(cluster.client, table.folder.toString());
      table.awaitPublished(cluster.client, "p");
      Store failing =
          before(
              "copy .*",
              new DirectoryStore(cut),
              () -> {
                throw new IOException("the link is down");
              });
      assertThatIOException().isThrownBy(() -> Backup.take(cluster.store, failing, _ -> {}));
      assertThat(cluster.client.status("p").holds()).isEmpty();
      assertThatIllegalArgumentException()
          .isThrownBy(() -> Restores.backUp(dir.resolve("store"), cut))
          .withMessageContaining("not empty");
      assertThatIllegalArgumentException()
          .isThrownBy(() -> Restores.backUp(dir.resolve("store"), dir.resolve("store/in")))
          .withMessageContaining("inside");
    }
    assertThatIOException()
        .isThrownBy(() -> Node.start(Node.Options.local("" + cut, dir.resolve("trial"))))
        .withMessageContaining("has not finished");
    assertThatIOException()
        .isThrownBy(() -> Restores.backUp(cut, dir.resolve("second")))
        .withMessageContaining("has not finished");
  }

  /** {@code call} is a pattern for the name of a method, a space, and its arguments. */
  private static Store before(String call, Store store, Callable<?> hook) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if ((method.getName() + " " + Arrays.toString(arguments)).matches(call)) {
            hook.call();
          }
          try {
            Object result = method.invoke(store, arguments);
            return result instanceof Store view ? before(call, view, hook) : result;
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return (Store)
        Proxy.newProxyInstance(Store.class.getClassLoader(), new Class<?>[] {Store.class}, handler);
  }
}
