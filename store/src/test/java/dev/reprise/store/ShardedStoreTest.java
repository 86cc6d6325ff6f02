package dev.reprise.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShardedStoreTest {
  private final List<MemoryStore> servers = Stream.generate(MemoryStore::new).limit(5).toList();
  private final Store store = new ShardedStore("four", 4, servers::get);

  @Test
  void dataSpreadsEvenlyAndListsAsOne() throws IOException {
    List<String> names = new ArrayList<>();
    for (int i = 1000; i < 2000; i++) {
      names.add("pipelines/p/data/" + i);
      store.put(names.getLast(), ByteBuffer.allocate(i % 7));
    }
    store.delete(names.removeFirst());

    assertThat(store.list("", "")).map(Store.Listed::name).isEqualTo(names);
    assertThat(store.list("pipelines/p/", "pipelines/p/data/1997")).hasSize(2);
    assertThat(store.folders("pipelines/")).containsExactly("p");
    assertThat(store.read("pipelines/p/data/1234")).hasSize(1234 % 7);
    for (Store server : servers.subList(0, 4)) {
      assertThat(server.list("pipelines/", "")).hasSizeBetween(200, 300);
    }
  }

  @Test
  void freeNamesAvoidAServerWhileItIsFarSlowerThanTheRest() throws IOException {
    var slowed = new SlowedServers();
    assertThat(slowed.sharesAfterWrites(900, 10, 10, 10)).allMatch(it -> it > 200);
    assertThat(slowed.sharesAfterWrites(2_000, 1_500, 1_500, 1_500)).allMatch(it -> it > 200);
    assertThat(slowed.sharesAfterWrites(5_000, 10, 10, 10).getFirst()).isLessThan(20);

    slowed.millis += 10_000;
    assertThat(slowed.shares()).allMatch(it -> it > 200);
  }

  @Test
  void soTheyDoWhileItsWriteIsStillUnderWay() throws IOException {
    var slowed = new SlowedServers();
    slowed.sharesAfterWrites(5_000, 10, 10, 10);

    assertThat(slowed.sharesDuringFirstWrite.getFirst()).isLessThan(20);
  }

  @Test
  void aNameIsOnTheServerThatIsAskedForUnlessThatIsFarBehind() throws IOException {
    var slowed = new SlowedServers();
    slowed.sharesAfterWrites(5_000, 2_000, 10, 10);

    assertThat(slowed.namesOnAsAsked(0)).isLessThan(5);
    assertThat(slowed.namesOnAsAsked(1)).isEqualTo(100);
  }

  /** Four servers whose writes move a clock on. */
  private final class SlowedServers {
    final List<Store> slow = servers.subList(0, 4).stream().map(this::slowed).toList();
    long millis;
    final ShardedStore sharded = new ShardedStore("four", 4, slow::get, () -> millis * 1_000_000);
    List<Integer> sharesDuringFirstWrite = List.of();
    private long nextWriteMillis;
    private int names;

    private Store slowed(Store server) {
      return (Store)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {Store.class},
              (_, method, arguments) -> {
                if (method.getName().equals("sharesServerWith")) {
                  return server.equals(arguments[0]);
                } else if (method.getName().equals("put")) {
                  millis += nextWriteMillis;
                  if (sharesDuringFirstWrite.isEmpty()) {
                    sharesDuringFirstWrite = shares();
                  }
                }
                try {
                  return method.invoke(server, arguments);
                } catch (InvocationTargetException e) {
                  throw e.getCause();
                }
              });
    }

    @SuppressWarnings("ReferenceEquality") // A proxy's equals is its server's.
    private int placeOf(String name) {
      return IntStream.range(0, 4).filter(i -> slow.get(i) == sharded.holder(name)).sum();
    }

    private String newName() {
      return "data/" + names++;
    }

    List<Integer> sharesAfterWrites(long... millisOfEach) throws IOException {
      for (int server = 0; server < 4; server++) {
        String name = newName();
        while (placeOf(name) != server) {
          name = newName();
        }
        nextWriteMillis = millisOfEach[server];
        var content = ByteBuffer.allocate(1);
        sharded.put(Checked.describe(name, content), content);
      }
      return shares();
    }

    long namesOnAsAsked(int server) {
      return Stream.generate(() -> sharded.nameOn(servers.get(server), this::newName))
          .limit(100)
          .filter(name -> placeOf(name) == server)
          .count();
    }

    /** How many of a thousand free names each server gets. */
    List<Integer> shares() {
      int[] counts = new int[4];
      for (int i = 0; i < 1000; i++) {
        counts[placeOf(sharded.promptName(this::newName))]++;
      }
      return IntStream.of(counts).boxed().toList();
    }
  }

  @Test
  void aManifestLivesOnOneServerWhichDecidesEachCreate() throws IOException {
    Store rival = new ShardedStore("four", 4, servers::get);
    for (int i = 0; i < 20; i++) {
      assertThat(store.create("pipelines/p/manifest/changes/" + i, new byte[] {1})).isTrue();
      assertThat(rival.create("pipelines/p/manifest/changes/" + i, new byte[] {2})).isFalse();
    }
    List<Integer> held = new ArrayList<>();
    for (Store server : servers) {
      held.add(server.list("pipelines/", "").size());
    }
    assertThat(held).containsExactly(0, 0, 20, 0, 0);
    assertThat(rival.list("pipelines/p/manifest/changes/", "")).hasSize(20);
  }

  @Test
  void anotherListOfServersIsRefused() throws IOException {
    for (int i = 0; i < 50; i++) {
      store.put("data/" + i);
    }
    assertThatThrownBy(() -> new ShardedStore("three", 3, servers::get).put("data/0"))
        .hasMessageContaining("of 4'; a store's servers and their order can't change");
    assertThatThrownBy(() -> new ShardedStore("turned", 4, i -> servers.get(3 - i)).put("data/0"))
        .hasMessageContaining("can't change");
    assertThatThrownBy(() -> Stores.probe(servers.getFirst()))
        .hasMessageContaining("one of several servers");
  }

  @Test
  void aLongerListIsRefusedBeforeAnEmptyServerIsLabelled() throws IOException {
    new ShardedStore("two", 2, servers::get).put("cluster/identity");
    for (int i = 0; i < 20; i++) {
      String name = "probes/" + i;
      assertThatThrownBy(() -> new ShardedStore("five", 5, servers::get).put(name))
          .hasMessageContaining("of 2'");
    }
    for (Store added : servers.subList(2, 5)) {
      assertThat(added.list("", "")).isEmpty();
    }
  }

  @Test
  void anOutputUnderTheStoresPrefixDoesNotMakeAServerAnotherStore() throws IOException {
    for (Store server : servers) {
      server.put("out/p-e1");
    }
    for (int i = 0; i < 50; i++) {
      store.put("pipelines/p/data/" + i);
    }
    assertThat(store.list("pipelines/", "")).hasSize(50);
  }

  @Test
  void aStoreKeepsTheLabelsThatRelease020Needs() throws IOException {
    for (int i = 0; i < 4; i++) {
      servers.get(i).put("shard", UTF_8.encode("server %d of 4".formatted(i + 1)));
    }
    for (int i = 0; i < 20; i++) {
      Stores.probe(store);
    }
    for (Store server : servers.subList(0, 4)) {
      assertThat(server.has("shard")).isTrue();
    }
  }

  @Test
  void labelsAreHiddenAndThoseOfRelease020AreMoved() throws IOException {
    for (int i = 0; i < 2; i++) {
      servers
          .get(i)
          .put("shard", ByteBuffer.wrap("server %d of 4".formatted(i + 1).getBytes(UTF_8)));
      servers.get(i).put(".reprise/p/.owner");
    }
    assertThatThrownBy(() -> Stores.probe(servers.getFirst())).hasMessageContaining("of several");
    assertThatThrownBy(() -> new ShardedStore("two", 2, servers::get).put("p-e0"))
        .hasMessageContaining("of 4'");
    for (int i = 0; i < 50; i++) {
      store.put("p-e" + i);
    }
    for (Store server : servers.subList(0, 4)) {
      assertThat(server.list("", ""))
          .map(Store.Listed::name)
          .allMatch(it -> it.matches("(\\.|p-e).*"));
    }
  }

  @Test
  void aNameCanBeChosenOnAGivenServer() {
    var names = new AtomicInteger();
    var disk =
        (Store)
            Proxy.newProxyInstance(
                Store.class.getClassLoader(),
                new Class<?>[] {Store.class},
                (self, method, arguments) ->
                    method.getName().equals("server")
                        ? "a server"
                        : InvocationHandler.invokeDefault(self, method, arguments));
    var mixed = new ShardedStore("four", 4, i -> i == 2 ? disk : servers.get(i));
    for (int i = 0; i < 20; i++) {
      assertThat(mixed.holder(mixed.nameOn(disk, () -> "data/" + names.incrementAndGet())))
          .isSameAs(disk);
    }
    assertThat(mixed.nameOn(servers.getLast(), () -> "first")).isEqualTo("first");
  }

  @Test
  void aStoreInUseCannotBecomeOneOfSeveral() throws IOException {
    servers.getLast().put("pipelines/p/code");
    assertThatThrownBy(() -> new ShardedStore("two", 2, _ -> servers.getLast()).put("data/0"))
        .hasMessageContaining("a store of its own");
  }

  @Test
  void pingsSpreadOverTheServersAndLeaveOneThatIsDown() throws IOException {
    int failures = 0;
    for (int node = 0; node < 400; node++) {
      Store own =
          new ShardedStore("four", 4, i -> i == 2 ? fail("server 3 is down") : servers.get(i));
      try {
        own.ping("cluster/terms/1");
      } catch (AssertionError _) {
        failures++;
      }
      for (int later = 0; later < 4; later++) {
        own.ping("cluster/terms/1");
      }
    }
    assertThat(failures).isBetween(40, 160);
  }

  @Test
  void aRangeOfOneOrThousandsIsRefused() {
    for (String range : List.of("{3...3}", "{4...2}", "{1...5000}")) {
      assertThatThrownBy(() -> Stores.open("s3://b?endpoint=http://s" + range))
          .hasMessageContaining("from 2 to 1024 servers");
    }
  }
}
