package dev.reprise.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;

/** A store on the heap. */
public final class MemoryStore implements Store {
  private final ConcurrentSkipListMap<String, byte[]> objects = new ConcurrentSkipListMap<>();

  @Override
  public String url() {
    return "memory:";
  }

  @Override
  public void put(String name, ByteBuffer... content) {
    var all = ByteBuffer.allocate(Math.toIntExact(Checked.length(content)));
    for (ByteBuffer buffer : content) {
      all.put(buffer.duplicate());
    }
    @SuppressWarnings("ByteBufferBackingArray") // Allocated above.
    byte[] bytes = all.array();
    objects.put(ObjectNames.check(name), bytes);
  }

  /** Refuses a wrong checksum, as an S3 server does. */
  @Override
  public void put(StoredObject object, ByteBuffer... content) {
    if (!object.equals(Checked.describe(object.name(), content))) {
      throw new IllegalArgumentException(object + " does not describe its content");
    }
    put(object.name(), content);
  }

  @Override
  public boolean create(String name, byte[] content) {
    return Arrays.equals(
        objects.computeIfAbsent(ObjectNames.check(name), _ -> content.clone()), content);
  }

  @Override
  public byte[] read(String name) throws NoSuchFileException {
    return get(name).clone();
  }

  @Override
  public int read(String name, long offset, ByteBuffer into) throws NoSuchFileException {
    byte[] bytes = get(name);
    int from = (int) Math.min(offset, bytes.length);
    int length = Math.min(into.remaining(), bytes.length - from);
    into.put(bytes, from, length);
    return length;
  }

  @Override
  public List<Listed> list(String prefix, String startAfter) {
    var tail =
        startAfter.compareTo(prefix) < 0
            ? objects.tailMap(prefix, true)
            : objects.tailMap(startAfter, false);
    return tail.entrySet().stream()
        .takeWhile(object -> object.getKey().startsWith(prefix))
        .map(object -> new Listed(object.getKey(), object.getValue().length))
        .toList();
  }

  @Override
  public List<String> folders(String folder) {
    String prefix = ObjectNames.inside(folder);
    return list(prefix, "").stream()
        .map(object -> object.name().substring(prefix.length()))
        .filter(rest -> rest.contains("/"))
        .map(rest -> rest.substring(0, rest.indexOf('/')))
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public void delete(String name) {
    objects.remove(ObjectNames.check(name));
  }

  @Override
  public void copy(Store source, StoredObject original, String name) throws IOException {
    Checked.copy(source, original, this, name);
  }

  @Override
  public void close() {}

  private byte[] get(String name) throws NoSuchFileException {
    byte[] bytes = objects.get(ObjectNames.check(name));
    if (bytes == null) {
      throw new NoSuchFileException(name);
    }
    return bytes;
  }
}
