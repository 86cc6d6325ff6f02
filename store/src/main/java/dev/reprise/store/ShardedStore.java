package dev.reprise.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One store over several independent servers. An object's name fixes its server, so
 * create-if-absent is that one server's, and the servers never talk to each other.
 *
 * <p>Each server holds a label with its place in the list, which is checked before the first write
 * to it. With another list, a leader would find no manifest, or a stale one.
 */
public final class ShardedStore implements Deferring {
  /** Hidden, so that the readers of an output folder pass it over. */
  private static final String LABEL = ".shard";

  /** Where release 0.2.0 kept the label. An output's moves at the first write to its server. */
  private static final String OLD_LABEL = "shard";

  /** Folders that are listed in every epoch or election stay whole, so that takes one request. */
  private static final Pattern WHOLE =
      Pattern.compile("cluster/|pipelines/[^/]+/manifest/|\\.reprise/[^/]+/");

  /** The folders by which a store is known. Others beside them may be inputs or outputs. */
  private static final Set<String> STORES_OWN = Set.of("cluster", "pipelines", "private", "probes");

  /** No quicker server is avoided, so that servers which keep up fill evenly. */
  private static final long SLOW_WRITE_NANOS = 1_000_000_000;

  private static final long FAR_BEHIND_NANOS = 4 * SLOW_WRITE_NANOS;

  private static final int MOST_CHOICES = 4;

  private final List<WriteDelay> delays;
  private final String url;
  private final int count;
  private final IntFunction<Store> opener;
  private final Map<Integer, Store> opened = new ConcurrentHashMap<>();
  private final Set<Integer> labelled = ConcurrentHashMap.newKeySet();
  private final AtomicInteger pinged;
  private volatile boolean allAgree;

  /** Each server is opened when it is first needed, but the first at once, to check the URL. */
  public ShardedStore(String url, int count, IntFunction<Store> opener) {
    this(url, count, opener, System::nanoTime);
  }

  ShardedStore(String url, int count, IntFunction<Store> opener, LongSupplier nanos) {
    this.delays = Stream.generate(() -> new WriteDelay(nanos)).limit(count).toList();
    this.url = url;
    this.count = count;
    this.opener = opener;
    pinged = new AtomicInteger(ThreadLocalRandom.current().nextInt(count));
    shard(0);
  }

  @Override
  public String url() {
    return url;
  }

  @Override
  public void put(String name, ByteBuffer... content) throws IOException {
    writer(name).put(name, content);
  }

  @Override
  public void put(StoredObject object, ByteBuffer... content) throws IOException {
    Store server = writer(object.name());
    try (var _ = delays.get(place(object.name())).begin()) {
      server.put(object, content);
    }
  }

  /**
   * The first of these names, unless its server is slow and one of the next few has a server that
   * is twice as quick. With even shares, the slowest server would set the pace of all.
   */
  public String promptName(Supplier<String> names) {
    String best = names.get();
    long delay = delays.get(place(best)).nanos();
    for (int choices = 1; choices < MOST_CHOICES && delay > SLOW_WRITE_NANOS; choices++) {
      String other = names.get();
      long its = delays.get(place(other)).nanos();
      if (its < delay / 2) {
        best = other;
        delay = its;
      }
    }
    return best;
  }

  @Override
  public boolean create(String name, byte[] content) throws IOException {
    return writer(name).create(name, content);
  }

  @Override
  public byte[] read(String name) throws IOException {
    return holder(name).read(name);
  }

  @Override
  public int read(String name, long offset, ByteBuffer into) throws IOException {
    return holder(name).read(name, offset, into);
  }

  @Override
  public List<Listed> list(String prefix, String startAfter) throws IOException {
    return Parallel.map(
            Thread::startVirtualThread, holders(prefix), i -> shard(i).list(prefix, startAfter))
        .stream()
        .flatMap(List::stream)
        .filter(object -> !object.name().equals(LABEL) && !object.name().equals(OLD_LABEL))
        .sorted(Comparator.comparing(Listed::name))
        .toList();
  }

  @Override
  public boolean has(String name) throws IOException {
    return holder(name).has(name);
  }

  @Override
  public long modifiedMillis(String name) throws IOException {
    return holder(name).modifiedMillis(name);
  }

  /** Keeps to one server, and so to one connection, for as long as that answers. */
  @Override
  public void ping(String name) throws IOException {
    int place = pinged.getAndUpdate(last -> (last + 1) % count);
    pingServer(shard(place));
    pinged.set(place);
  }

  List<Store> servers() {
    return holders("").stream().map(this::shard).toList();
  }

  static void pingServer(Store server) throws IOException {
    try {
      server.read(LABEL);
    } catch (NoSuchFileException _) {
      // Nothing has been written there yet, which is an answer too.
    }
  }

  /** Returns once every server has answered. */
  public void pingAll() throws IOException {
    Parallel.forEach(Thread::startVirtualThread, servers(), ShardedStore::pingServer);
  }

