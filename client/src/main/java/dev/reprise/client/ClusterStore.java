package dev.reprise.client;

import static java.util.Objects.requireNonNullElse;

import dev.reprise.client.StoreCall.Method;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.access.AccessToken;
import dev.reprise.protocol.net.Credential;
import dev.reprise.store.Checked;
import dev.reprise.store.Json;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.Stores;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's store, reached through its nodes with a token: {@code
 * reprise://HOST:PORT[,HOST:PORT...]}. So every command works for a token's holder, as far as its
 * roles allow, with no access to the store itself.
 */
public final class ClusterStore implements Store {
  public static final String TOKEN_VARIABLE = "REPRISE_TOKEN";

  private static final int CALLED_AT_ONCE = 8;
  private static final String SCHEME = "reprise";
  private static final Pattern ADDRESS = Pattern.compile("([^/@?]+):([1-9]\\d{0,4})/?");

  /** Takes the token from the environment. */
  public static final class Provider implements Stores.Provider {
    @Override
    public String scheme() {
      return SCHEME;
    }

    @Override
    public Store open(String url) {
      return new ClusterStore(url, requireNonNullElse(System.getenv(TOKEN_VARIABLE), ""));
    }
  }

  private final String url;
  private final List<InetSocketAddress> addresses = new ArrayList<>();
  private final Credential token;
  private final NodeCalls calls;
  private volatile @Nullable Member chosen;

  public ClusterStore(String url, String token) {
    this.url = url;
    for (String address : url.substring((SCHEME + "://").length()).split(",", -1)) {
      Matcher parts = ADDRESS.matcher(address);
      if (!parts.matches()) {
        throw new IllegalArgumentException(
            "give a cluster's nodes as reprise://HOST:PORT,HOST:PORT");
      }
      addresses.add(
          InetSocketAddress.createUnresolved(parts.group(1), Integer.parseInt(parts.group(2))));
    }
    this.token =
        AccessToken.parse(token)
            .orElseThrow(() ->
                new IllegalArgumentException(
                    "%s needs a token in $%s, as `reprise token create` prints it"
                        .formatted(url, TOKEN_VARIABLE)));
    calls = new NodeCalls(this.token);
  }

  Credential token() {
    return token;
  }

  @Override
  public String url() {
    return url;
  }

  @Override
  public void put(String name, ByteBuffer... content) throws IOException {
    call(new StoreCall(Method.PUT, name), content);
  }

  @Override
  public boolean create(String name, byte[] content) throws IOException {
    return Json.parse(
        call(new StoreCall(Method.CREATE, name), ByteBuffer.wrap(content)), Boolean.class);
  }

  @Override
  public byte[] read(String name) throws IOException {
    return call(new StoreCall(Method.READ, name));
  }

  @Override
  public int read(String name, long offset, ByteBuffer into) throws IOException {
    byte[] bytes = call(new StoreCall(Method.READ_RANGE, name, "", offset, into.remaining(), null));
    into.put(bytes);
    return bytes.length;
  }

  @Override
  public List<Store.Listed> list(String prefix, String startAfter) throws IOException {
    return List.of(
        Json.parse(
            call(new StoreCall(Method.LIST, prefix, startAfter, 0, 0, null)),
            Store.Listed[].class));
  }

  @Override
  public List<String> folders(String folder) throws IOException {
    return List.of(Json.parse(call(new StoreCall(Method.FOLDERS, folder)), String[].class));
  }

  @Override
  public String birth(String name) throws IOException {
    return Json.parse(call(new StoreCall(Method.BIRTH, name)), String.class);
  }

  @Override
  public boolean keepsVersions() throws IOException {
    return Json.parse(call(new StoreCall(Method.KEEPS_VERSIONS, "")), Boolean.class);
  }

  @Override
  public void delete(String name) throws IOException {
    call(new StoreCall(Method.DELETE, name));
  }

  @Override
  public void copy(Store source, StoredObject original, String name) throws IOException {
    if (equals(source)) {
      call(new StoreCall(Method.COPY, name, "", 0, 0, original));
    } else {
      put(name, ByteBuffer.wrap(Checked.read(source, original)));
    }
  }

  @Override
  public void close() {
    calls.close();
  }

  /** Any call may be repeated, so if its node is lost, another is asked. */
  private byte[] call(StoreCall call, ByteBuffer... content) throws IOException {
    byte[] query = call.query(content);
    Member known = chosen;
    try {
      if (known != null) {
        return ask(known, call, query);
      }
    } catch (FileSystemException | InterruptedIOException e) {
      throw e;
    } catch (IOException _) {
      chosen = null;
    }
    Member next = firstToAnswer();
    chosen = next;
    return ask(next, call, query);
  }

  private byte[] ask(Member node, StoreCall call, byte[] query) throws IOException {
    try (InputStream reply = calls.query(node, query)) {
      if (reply.read() != StoreCall.FOUND) {
        throw new NoSuchFileException(call.name());
      }
      return reply.readAllBytes();
    }
  }

  /** Calls several nodes at once, so that one which is paused or cut off costs no time. */
  private Member firstToAnswer() throws IOException {
    var probe = new StoreCall(Method.LIST, "cluster/terms/");
    List<String> failures = new ArrayList<>();
    List<Callable<Member>> tries =
        nodes(failures).stream()
            .limit(CALLED_AT_ONCE)
            .<Callable<Member>>map(node ->
                () -> {
                  ask(node, probe, probe.query());
                  return node;
                })
            .toList();
    if (tries.isEmpty()) {
      throw new IOException(String.join("; ", failures));
    }
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      return threads.invokeAny(tries);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while calling the nodes");
    }
  }

  /** A name may stand for many nodes, and for others from one moment to the next. */
  private List<Member> nodes(List<String> failures) {
    List<Member> nodes = new ArrayList<>();
    for (InetSocketAddress address : addresses) {
      try {
        for (InetAddress each : InetAddress.getAllByName(address.getHostString())) {
          String host = each.getHostAddress();
          nodes.add(new Member(host + ":" + address.getPort(), host, address.getPort(), 0));
        }
      } catch (UnknownHostException _) {
        failures.add("the host " + address.getHostString() + " is unknown");
      }
    }
    Collections.shuffle(nodes);
    return nodes;
  }
}
