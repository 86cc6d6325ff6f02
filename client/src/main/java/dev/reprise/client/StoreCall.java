package dev.reprise.client;

import static java.util.Objects.requireNonNull;

import dev.reprise.protocol.access.Caller;
import dev.reprise.protocol.access.Need;
import dev.reprise.protocol.access.Right;
import dev.reprise.store.Json;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.ObjectNames;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.ScreenedManifest;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A call of the store that a node makes for a {@link ClusterStore}. The query is a mark, a line of
 * JSON and any content. The reply is a byte that says whether the object exists, and the result.
 *
 * @param name of an object, or the prefix or folder to list
 * @param original what to copy
 */
public record StoreCall(
    Method method,
    String name,
    String startAfter,
    long offset,
    int length,
    @Nullable StoredObject original) {
  /** No other kind of query starts with it. */
  private static final byte MARK = '$';

  static final int FOUND = 1;
  static final int ABSENT = 0;

  /** A node holds this much of an object at a time. */
  private static final int PIECE_BYTES = 4 << 20;

  /** Most objects that are read whole fit in this, as do all that are ever rewritten. */
  private static final int FIRST_PIECE_BYTES = 256 << 10;

  private static final Pattern OF_A_PIPELINE =
      Pattern.compile("pipelines/([^/]+)/(.*)", Pattern.DOTALL);
  private static final Pattern NOTES = Pattern.compile("(manifest|folders|footprints)/");
  private static final Pattern SEALED = Pattern.compile("manifest/(changes/|marks/summary-)");
  private static final Pattern WRITTEN_BY_COMMANDS =
      Pattern.compile("(code|forks|footprints|repairs|tables|left|data/0{10})/");

  /** Each is the {@link Store}'s method of that name. */
  public enum Method {
    READ,
    READ_RANGE,
    LIST,
    FOLDERS,
    BIRTH,
    KEEPS_VERSIONS,
    PUT,
    CREATE,
    DELETE,
    COPY;

    boolean writes() {
      return compareTo(PUT) >= 0;
    }
  }

  StoreCall(Method method, String name) {
    this(method, name, "", 0, 0, null);
  }

  /** The call that a query is, or null. */
  public static @Nullable StoreCall in(byte[] query) throws IOException {
    return query.length > 0 && query[0] == MARK
        ? Json.parse(Arrays.copyOfRange(query, 1, contentStart(query)), StoreCall.class)
        : null;
  }

  byte[] query(ByteBuffer... content) {
    byte[] json = Json.bytes(this);
    var query =
        ByteBuffer.allocate(
            json.length + 2 + Stream.of(content).mapToInt(ByteBuffer::remaining).sum());
    query.put(MARK).put(json).put((byte) '\n');
    Stream.of(content).forEach(piece -> query.put(piece.duplicate()));
    return query.array();
  }

  private static int contentStart(byte[] query) throws IOException {
    return 1
        + IntStream.range(0, query.length)
            .filter(at -> query[at] == '\n')
            .findFirst()
            .orElseThrow(() -> new IOException("a call of the store has no end"));
  }

  /** All that the caller must be allowed. */
  public List<Need> needs() {
    if (method == Method.KEEPS_VERSIONS) {
      return List.of(new Need(Right.DEPLOY, null, "purge"));
    } else if (listsPipelines()) {
      return List.of(new Need(Right.READ_MANIFEST, null, "list manifests"));
    }
    Need own = need(name, method.writes());
    return original == null ? List.of(own) : List.of(own, need(original.name(), false));
  }

  private boolean listsPipelines() {
    return method == Method.FOLDERS && name.equals("pipelines/");
  }

  private static Need need(String name, boolean writes) {
    if (!name.isEmpty() && !name.endsWith("/")) {
      ObjectNames.check(name);
    }
    ObjectNames.folderOf(name);
    Matcher parts = OF_A_PIPELINE.matcher(name);
    if (parts.matches() && !writes) {
      return NOTES.matcher(parts.group(2)).lookingAt()
          ? Need.over(parts.group(1), Right.READ_MANIFEST, "read the manifest")
          : Need.over(parts.group(1), Right.READ_CAPTURES, "read captures, state or code");
    } else if (parts.matches() && WRITTEN_BY_COMMANDS.matcher(parts.group(2)).lookingAt()) {
      return Need.over(parts.group(1), Right.DEPLOY, "store code or state");
    } else if (name.startsWith("cluster/forks/") || (writes && name.equals("cluster/identity"))) {
      return new Need(Right.DEPLOY, null, "submit or fork");
    } else if (!writes && (name.startsWith("cluster/") || name.startsWith("copy/"))) {
      return new Need(Right.SEE_STATUS, null, "see the cluster");
    }
    return Need.ofAdministrator((writes ? "write '" : "read '") + name + "' in the store");
  }

  /** Makes the call, whose {@link #needs} the caller has been found to meet. */
  public void answer(Store store, Caller caller, byte[] query, OutputStream reply)
      throws IOException {
    if (method == Method.READ || method == Method.READ_RANGE) {
      read(asSeenBy(caller, store), reply);
      return;
    }
    Object result;
    try {
      result = call(store, caller, Arrays.copyOfRange(query, contentStart(query), query.length));
    } catch (NoSuchFileException _) {
      reply.write(ABSENT);
      return;
    }
    reply.write(FOUND);
    reply.write(Json.bytes(result));
  }

  /** The store, or one with only a screened copy of the object, if that is of a manifest. */
  private Store asSeenBy(Caller caller, Store store) throws IOException {
    Matcher parts = OF_A_PIPELINE.matcher(name);
    if (!parts.matches()
        || !SEALED.matcher(parts.group(2)).lookingAt()
        || caller.seesRecordsOf(parts.group(1))) {
      return store;
    }
    var screened = new MemoryStore();
    try {
      screened.create(name, ScreenedManifest.read(store, name));
    } catch (NoSuchFileException _) {
      // It is absent there too.
    }
    return screened;
  }

  private Object call(Store store, Caller caller, byte[] content) throws IOException {
    return switch (method) {
      case LIST -> store.list(name, startAfter);
      case FOLDERS ->
          store.folders(name).stream()
              .filter(it -> !listsPipelines() || caller.may(Need.over(it, Right.READ_MANIFEST, "")))
              .toList();
      case BIRTH -> store.birth(name);
      case KEEPS_VERSIONS -> store.keepsVersions();
      case CREATE -> store.create(name, content);
      case PUT -> {
        store.put(name, ByteBuffer.wrap(content));
        yield true;
      }
      case DELETE -> {
        store.delete(name);
        yield true;
      }
      case COPY -> {
        store.copy(store, requireNonNull(original), name);
        yield true;
      }
      case READ, READ_RANGE -> throw new IllegalStateException("a read is streamed");
    };
  }

  private void read(Store store, OutputStream reply) throws IOException {
    long wanted = method == Method.READ ? Long.MAX_VALUE : length;
    var piece =
        ByteBuffer.allocate(
            method == Method.READ ? FIRST_PIECE_BYTES : Math.min(length, PIECE_BYTES));
    for (long done = 0; ; ) {
      int count;
      try {
        count = store.read(name, offset + done, piece);
      } catch (NoSuchFileException e) {
        if (done > 0) {
          throw e;
        }
        reply.write(ABSENT);
        return;
      }
      if (done == 0) {
        reply.write(FOUND);
      }
      reply.write(piece.array(), 0, count);
      done += count;
      if (count < piece.capacity() || done == wanted) {
        return;
      }
      piece = ByteBuffer.allocate((int) Math.min(wanted - done, PIECE_BYTES));
    }
  }
}
