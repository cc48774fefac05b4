package dev.driftwood.replication.state;

import dev.driftwood.base.FileTree;
import dev.driftwood.replication.TableView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.Env;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBufferManager;
import org.rocksdb.WriteOptions;

/**
 * The one budget that all of a node's databases share. Write buffers, indexes and filters are all charged to a single
 * block cache, and indexes are partitioned, so memory does not grow with the number of keys or of replicas. An eighth
 * is set aside for the {@link RowRing}.
 */
public final class RocksMemoryBudget implements AutoCloseable {
    /** What one compaction may write before it deletes its inputs: a table file and those below it. */
    public static final long LARGEST_COMPACTION_BYTES = 192 << 20;

    /** A value of this length goes to a blob file. A shorter one costs less to compact than to find there. */
    static final int LEAST_BLOB_BYTES = TableView.LONG_VALUE_BYTES;

    static final CompressionType BLOB_COMPRESSION = CompressionType.LZ4_COMPRESSION;

    private static final long WRITE_BUFFER_BYTES = 8 << 20;
    /** An idle database pins one of these. */
    private static final long ARENA_BLOCK_BYTES = 64 << 10;

    /** Most commands first ask for a key that is not there, to see whether they are a repeat. */
    private static final double FILTER_SHARE_OF_WRITE_BUFFER = 1.0 / 128;

    static final long TABLE_FILE_BYTES = 16 << 20;
    /** A table file goes to the disk in such steps, so that no log's sync finds the whole of it there. */
    private static final long UNSYNCED_BYTES = 256 << 10;

    /** Nearly twenty times what a busy node stores. */
    private static final long REWRITTEN_BYTES_A_SECOND = 32 << 20;

    /** How fast files are read for their parity. Only those of a state that has just arrived or been upgraded have to wait. */
    private static final long COVERED_BYTES_A_SECOND = 2 * REWRITTEN_BYTES_A_SECOND;

    private static final int BUDGET_OVER_ROWS = 8;
    private static final int MOST_ROW_BYTES = 1 << 30;

    private static final long DIARY_BYTES = 256 << 10;

    /** A manifest is copied after each flush. RocksDB lets that of a large state grow further. */
    private static final long MANIFEST_BYTES = 128 << 10;

    /** A small flush spends nearly all of its time in four syncs, and a writer that has no room waits for the flushes before its own. */
    private static final int FLUSHES_AT_ONCE = 8;

    private static final int CACHE_SHARD_BITS = 3;
    private static final int FILTER_BITS_PER_KEY = 10;
    private static final int OPEN_FILES_PER_DATABASE = 256;

    static {
        loadLibraryWithoutLitter();
        Env.getDefault().setBackgroundThreads(FLUSHES_AT_ONCE, Priority.HIGH);
    }

    private final RowRing rows;
    private final LRUCache cache;
    private final WriteBufferManager writeBuffers;
    private final WriteBufferBudget unflushed;
    private final BloomFilter filter = new BloomFilter(FILTER_BITS_PER_KEY);
    private final Options options;
    private final Options withoutCompactions;
    private final Options despiteDamage;
    private final RewritePacer pacer;
    private final RewritePacer parityPacer;

