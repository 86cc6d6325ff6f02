package dev.reprise.connect.source;

import dev.reprise.store.Outages;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.Unavailable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** A read-only view of an input bucket, whose reads can wait out throttling and outages. */
final class PatientBucket implements Store {
  private final Store bucket;

  /** Why each call that waits does so. */
  private final Map<Object, String> waiting = new ConcurrentHashMap<>();

  private volatile boolean patient;

  PatientBucket(Store bucket) {
    this.bucket = bucket;
  }

  /** Only tasks wait. A command that plans the input reports a failure at once. */
  void bePatient() {
    patient = true;
  }

  Optional<String> holdUp() {
    return waiting.values().stream().findAny().map("waiting for the input's server: "::concat);
  }

  private <T> T patiently(Outages.Call<T> call) throws IOException {
    try {
      return Outages.waitOut(
          call,
          failure -> {
            waiting.put(call, String.valueOf(failure.getMessage()));
            return patient && failure instanceof Unavailable;
          });
    } finally {
      waiting.remove(call);
    }
  }

  @Override
  public String url() {
    return bucket.url();
  }

  @Override
  public byte[] read(String name) throws IOException {
    return patiently(() -> bucket.read(name));
  }

  @Override
  public int read(String name, long offset, ByteBuffer into) throws IOException {
    int start = into.position();
    return patiently(() -> bucket.read(name, offset, into.position(start)));
  }

  @Override
  public List<Listed> list(String prefix, String startAfter) throws IOException {
    return patiently(() -> bucket.list(prefix, startAfter));
  }

  @Override
  public List<Versioned> listVersions() throws IOException {
    return patiently(bucket::listVersions);
  }

  @Override
  public String version(String name) throws IOException {
    return patiently(() -> bucket.version(name));
  }

  @Override
  public long modifiedMillis(String name) throws IOException {
    return patiently(() -> bucket.modifiedMillis(name));
  }

  @Override
  public List<String> folders(String folder) throws IOException {
    return patiently(() -> bucket.folders(folder));
  }

  @Override
  public void put(String name, ByteBuffer... content) {
    throw readOnly();
  }

  @Override
  public boolean create(String name, byte[] content) {
    throw readOnly();
  }

  @Override
  public void delete(String name) {
    throw readOnly();
  }

  @Override
  public void copy(Store source, StoredObject original, String name) {
    throw readOnly();
  }

  private UnsupportedOperationException readOnly() {
    return new UnsupportedOperationException(url() + " is an input, and is only read");
  }

  @Override
  public void close() {
    patient = false;
    bucket.close();
  }
}
