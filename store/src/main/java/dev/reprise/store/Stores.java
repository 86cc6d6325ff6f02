package dev.reprise.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Opens stores by URL. */
public final class Stores {
  /** A kind of store in another module, found by {@link ServiceLoader}. */
  public interface Provider {
    String scheme();

    Store open(String url);
  }

  /** A range of numbers among a URL's options, which stands for a server each. */
  private static final Pattern SERVERS =
      Pattern.compile("([^?]*\\?.*?)\\{(\\d{1,5})\\.\\.\\.(\\d{1,5})}(.*)");

  private static final int MOST_SERVERS = 1024;

  private Stores() {}

  /**
   * Opens a path, a {@code file:} URL or a provider's URL. This reads and writes nothing.
   *
   * @throws IllegalArgumentException if the URL is malformed or of an unknown kind
   */
  public static Store open(String url) {
    if (url.isBlank()) {
      throw new IllegalArgumentException("the URL is empty; give a path or s3://BUCKET/PREFIX");
    }
    if (url.startsWith("file:")) {
      return new DirectoryStore(fileUrl(url));
    }
    if (Url.isPath(url, "the store")) {
      return new DirectoryStore(Path.of(url));
    }
    Matcher servers = SERVERS.matcher(url);
    if (servers.matches()) {
      return sharded(url, servers);
    }
    String scheme = Objects.requireNonNull(Url.parse(url)).scheme();
    for (Provider provider : ServiceLoader.load(Provider.class, Stores.class.getClassLoader())) {
      if (provider.scheme().equals(scheme)) {
        return provider.open(url);
      }
    }
    throw new IllegalArgumentException(
        "can't open %s:// URLs; give a path or s3://BUCKET/PREFIX".formatted(scheme));
  }

  /** Checks that the store takes writes and honours create-if-absent, which fencing rests on. */
  public static void probe(Store store) throws IOException {
    probeCreate(store, "probes/" + UUID.randomUUID(), "commit an epoch");
    if (!(store instanceof ShardedStore)) {
      checkServers(store);
    }
  }

  /**
   * Throws unless a store's URL names all of its servers, in their order. Otherwise only a write
   * would notice.
   */
  public static void checkServers(Store store) throws IOException {
    if (store instanceof ShardedStore sharded) {
      sharded.checkAllLabels();
    } else if (ShardedStore.isLabelled(store)) {
      throw new IOException(
          store.url() + " is one of several servers of a store; give the URL that names them all");
    }
  }

  /**
   * Checks that a store honours create-if-absent.
   *
   * @param name of no other object
   * @param harm what two leaders could otherwise both do
   */
  public static void probeCreate(Store store, String name, String harm) throws IOException {
    boolean honoured =
        store.create(name, "first".getBytes(UTF_8))
            && !store.create(name, "second".getBytes(UTF_8))
            && new String(store.read(name), UTF_8).equals("first");
    store.delete(name);
    if (!honoured) {
      throw new IOException(
          "%s ignores create-if-absent, so two leaders could both %s; use a store that honours If-None-Match, or a directory"
              .formatted(store.url(), harm));
    }
  }

  private static Store sharded(String url, Matcher servers) {
    int first = Integer.parseInt(servers.group(2));
    int count = Integer.parseInt(servers.group(3)) - first + 1;
    if (count < 2 || count > MOST_SERVERS) {
      throw new IllegalArgumentException(
          "a range such as {1...8} must name from 2 to " + MOST_SERVERS + " servers");
    }
    String before = servers.group(1);
    String after = servers.group(4);
    String number = "%0" + servers.group(2).length() + "d";
    return new ShardedStore(
        url, count, i -> open(before + String.format(Locale.ROOT, number, first + i) + after));
  }

  static Path fileUrl(String url) {
    try {
      return Path.of(URI.create(url));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "'%s' is not a file URL (%s); give a plain path".formatted(url, e.getMessage()), e);
    }
  }
}