  @Override
  public List<String> folders(String folder) throws IOException {
    return Parallel.map(Thread::startVirtualThread, holders(folder), i -> shard(i).folders(folder))
        .stream()
        .flatMap(List::stream)
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public void delete(String name) throws IOException {
    writer(name).delete(name);
  }

  @Override
  public boolean keepsVersions() throws IOException {
    return Parallel.map(Thread::startVirtualThread, holders(""), i -> shard(i).keepsVersions())
        .contains(true);
  }

  @Override
  public void copy(Store source, StoredObject original, String name) throws IOException {
    writer(name).copy(source, original, name);
  }

  @Override
  public String defer(String name, Content content) throws IOException {
    return deferring(name).defer(name, content);
  }

  @Override
  public boolean redeem(String name, String ticket) throws IOException {
    return deferring(name).redeem(name, ticket);
  }

  @Override
  public void discard(String name) throws IOException {
    deferring(name).discard(name);
  }

  @Override
  public boolean holds(String name, String ticket) throws IOException {
    return deferring(name).holds(name, ticket);
  }

  @Override
  public boolean showsDeletionOf(String name) throws IOException {
    return deferring(name).showsDeletionOf(name);
  }

  @Override
  public void discard(String name, String ticket) throws IOException {
    deferring(name).discard(name, ticket);
  }

  /**
   * The first of these names that would be on that server. It is a {@link #promptName} if none can
   * be, or if the server is so far behind that a commit should not wait for it.
   */
  public String nameOn(Store server, Supplier<String> names) {
    boolean wanted =
        IntStream.range(0, count)
            .anyMatch(
                i -> shard(i).sharesServerWith(server) && delays.get(i).nanos() < FAR_BEHIND_NANOS);
    return wanted
        ? Stream.generate(names)
            .filter(name -> holder(name).sharesServerWith(server))
            .findFirst()
            .orElseThrow()
        : promptName(names);
  }

  private Deferring deferring(String name) throws IOException {
    if (writer(name) instanceof Deferring shard) {
      return shard;
    }
    throw new IOException(url + " can't be an output folder, as its servers are not S3");
  }

  @Override
  public void close() {
    opened.values().forEach(Store::close);
  }

  /** Stored data depends on this function, so it must never change. */
  private int place(String name) {
    Matcher whole = WHOLE.matcher(name);
    String key = whole.lookingAt() ? whole.group() : name;
    long hash = Checked.crc32c(ByteBuffer.wrap(key.getBytes(UTF_8))) * 0x9E3779B97F4A7C15L;
    return (int) Math.unsignedMultiplyHigh(hash, count);
  }

  private List<Integer> holders(String prefix) {
    return WHOLE.matcher(prefix).lookingAt()
        ? List.of(place(prefix))
        : IntStream.range(0, count).boxed().toList();
  }

  @Override
  public Store holder(String name) {
    return shard(place(name));
  }

  private Store shard(int place) {
    return opened.computeIfAbsent(place, opener::apply);
  }

  private Store writer(String name) throws IOException {
    int place = place(name);
    Store shard = shard(place);
    if (!labelled.contains(place)) {
      if (!shard.has(LABEL)) {
        if (!shard.has(OLD_LABEL)) {
          checkAllLabels();
        }
        shard.create(LABEL, checkedLabel(place).getBytes(UTF_8));
      }
      checkedLabel(place);
      // A store's stays, so that release 0.2.0 can still open one that this release only touched.
      if (!STORES_OWN.contains(name.split("/", 2)[0]) && shard.has(OLD_LABEL)) {
        shard.delete(OLD_LABEL);
      }
      labelled.add(place);
    }
    return shard;
  }

  /** Whether it is one server of several. */
  static boolean isLabelled(Store server) throws IOException {
    return server.has(OLD_LABEL) || server.has(LABEL);
  }

  /** An empty server fits any list, so only the others can show that the list has changed. */
  void checkAllLabels() throws IOException {
    if (!allAgree) {
      Parallel.forEach(Thread::startVirtualThread, holders(""), this::checkedLabel);
      allAgree = true;
    }
  }

  /** The label that a server must have. Throws if it has another, or is in use and has none. */
  private String checkedLabel(int place) throws IOException {
    Store shard = shard(place);
    String expected = "server %d of %d".formatted(place + 1, count);
    String found = labelOf(shard);
    if (found == null
        && shard.folders("").stream()
            .anyMatch(it -> STORES_OWN.contains(it) || it.equals(".reprise"))) {
      // Another node may have labelled and used it meanwhile, and then its label stands.
      found = Objects.requireNonNullElse(labelOf(shard), "a store of its own");
    }
    if (found != null && !found.equals(expected)) {
      throw new IOException(
          "%s is %s in this URL, but it is labelled '%s'; a store's servers and their order can't change"
              .formatted(shard.url(), expected, found));
    }
    return expected;
  }

  private static @Nullable String labelOf(Store shard) throws IOException {
    // An old label is deleted only once the new one is there.
    for (String name : List.of(LABEL, OLD_LABEL, LABEL)) {
      try {
        return new String(shard.read(name), UTF_8);
      } catch (NoSuchFileException _) {
        // It may be under the next name.
      }
    }
    return null;
  }
}