    /** The group's log is the write-ahead log: what a crash takes from the state is applied again. */
    private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);

    public RocksMemoryBudget(long bytes, LongSupplier nanoTime) {
        pacer = new RewritePacer(REWRITTEN_BYTES_A_SECOND, nanoTime);
        parityPacer = new RewritePacer(COVERED_BYTES_A_SECOND, nanoTime);
        int rowBytes = (int) Math.min(bytes / BUDGET_OVER_ROWS, MOST_ROW_BYTES);
        rows = new RowRing(rowBytes);
        cache = new LRUCache(bytes - rowBytes, CACHE_SHARD_BITS);
        writeBuffers = new WriteBufferManager(bytes / 2, cache);
        unflushed = new WriteBufferBudget(bytes - rowBytes, nanoTime);
        var tables = new BlockBasedTableConfig()
                .setBlockCache(cache)
                .setFilterPolicy(filter)
                .setCacheIndexAndFilterBlocks(true)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true);
        options = new Options()
                .setCreateIfMissing(true)
                .setTableFormatConfig(tables)
                .setWriteBufferManager(writeBuffers)
                .setWriteBufferSize(Math.min(WRITE_BUFFER_BYTES, bytes / 3))
                .setMemtableWholeKeyFiltering(true)
                .setMemtablePrefixBloomSizeRatio(FILTER_SHARE_OF_WRITE_BUFFER)
                .setArenaBlockSize(ARENA_BLOCK_BYTES)
                .setTargetFileSizeBase(TABLE_FILE_BYTES)
                .setMaxBytesForLevelBase(4 * TABLE_FILE_BYTES)
                .setMaxCompactionBytes(LARGEST_COMPACTION_BYTES)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setEnableBlobFiles(true)
                .setMinBlobSize(LEAST_BLOB_BYTES)
                .setBlobFileSize(TABLE_FILE_BYTES)
                .setBlobCompressionType(BLOB_COMPRESSION)
                .setBytesPerSync(UNSYNCED_BYTES)
                .setStrictBytesPerSync(true)
                .setMaxOpenFiles(OPEN_FILES_PER_DATABASE)
                .setMaxFileOpeningThreads(1)
                .setMaxManifestFileSize(MANIFEST_BYTES)
                .setAllowFAllocate(false)
                .setAvoidFlushDuringShutdown(true)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setMaxLogFileSize(DIARY_BYTES)
                .setKeepLogFileNum(2)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0);
        withoutCompactions = new Options(options).setDisableAutoCompactions(true);
        despiteDamage = new Options(withoutCompactions).setParanoidChecks(false);
    }

    public long usedBytes() {
        return cache.getUsage();
    }

    /** Whether a writer has lately waited long for room in the write buffers. */
    public boolean areFlushesLagging() {
        return unflushed.hasHeldUpAWriter();
    }

    WriteBufferBudget unflushed() {
        return unflushed;
    }

    RowCache newRowCache() {
        return new RowCache(rows);
    }

    RocksDB open(Path folder) throws RocksDBException {
        return RocksDB.open(options, folder.toString());
    }

    /** A table that is missing or has no index fails only the reads that need it. Nothing is compacted, and no failed flush is reported. */
    RocksDB openDespiteDamage(Path folder) throws RocksDBException {
        return RocksDB.open(despiteDamage, folder.toString());
    }

    RocksDB openReadOnlyDespiteDamage(Path folder) throws RocksDBException {
        return RocksDB.openReadOnly(despiteDamage, folder.toString());
    }

    /** Takes a database back to the latest moment of which it still has every file. */
    void recoverWithoutMissingFiles(Path folder) throws RocksDBException {
        try (var recovering = new Options(withoutCompactions).setBestEffortsRecovery(true)) {
            RocksDB.open(recovering, folder.toString()).closeE();
        }
    }

    RocksDB openReadOnly(Path folder) throws RocksDBException {
        return RocksDB.openReadOnly(options, folder.toString());
    }

    RewritePacer pacer() {
        return pacer;
    }

    RewritePacer parityPacer() {
        return parityPacer;
    }

    WriteOptions unlogged() {
        return unlogged;
    }

    /** Every database must have been closed. */
    @Override
    public void close() {
        options.close();
        withoutCompactions.close();
        despiteDamage.close();
        unlogged.close();
        filter.close();
        writeBuffers.close();
        cache.close();
    }

    /** RocksDB deletes its unpacked library only at a clean exit, and nodes are often killed. */
    private static void loadLibraryWithoutLitter() {
        try {
            Path folder = Files.createTempDirectory("driftwood-rocksdb");
            NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
            RocksDB.loadLibrary();
            FileTree.delete(folder);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot unpack RocksDB's library into java.io.tmpdir", e);
        }
    }
}
