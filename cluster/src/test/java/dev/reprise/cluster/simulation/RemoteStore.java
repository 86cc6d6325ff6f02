package dev.reprise.cluster.simulation;

import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;

/** One process's way to a {@link Bucket}. Each call takes time, in which anything may happen. */
class RemoteStore implements Store {
  interface Effect<T> {
    T apply() throws IOException;
  }

  final Host host;
  final Bucket bucket;
  boolean cutOff;

  RemoteStore(Host host, Bucket bucket) {
    this.host = host;
    this.bucket = bucket;
  }

  @Override
  public String url() {
    return bucket.url;
  }

  @Override
  public void put(String name, ByteBuffer... content) throws IOException {
    byte[] bytes = new byte[(int) Checked.length(content)];
    var all = ByteBuffer.wrap(bytes);
    Arrays.stream(content).forEach(part -> all.put(part.duplicate()));
    write(name, bytes);
  }

  @Override
  public boolean create(String name, byte[] content) throws IOException {
    return call(
        name,
        () -> {
          checkWritable();
          Bucket here = reached();
          if (!here.has(name)) {
            here.put(name, content);
          }
          return Arrays.equals(here.get(name), content);
        });
  }

  @Override
  public byte[] read(String name) throws IOException {
    return call(
        name,
        () -> {
          if (!reached().has(name)) {
            throw new NoSuchFileException(name);
          }
          return reached().get(name);
        });
  }

  @Override
  public String version(String name) throws IOException {
    return Arrays.toString(read(name));
  }

  @Override
  public int read(String name, long offset, ByteBuffer into) throws IOException {
    byte[] bytes = read(name);
    int count = (int) Math.min(into.remaining(), bytes.length - offset);
    into.put(bytes, (int) offset, count);
    return count;
  }

  @Override
  public List<Listed> list(String prefix, String startAfter) throws IOException {
    return call(prefix, () -> reached().list(prefix, startAfter));
  }

  @Override
  public List<String> folders(String folder) throws IOException {
    return list(folder, "").stream()
        .map(object ->
            object.name().substring(folder.length(), object.name().indexOf('/', folder.length())))
        .distinct()
        .toList();
  }

  @Override
  public void delete(String name) throws IOException {
    call(
        name,
        () -> {
          reached().delete(name);
          return true;
        });
  }

  @Override
  public void copy(Store source, StoredObject original, String name) throws IOException {
    write(name, Checked.read(source, original));
  }

  @Override
  public void close() {}

  /** Where its URL leads at this moment. */
  Bucket reached() throws IOException {
    return bucket;
  }

  private void write(String name, byte[] bytes) throws IOException {
    call(
        name,
        () -> {
          checkWritable();
          reached().put(name, bytes);
          return true;
        });
  }

  private void checkWritable() throws IOException {
    if (host instanceof SimulatedNode node && node.illness == Illness.CANNOT_WRITE) {
      throw new IOException("the connection was reset");
    }
  }

  <T> T call(String name, Effect<T> effect) throws IOException {
    Timeline time = host.time;
    host.world.calling(host, bucket, name);
    travel();
    long stall = bucket.stallMillis.applyAsLong(host, name);
    if (stall > 0) {
      Fiber.suspend(resume -> host.after(stall, resume));
    }
    while (bucket.hangs) {
      Fiber.suspend(resume -> host.after(1_000, resume));
    }
    if (bucket.refuses(time) || host.store.cutOff) {
      throw new IOException("the store can't be reached");
    }
    boolean flaky = bucket.flakiness > 0 && time.chance(bucket.flakiness);
    int mishap = flaky ? time.random.nextInt(3) : -1;
    if (mishap == 0) {
      throw new IOException("409: the call conflicted with another, and did nothing");
    } else if (mishap == 1) {
      int restores = host.world.restores;
      time.after(
          time.between(0, time.chance(0.7) ? 100 : 30_000),
          () -> {
            if (restores == host.world.restores) {
              landLate(effect);
            }
          });
      throw new IOException("the call timed out");
    }
    T result = effect.apply();
    boolean lost = bucket.losesReply.test(name);
    travel();
    if (mishap == 2 || lost) {
      throw new IOException("the reply was lost");
    }
    return result;
  }

  private void landLate(Effect<?> effect) {
    try {
      effect.apply();
    } catch (IOException e) {
      host.time.note("a late call failed:", e);
    }
  }

  private void travel() {
    Timeline time = host.time;
    boolean stalls = bucket.flakiness > 0 && time.chance(bucket.flakiness / 10);
    long millis = time.between(0, stalls ? 8_000 : 6);
    Fiber.suspend(resume -> host.after(millis, resume));
  }
}
