package dev.reprise.bench.stores;

import static dev.reprise.bench.stores.Traffic.KEY_BYTES;
import static dev.reprise.bench.stores.Traffic.VALUE_BYTES;

import dev.reprise.data.bytes.LittleEndian;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.HashLinkedListMemTableConfig;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/**
 * RocksDB tuned for single keys: no write-ahead log or compression, Bloom filters, hashed blocks,
 * and hashed memtables updated in place. It is spared work that a real backend has: timers stay on
 * the heap, outside its memory and its snapshots, and nothing is uploaded.
 */
final class RocksBackend implements Backend {
  private final Path dir;
  private final RocksDB db;
  private final WriteOptions writes;
  private final List<Map<String, Long>> snapshots = new ArrayList<>();
  private final byte[] key = new byte[KEY_BYTES];
  private final byte[] value = new byte[VALUE_BYTES];

  /** One entry a parcel, by time; one that comes up early is queued again. */
  private final TreeMap<Long, LongStream.Builder> timers = new TreeMap<>();

  RocksBackend(Path dir, long memoryBytes, boolean universal) throws RocksDBException {
    RocksDB.loadLibrary();
    this.dir = dir;
    long bufferBytes = Math.min(memoryBytes / 4, 256 << 20);
    var table =
        new BlockBasedTableConfig()
            .setBlockCache(new LRUCache(memoryBytes - 2 * bufferBytes, 0))
            .setFilterPolicy(new BloomFilter(10))
            .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash);
    var options =
        new Options()
            .setCreateIfMissing(true)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setCompactionStyle(universal ? CompactionStyle.UNIVERSAL : CompactionStyle.LEVEL)
            .setWriteBufferSize(bufferBytes)
            .setMaxBackgroundJobs(4)
            .setAllowConcurrentMemtableWrite(false)
            .setInplaceUpdateSupport(true)
            .useCappedPrefixExtractor(64)
            .setMemTableConfig(
                new HashLinkedListMemTableConfig()
                    .setBucketCount(bufferBytes / 64)
                    .setIfLogBucketDistWhenFlush(false)
                    .setBucketEntriesLoggingThreshold(0))
            .setTableFormatConfig(table);
    db = RocksDB.open(options, dir.toString());
    writes = new WriteOptions().setDisableWAL(true);
  }

  @Override
  public void scans(long[] parcels, long time) throws RocksDBException {
    for (long parcel : parcels) {
      Traffic.key(parcel, key, 0);
      boolean isNew = db.get(key, value) == RocksDB.NOT_FOUND;
      Traffic.update(value, isNew, time);
      db.put(writes, key, value);
      if (isNew) {
        queue(parcel, time + Traffic.TIMEOUT_MILLIS);
      }
    }
  }

  private void queue(long parcel, long time) {
    timers.computeIfAbsent(time, _ -> LongStream.builder()).add(parcel);
  }

  @Override
  public long fire(long watermark) throws RocksDBException {
    long scans = 0;
    while (!timers.isEmpty() && timers.firstKey() <= watermark) {
      for (long parcel : timers.pollFirstEntry().getValue().build().toArray()) {
        Traffic.key(parcel, key, 0);
        db.get(key, value);
        long wake = LittleEndian.getLong(value, 8);
        if (wake <= watermark) {
          scans += LittleEndian.getLong(value, 0);
          db.delete(writes, key);
        } else {
          queue(parcel, wake);
        }
      }
    }
    return scans;
  }

  /** An incremental checkpoint flushes the memtable, and then names the live files. */
  @Override
  public void snapshot(long epoch) throws RocksDBException, IOException {
    db.disableFileDeletions();
    var files = new HashMap<String, Long>();
    for (String file : db.getLiveFiles(true).files) {
      if (file.endsWith(".sst")) {
        files.put(file, Files.size(Path.of(dir + file)));
      }
    }
    db.enableFileDeletions();
    snapshots.add(files);
  }

  @Override
  public List<Map<String, Long>> finish() {
    db.close();
    return snapshots;
  }
}
