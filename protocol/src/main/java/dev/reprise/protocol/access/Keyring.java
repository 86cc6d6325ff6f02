package dev.reprise.protocol.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.host.Threads;
import dev.reprise.protocol.net.Credential;
import dev.reprise.protocol.net.Credentials;
import dev.reprise.protocol.net.Secret;
import dev.reprise.store.NotPermitted;
import dev.reprise.store.Store;
import dev.reprise.store.StoreFull;
import dev.reprise.store.StoreHome;
import dev.reprise.store.backup.RestoreSigns;
import dev.reprise.store.backup.StoreCopy;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.VersionedJson;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's present secret and its tokens. Each change to them creates the next {@code
 * private/keys/NUMBER}, so of two at once neither is lost. The secret is the store's first one
 * until it is changed, and from then on is derived from that and a random salt.
 *
 * <p>Nothing polls. It reads the store when it is shown a token, or another generation of the
 * secret.
 */
public final class Keyring implements Credentials {
  /** A token is judged by a read that began at most this long before. */
  private static final Duration TOKENS_CACHED = Duration.ofSeconds(1);

  private static final String FOLDER = Store.PRIVATE + "keys/";

  /**
   * What is known of the store's restores. Release 0.5.0 drops it, which revokes the suspended
   * tokens.
   *
   * @param homes where the valid tokens are known to be up to date
   * @param signs those {@link RestoreSigns} for which tokens have been suspended
   * @param suspended the tokens from before a restore, which a lost history may have revoked
   * @param secretDue whether the secret is from before a restore, and so may have been replaced
   */
  record Restores(
      List<String> homes, List<String> signs, List<AccessToken> suspended, boolean secretDue) {
    static final Restores NONE = new Restores(List.of(), List.of(), List.of(), false);

    Restores without(Predicate<AccessToken> gone) {
      return new Restores(
          homes, signs, suspended.stream().filter(gone.negate()).toList(), secretDue);
    }
  }

  record Stored(
      long number,
      int generation,
      String salt,
      List<AccessToken> tokens,
      @Nullable Restores storedRestores) {
    static final Stored FIRST = new Stored(0, 0, "", List.of(), null);

    Restores restores() {
      return storedRestores == null ? Restores.NONE : storedRestores;
    }

    Stored with(Stream<AccessToken> others, Restores now) {
      return new Stored(number + 1, generation, salt, others.toList(), now);
    }

    Stored withNewSecret(int leap) {
      Restores was = storedRestores;
      return new Stored(
          number + 1,
          generation + leap,
          Secret.randomKey(),
          tokens,
          was == null ? null : new Restores(was.homes, was.signs, was.suspended, false));
    }

    boolean has(String name) {
      return tokens.stream().anyMatch(it -> it.name().equals(name));
    }

    AccessToken token(long id) {
      return tokens.stream()
          .filter(it -> it.id() == id)
          .findAny()
          .orElseThrow(() ->
              new CompletionException(
                  new NotPermitted(
                      "the token has been revoked, or is of another cluster, or a restore has"
                          + " suspended it")));
    }
  }

  private record Reading(Stored keys, long begunNanos) {}

  private final Store store;
  private final Secret first;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

