package dev.driftwood.replication.state;

import dev.driftwood.replication.NotApplied;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.MutableColumnFamilyOptions;

/**
 * Measures and rewrites the files of one database. Table files hold the keys and the short values. A long value is written
 * once, to a blob file, and compactions move only its address.
 *
 * <p>A deleted value gives its space back in two steps. A compaction drops its address, which makes it garbage, and
 * deletes the blob files that hold nothing else. The other files go once their live values have been copied out.
 *
 * <p>A rewrite may take minutes, so it needs a platform thread. Closing the database cuts it short.
 */
public final class DatabaseFiles {
    static final String BLOB_SUFFIX = ".blob";

    private final DatabaseHandle handle;
    private final Path folder;
    private final RewritePacer pacer;
    private final AtomicLong droppedBlobBytes = new AtomicLong();
    private final CompactRangeOptions compacting = new CompactRangeOptions()
            .setExclusiveManualCompaction(false)
            .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);

    /**
     * @param deletedBytes about how much a compaction would free, or find to be garbage
     * @param garbageBytes the part of the blob files that nothing points to
     */
    record Usage(long tableBytes, long blobBytes, long deletedBytes, long garbageBytes) {
        long totalBytes() {
            return tableBytes + blobBytes;
        }

        long wastedBytes() {
            return deletedBytes + garbageBytes;
        }
    }

    /** Table files and blob files are numbered together, in the order of their making. */
    record DataFile(long number, Path path) {
        boolean isBlobFile() {
            return path.toString().endsWith(BLOB_SUFFIX);
        }

        long bytes() {
            return path.toFile().length();
        }
    }

    DatabaseFiles(DatabaseHandle handle, Path folder, RewritePacer pacer) {
        this.pacer = pacer;
        this.handle = handle;
        this.folder = folder;
    }

    /** What the rows take in files, and in memory until they are flushed. It is cheap enough for every command. */
    public long bytesOfRows() throws NotApplied {
        // A flush between the two then counts its rows twice, and does not hide them.
        return property("size-all-mem-tables") + bytesOnDisk();
    }

    public long bytesOnDisk() throws NotApplied {
        return property("live-sst-files-size") + property("live-blob-file-size");
    }

    /** About what would be left of the files if they were rewritten. */
    public long liveBytes() throws NotApplied {
        Usage usage = usage();
        return Math.max(0, usage.totalBytes() - usage.wastedBytes());
    }

    public long wastedBytes() throws NotApplied {
        return usage().wastedBytes();
    }

    RewritePacer pacer() {
        return pacer;
    }

    Usage usage() throws NotApplied {
        List<LiveFileMetaData> tables = handle.call(db -> db.getLiveFilesMetaData());
        long tableBytes = tables.stream().mapToLong(LiveFileMetaData::size).sum();
        long entries = tables.stream().mapToLong(LiveFileMetaData::numEntries).sum();
        long deletions =
                tables.stream().mapToLong(LiveFileMetaData::numDeletions).sum();
        // Each deletion goes together with the row that it deletes.
        double deletedShare = Math.min(1, 2.0 * (double) deletions / (double) Math.max(1, entries));
        return new Usage(
                tableBytes,
                property("live-blob-file-size"),
                (long) (deletedShare * (double) tableBytes) + droppedBlobBytes.get(),
                property("live-blob-file-garbage-size"));
    }

    /** A few deletions among many rows can stand for most of the bytes, which the tables' own counts do not show. */
    void noteDroppedBlobs(long bytes) {
        droppedBlobBytes.addAndGet(bytes);
    }

    /** The oldest first. */
    List<DataFile> list() throws NotApplied {
        // RocksDB names a file "/000012.sst".
        return handle.callDespiteDamage(db -> db.getLiveFiles(false)).files.stream()
                .filter(name -> name.endsWith(".sst") || name.endsWith(BLOB_SUFFIX))
                .map(name -> new DataFile(
                        Long.parseLong(name.substring(1, name.indexOf('.'))), folder.resolve(name.substring(1))))
                .sorted(Comparator.comparingLong(DataFile::number))
                .toList();
    }

    /** Saves what a condemned database has applied, if it still can, since applying that again may meet the damage. */
    public void flushDespiteDamage() {
        try {
            var _ = handle.callDespiteDamage(_ -> {
                handle.flush();
                return true;
            });
        } catch (NotApplied _) {
            // The log still has those entries.
        }
    }

    /** Rewrites every table file without its deleted rows. */
    void compactTables() throws NotApplied {
        droppedBlobBytes.set(0);
        var _ = handle.call(db -> {
            db.compactRange(null, null, null, compacting);
            return true;
        });
    }

    /**
     * Copies the live values out of the oldest blob files, as many as fit in {@code maxBytes}. That rewrites every table file
     * too. Returns the size of those blob files.
     */
    long rewriteOldestBlobs(long maxBytes) throws NotApplied {
        List<DataFile> blobs = list().stream().filter(DataFile::isBlobFile).toList();
        int count = 0;
        long bytes = 0;
        while (count < blobs.size() && bytes + blobs.get(count).bytes() <= maxBytes) {
            bytes += blobs.get(count++).bytes();
        }
        if (count > 0) {
            // RocksDB rounds the share down to whole files.
            collectInCompactions(Math.min(1, (count + 0.5) / blobs.size()));
            compactTables();
            collectInCompactions(0);
        }
        return bytes;
    }

    /** Left on, this would have every compaction copy the oldest values, even out of files that have no garbage. */
    private void collectInCompactions(double oldestShare) throws NotApplied {
        var _ = handle.call(db -> {
            db.setOptions(MutableColumnFamilyOptions.builder()
                    .setEnableBlobGarbageCollection(oldestShare > 0)
                    .setBlobGarbageCollectionAgeCutoff(oldestShare)
                    .build());
            return true;
        });
    }

    private long property(String name) throws NotApplied {
        return handle.call(db -> db.getLongProperty("rocksdb." + name));
    }

    /** Closes the database, without waiting for a rewrite to finish. */
    void cancelAndClose() {
        if (compacting.isOwningHandle()) {
            compacting.setCanceled(true);
        }
        handle.close();
        compacting.close();
    }
}
