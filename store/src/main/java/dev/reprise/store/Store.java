package dev.reprise.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Named objects that appear whole or not at all, and are durable once a write returns.
 *
 * <p>Names are paths divided by {@code /}. Calls block and are thread-safe. A write that throws may
 * have landed, or may land later. Writes leave their buffers' positions alone.
 */
public interface Store extends AutoCloseable {
  /** The folder for secrets. A directory store lets only their owner read them. */
  String PRIVATE = "private/";

  /** The folder of all pipelines. A directory store lets only their owner and group read them. */
  String PIPELINES = "pipelines/";

  record Listed(String name, long length) {}

  /** Where the store is, without credentials. */
  String url();

  /** Writes the object, replacing any other of that name. */
  void put(String name, ByteBuffer... content) throws IOException;

  /** As above, sparing the store a pass over content whose checksum the caller knows. */
  default void put(StoredObject object, ByteBuffer... content) throws IOException {
    put(object.name(), content);
  }

  /**
   * Writes the object unless the name is taken.
   *
   * @return whether the name now holds this content, so that a retry which meets its own first try
   *     is true; rivals must therefore write different content
   */
  boolean create(String name, byte[] content) throws IOException;

  /** Reads a whole object, or throws {@link NoSuchFileException}. */
  byte[] read(String name) throws IOException;

  /**
   * Fills {@code into} from {@code offset} on, or throws {@link NoSuchFileException}.
   *
   * @return the bytes read, which are fewer than asked for only at the object's end
   */
  int read(String name, long offset, ByteBuffer into) throws IOException;

  /** The same within a piece, or within a whole object. It checks nothing. */
  default int read(StoredObject object, long offset, ByteBuffer into) throws IOException {
    if (!object.isPiece()) {
      return read(object.name(), offset, into);
    }
    int wanted = offset < 0 ? 0 : Math.clamp(object.length() - offset, 0, into.remaining());
    int count = read(object.name(), object.start() + offset, into.slice(into.position(), wanted));
    into.position(into.position() + count);
    return count;
  }

  /**
   * The objects whose names start with {@code prefix} and sort after {@code startAfter}, in order.
   * One that is created or deleted during the call may be left out.
   */
  List<Listed> list(String prefix, String startAfter) throws IOException;

  /** As {@link #version} and {@link #modifiedMillis} say, or null and 0 if a listing does not. */
  record Versioned(String name, long length, @Nullable String version, long modifiedMillis) {}

  /** All the objects, as {@link #list} gives them. */
  default List<Versioned> listVersions() throws IOException {
    return list("", "").stream().map(it -> new Versioned(it.name(), it.length(), null, 0)).toList();
  }

  /** Whether the object exists. */
  default boolean has(String name) throws IOException {
    return list(name, "").stream().anyMatch(object -> object.name().equals(name));
  }

  /**
   * Text that differs once the object has been written to. A store that can't tell never repeats.
   */
  default String version(String name) throws IOException {
    return UUID.randomUUID().toString();
  }

  /** When the object's content was last written, by the store's clock; 0 if it can't tell. */
  default long modifiedMillis(String name) throws IOException {
    return 0;
  }

  /**
   * For an object that is written once and is alone in its folder: text that stays the same for as
   * long as it is there, and that a copy of it does not have.
   */
  default String birth(String name) throws IOException {
    return Long.toString(modifiedMillis(name));
  }

  /**
   * Deletes what writers of a pipeline's data have begun, where no listing shows it. One that still
   * lives fails, and must try again.
   */
  default void dropDrafts(String pipeline) throws IOException {}

  /**
   * Throws unless the store answers. It may read {@code name}, but a store on several servers may
   * ask any of them, so that callers don't all wait on one.
   */
  default void ping(String name) throws IOException {
    read(name);
  }

  /** The names, without the slash, of the folders directly under {@code folder}, in order. */
  List<String> folders(String folder) throws IOException;

  /** Removes the object if it exists. A power cut may bring it back. */
  void delete(String name) throws IOException;

  /** Whether content may outlive {@link #delete} as an old version. Finding out may write. */
  default boolean keepsVersions() throws IOException {
    return false;
  }

  /** Of a store on several servers, the one that has that name or would; otherwise itself. */
  default Store holder(String name) {
    return this;
  }

  /**
   * Names the server, if it has one. Between two stores on the same, {@link #copy} passes no bytes
   * through this process.
   */
  default @Nullable String server() {
    return null;
  }

  default boolean sharesServerWith(Store other) {
    String server = server();
    return server != null && server.equals(other.server());
  }

  /**
   * Makes {@code name} a copy of an immutable object of {@code source}, or of a piece. It may be
   * repeated.
   */
  void copy(Store source, StoredObject original, String name) throws IOException;

  @Override
  void close();
}