  /** One read at a time, however many callers come. Its thread ends when it is idle. */
  private final Executor reader =
      new ThreadPoolExecutor(
          0, 1, 5, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), Threads.shared("reprise-keys"));

  private volatile Reading last;

  /** Throws {@link NoSuchFileException} if no node has ever used the store. */
  public Keyring(Store store) throws IOException {
    this(store, Secret.read(store), read(store));
  }

  private Keyring(Store store, Secret first, Reading last) {
    this.store = store;
    this.first = first;
    this.last = last;
  }

  /**
   * For a command that only looks, which is needed most when one of the store's servers is away.
   * Listing the keys takes them all, so if that fails or lags it tries the first secret.
   */
  public static Credentials impatient(Store store) throws IOException {
    var keys = new Keyring(store, Secret.read(store), new Reading(Stored.FIRST, System.nanoTime()));
    keys.readWithin(Duration.ZERO)
        .orTimeout(1, TimeUnit.SECONDS)
        .exceptionally(_ -> Stored.FIRST)
        .join();
    return keys;
  }

  @Override
  public Credential own() {
    Stored keys = last.keys;
    return new Credential(
        keys.generation,
        Credential.NO_TOKEN,
        keys.generation == 0 ? first : Secret.of(first.token("the secret " + keys.salt)));
  }

  @Override
  public CompletableFuture<Credential> matching(long token) {
    return token == Credential.NO_TOKEN
        ? readWithin(Duration.ZERO).thenApply(_ -> own())
        : readWithin(TOKENS_CACHED)
            .thenApply(keys -> new Credential(0, token, Secret.of(keys.token(token).key())));
  }

  @Override
  public void onNewSecret(Runnable action) {
    listeners.add(action);
  }

  /** Blocks, and throws if the token has been revoked or the store can't say. */
  public Caller holderOf(long token) throws IOException {
    try {
      return token == Credential.NO_TOKEN
          ? Caller.ADMINISTRATOR
          : readWithin(TOKENS_CACHED).join().token(token).holder();
    } catch (CompletionException e) {
      throw unwrapped(e);
    }
  }

  /** The bearer token that shows every pipeline's metrics. It changes with the secret. */
  public String metricsToken() {
    return own().secret().token("metrics");
  }

  /**
   * Whose bearer token this is. Metrics are needed most when the store is away, so then the last
   * read will do.
   */
  public CompletableFuture<Optional<Caller>> scraper(String bearer) {
    if (same(metricsToken(), bearer)) {
      return CompletableFuture.completedFuture(Optional.of(Caller.ADMINISTRATOR));
    }
    return readWithin(TOKENS_CACHED)
        .orTimeout(1, TimeUnit.SECONDS)
        .exceptionally(_ -> last.keys)
        .thenApply(keys ->
            keys.tokens.stream()
                .filter(it -> same(it.text(), bearer))
                .findAny()
                .map(AccessToken::holder));
  }

  public List<AccessToken> tokens() {
    return last.keys.tokens;
  }

  /** Every node takes the token once this has returned. */
  public AccessToken create(String name, List<RoleGrant> grants)
      throws IOException, InterruptedException {
    if (!name.matches("[\\w.@+-]{1,100}")) {
      throw new IllegalArgumentException(
          "a token's name has up to 100 letters, digits and the signs ._@+-");
    }
    var token = AccessToken.draw(name, grants);
    lookForRestores();
    change(keys -> {
      if (keys.has(name)) {
        throw new IllegalArgumentException(name + " has a token already; revoke it first");
      }
      return keys.with(
          Stream.concat(keys.tokens.stream(), Stream.of(token)),
          keys.restores().without(it -> it.name().equals(name)));
    });
    Thread.sleep(TOKENS_CACHED);
    return token;
  }

  /** No node begins a request for the token once this has returned. */
  public void revoke(String name) throws IOException, InterruptedException {
    change(keys -> {
      if (!keys.has(name)
          && keys.restores().suspended.stream().noneMatch(it -> it.name().equals(name))) {
        throw new IllegalArgumentException(
            "no token is called '" + name + "'; `reprise token list` names them");
      }
      return keys.with(
          keys.tokens.stream().filter(it -> !it.name().equals(name)),
          keys.restores().without(it -> it.name().equals(name)));
    });
    Thread.sleep(TOKENS_CACHED);
  }

  /** The tokens that no node takes until they are {@linkplain #reinstate reinstated}. */
  public List<AccessToken> suspended() {
    return last.keys.restores().suspended;
  }

  /**
   * Suspends every token, and notes that a new secret is due, if the store has gone back since they
   * were known to be valid.
   *
   * @param shown whether a pipeline shows that it has, though it may be at its home
   */
  public void suspendIfRestored(boolean shown) throws IOException {
    Stored keys = read(store).keys;
    String home = StoreHome.of(store);
    if (shown
        || (!keys.restores().homes.contains(home)
            && (keys.number > 0
                || StoreHome.isAbandoned(home)
                || StoreCopy.level(store).isPresent()))) {
      lookForRestores();
      last = read(store);
    }
  }

  /** Whether it has looked for a restore since the store came to where it is. */
  public boolean knowsItsHome() throws IOException {
    return last.keys.restores().homes.contains(StoreHome.of(store));
  }

  private void lookForRestores() throws IOException {
    String home = StoreHome.of(store);
    List<String> homes = read(store).keys.restores().homes;
    boolean hadOtherHome =
        homes.isEmpty() ? StoreCopy.level(store).isPresent() : !homes.contains(home);
    Set<String> signs = RestoreSigns.of(store, home, hadOtherHome);
    try {
      change(keys -> {
        Restores was = keys.restores();
        boolean isNews =
            !signs.isEmpty()
                && Collections.disjoint(signs, was.signs)
                && Collections.disjoint(signs, was.homes);
        var now =
            new Restores(
                union(was.homes, List.of(home)),
                union(was.signs, signs),
                isNews ? union(was.suspended, keys.tokens) : was.suspended,
                isNews || was.secretDue);
        return now.equals(was)
            ? keys
            : keys.with(isNews ? Stream.empty() : keys.tokens.stream(), now);
      });
    } catch (StoreFull e) {
      if (!signs.isEmpty()) { // Otherwise the note would only have spared the next look.
        throw e;
      }
    }
  }

  private static <T> List<T> union(List<T> some, Collection<T> more) {
    return Stream.concat(some.stream(), more.stream()).distinct().toList();
  }

  /** Every node takes these suspended tokens again once this has returned. */
  public void reinstate(List<String> names) throws IOException, InterruptedException {
    Predicate<AccessToken> chosen = it -> names.contains(it.name());
    change(keys -> {
      Restores restores = keys.restores();
      Stored next =
          keys.with(
              Stream.concat(keys.tokens.stream(), restores.suspended.stream().filter(chosen)),
              restores.without(chosen));
      for (String name : names) {
        if (!next.has(name)) {
          throw new IllegalArgumentException(
              "no token is called '" + name + "'; `reprise token list` names them");
        }
      }
      return next;
    });
    Thread.sleep(TOKENS_CACHED);
  }

  /** A node learns of the new secret from the first process that shows it. */
  public void changeSecret() throws IOException {
    change(keys -> keys.withNewSecret(1));
  }

  /** Whether a restore had brought the secret back, when the store was last read. */
  public boolean isSecretDue() {
    return last.keys.restores().secretDue;
  }

  /**
   * Replaces a secret that a restore has brought back, unless another process has. It must wait
   * until the store has a controller of its own, since a copy's node needs the old secret to
   * recognise its original's.
   */
  public void changeSecretIfDue() throws IOException {
    // A process that has a lost history's secret reads the store only if it meets another
    // generation.
    int leap = ThreadLocalRandom.current().nextInt(1_000, 100_000);
    change(keys -> keys.restores().secretDue ? keys.withNewSecret(leap) : keys);
    try {
      readWithin(Duration.ZERO).join();
    } catch (CompletionException e) {
      throw unwrapped(e);
    }
  }

  private static IOException unwrapped(CompletionException e) {
    return e.getCause() instanceof IOException cause ? cause : new IOException(e);
  }

  private void change(UnaryOperator<Stored> edit) throws IOException {
    Stored next;
    do {
      Stored keys = read(store).keys;
      next = edit.apply(keys);
      if (next.equals(keys)) {
        return;
      }
    } while (!store.create(FOLDER + Layout.number(next.number), VersionedJson.seal(next)));
  }

  private CompletableFuture<Stored> readWithin(Duration age) {
    long earliest = System.nanoTime() - age.toNanos();
    return CompletableFuture.supplyAsync(
        () -> last.begunNanos - earliest >= 0 ? last.keys : refresh(), reader);
  }

  private Stored refresh() {
    int generation = last.keys.generation;
    try {
      last = read(store);
    } catch (IOException e) {
      throw new CompletionException(e);
    }
    if (generation != last.keys.generation) {
      listeners.forEach(Runnable::run);
    }
    return last.keys;
  }

  private static Reading read(Store store) throws IOException {
    long begun = System.nanoTime();
    List<Store.Listed> all = store.list(FOLDER, "");
    if (all.isEmpty()) {
      return new Reading(Stored.FIRST, begun);
    }
    String name = all.getLast().name();
    return new Reading(VersionedJson.open(name, store.read(name), Stored.class), begun);
  }

  private static boolean same(String known, String given) {
    return MessageDigest.isEqual(known.getBytes(UTF_8), given.getBytes(UTF_8));
  }
}
