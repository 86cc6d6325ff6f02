package dev.reprise.bench.stores;

import static dev.reprise.bench.stores.Traffic.BATCH;
import static dev.reprise.bench.stores.Traffic.KEY_BYTES;
import static dev.reprise.bench.stores.Traffic.VALUE_BYTES;
import static java.util.stream.Collectors.toMap;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.record.Keys;
import dev.reprise.state.KeyedState;
import dev.reprise.state.StateEngine;
import dev.reprise.state.StateSpec;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.upload.UploadQueue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** One task's state, with a disk cache, uploading to a directory store. */
final class RepriseBackend implements Backend {
  private final StateEngine engine;
  private final UploadQueue uploads;
  private final KeyedState state;
  private final List<CompletableFuture<List<Run>>> snapshots = new ArrayList<>();
  private final byte[] keys = new byte[BATCH * KEY_BYTES];
  private final int[] offsets = IntStream.range(0, BATCH).map(i -> i * KEY_BYTES).toArray();
  private final int[] lengths = IntStream.range(0, BATCH).map(_ -> KEY_BYTES).toArray();
  private final long[] hashes = new long[BATCH];
  private final byte[] value = new byte[VALUE_BYTES];
  private final ByteReader stored = new ByteReader();
  private final ByteWriter due = new ByteWriter();

  RepriseBackend(Path dir, long memoryBytes, long diskBytes) throws IOException {
    Store store = Stores.open(dir.resolve("store").toString());
    engine = new StateEngine(store, dir.resolve("cache"), memoryBytes, diskBytes);
    uploads = new UploadQueue(store);
    var names = new AtomicLong();
    state =
        engine.open(
            new StateSpec(
                1, 0, 0, List.of(), uploads.open(), _ -> "run-" + names.incrementAndGet()));
  }

  @Override
  public void scans(long[] parcels, long time) {
    for (int i = 0; i < BATCH; i++) {
      Traffic.key(parcels[i], keys, offsets[i]);
      hashes[i] = Keys.hash(keys, offsets[i], KEY_BYTES);
    }
    state.prefetch(keys, offsets, lengths, hashes, BATCH);
    for (int i = 0; i < BATCH; i++) {
      state.select(keys, offsets[i], KEY_BYTES, hashes[i]);
      boolean exists = state.read(stored);
      if (exists) {
        LittleEndian.putLong(value, 0, stored.readFixedLong());
      }
      Traffic.update(value, !exists, time);
      state.write(value, 0, VALUE_BYTES);
      state.wake(time + Traffic.TIMEOUT_MILLIS);
    }
  }

  @Override
  public long fire(long watermark) {
    long scans = 0;
    while (state.firstDue(watermark, due) != KeyedState.NO_WAKE) {
      state.select(due.array(), 0, due.size(), Keys.hash(due.array(), 0, due.size()));
      state.read(stored);
      scans += stored.readFixedLong();
      state.remove();
      state.wake(KeyedState.NO_WAKE);
    }
    return scans;
  }

  @Override
  public void snapshot(long epoch) {
    snapshots.add(state.snapshot(epoch));
  }

  @Override
  public List<Map<String, Long>> finish() {
    List<Map<String, Long>> files =
        snapshots.stream()
            .map(runs -> runs.join().stream().map(Run::object))
            .map(objects -> objects.collect(toMap(StoredObject::name, StoredObject::length)))
            .toList();
    state.close();
    engine.close();
    uploads.close();
    return files;
  }
}
