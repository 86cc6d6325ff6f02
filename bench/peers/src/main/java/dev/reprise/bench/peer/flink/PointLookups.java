package dev.reprise.bench.peer.flink;

import java.util.Collection;
import org.apache.flink.state.rocksdb.RocksDBOptionsFactory;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.HashLinkedListMemTableConfig;

/**
 * Tunes RocksDB for a job that only gets and puts single keys: hashed memtables, updated in place.
 * Checkpoints and recovery still work. Savepoints and rescaling rely on snapshots and ordered
 * iteration, which this gives up.
 */
public final class PointLookups implements RocksDBOptionsFactory {
  /** The default suits 4 GB of managed memory. With less, give -Dbuckets as 256 for each MB. */
  private static final int BUCKETS = Integer.getInteger("buckets", 1 << 20);

  @Override
  public DBOptions createDBOptions(DBOptions options, Collection<AutoCloseable> toClose) {
    return options.setAllowConcurrentMemtableWrite(false);
  }

  @Override
  public ColumnFamilyOptions createColumnOptions(
      ColumnFamilyOptions options, Collection<AutoCloseable> toClose) {
    var table = (BlockBasedTableConfig) options.tableFormatConfig();
    return options
        .setInplaceUpdateSupport(true)
        .useCappedPrefixExtractor(64)
        .setMemTableConfig(
            new HashLinkedListMemTableConfig()
                .setBucketCount(BUCKETS)
                .setIfLogBucketDistWhenFlush(false)
                .setBucketEntriesLoggingThreshold(0))
        .setTableFormatConfig(
            table.setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash));
  }
}
