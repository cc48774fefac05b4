package dev.driftwood.invocation.rendition;

import dev.driftwood.invocation.wire.RenditionHeader;
import dev.driftwood.invocation.wire.RenditionPiece;
import dev.driftwood.replication.state.DiskReserve;
import dev.driftwood.replication.state.FreeSpace;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The renditions that this node owns, as files named by their ids. Those that were used least recently make way for new ones.
 * Thread-safe.
 *
 * <p>The files are the truth, and the index only decides which of them to delete. So a file may vanish or be damaged at any
 * time, and that costs nothing but computing it again.
 */
final class RenditionCache {
    private static final Logger log = LoggerFactory.getLogger(RenditionCache.class);

    /** Of one entry of the index, without its source's name. */
    private static final int ENTRY_BYTES = 256;

    private static final int DISK_BLOCK_BYTES = 4096;

    private final Renditions.Settings settings;
    private final long indexBytes;
    private final long diskReserveBytes;
    private final Path drafts;
    private final LongSupplier nanoTime;
    private final SequencedMap<RenditionId, Entry> leastRecentFirst = new LinkedHashMap<>();
    private long usedDiskBytes;
    private long usedIndexBytes;

    interface SourceCheck {
        boolean isGone(String source, long version);
    }

    private record Entry(String source, long sourceVersion, long diskBytes, long usedAtNanos) {
        long indexBytes() {
            return ENTRY_BYTES + 2L * source.length();
        }
    }

    RenditionCache(Renditions.Settings settings, long indexBytes, LongSupplier nanoTime) throws IOException {
        this.settings = settings;
        this.indexBytes = indexBytes;
        this.nanoTime = nanoTime;
        drafts = Files.createDirectories(settings.folder().resolve("drafts"));
        diskReserveBytes = DiskReserve.sizeOn(drafts, settings.diskReserveBytes());
        try (DirectoryStream<Path> unfinished = Files.newDirectoryStream(drafts)) {
            unfinished.forEach(RenditionCache::delete);
        }
    }

    /** Adds the files of an earlier run to the index. They can be served before that. */
    void loadIndex() throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(settings.folder(), Files::isRegularFile)) {
            files.forEach(file -> read(new RenditionId(String.valueOf(file.getFileName())), Long.MAX_VALUE));
        }
    }

    /** The chunk that holds the offset, checked. */
    Optional<RenditionPiece> read(RenditionId id, long offset) {
        try {
            RenditionPiece piece = RenditionFile.read(pathOf(id), offset);
            noteUse(id, piece.getHeader());
            return Optional.of(piece);
        } catch (FileNotFoundException _) {
            return Optional.empty();
        } catch (IOException e) {
            log.warn("The rendition {} is dropped: {}", id.hex(), e.toString());
            remove(id);
            return Optional.empty();
        }
    }

    /** Returns whether it was kept. The cache never takes the room that the store keeps in reserve, nor as much again. */
    boolean keep(RenditionId id, RenditionPiece whole) {
        long bytes = diskBytesOf(whole.getHeader());
        if (bytes > settings.quotaBytes() || !makeRoomOnDisk(bytes)) {
            return false;
        }
        Path draft = drafts.resolve(UUID.randomUUID().toString());
        try {
            RenditionFile.write(draft, whole);
            synchronized (this) {
                Files.move(draft, pathOf(id), StandardCopyOption.ATOMIC_MOVE);
                noteUse(id, whole.getHeader());
            }
            return true;
        } catch (IOException e) {
            log.warn("The rendition {} could not be kept: {}", id.hex(), e.toString());
            delete(draft);
            return false;
        }
    }

    synchronized void remove(RenditionId id) {
        unindex(id);
        delete(pathOf(id));
    }

    /** Removes the renditions that have not been used for too long, and those whose source is gone. */
    void sweep(SourceCheck sources) {
        long now = nanoTime.getAsLong();
        for (Map.Entry<RenditionId, Entry> each : snapshot().entrySet()) {
            Entry entry = each.getValue();
            if (now - entry.usedAtNanos() > settings.keepUnused().toNanos()
                    || sources.isGone(entry.source(), entry.sourceVersion())) {
                remove(each.getKey());
            }
        }
        var _ = makeRoomOnDisk(0);
    }

    synchronized long usedBytes() {
        return usedDiskBytes;
    }

    private boolean makeRoomOnDisk(long bytes) {
        while (FreeSpace.under(settings.folder()).roomAfter(bytes) < 2 * diskReserveBytes) {
            if (!evictOne()) {
                return false;
            }
        }
        return true;
    }

    private synchronized void noteUse(RenditionId id, RenditionHeader header) {
        unindex(id);
        var entry = new Entry(header.getSource(), header.getSourceVersion(), diskBytesOf(header), nanoTime.getAsLong());
        leastRecentFirst.putLast(id, entry);
        usedDiskBytes += entry.diskBytes();
        usedIndexBytes += entry.indexBytes();
        while (usedDiskBytes > settings.quotaBytes() || usedIndexBytes > indexBytes) {
            var _ = evictOne();
        }
    }

    private synchronized boolean evictOne() {
        if (leastRecentFirst.isEmpty()) {
            return false;
        }
        remove(leastRecentFirst.sequencedKeySet().getFirst());
        return true;
    }

    private synchronized void unindex(RenditionId id) {
        Entry entry = leastRecentFirst.remove(id);
        if (entry != null) {
            usedDiskBytes -= entry.diskBytes();
            usedIndexBytes -= entry.indexBytes();
        }
    }

    private synchronized Map<RenditionId, Entry> snapshot() {
        return new HashMap<>(leastRecentFirst);
    }

    private Path pathOf(RenditionId id) {
        return settings.folder().resolve(id.hex());
    }

    private static long diskBytesOf(RenditionHeader header) {
        return Math.ceilDiv(RenditionFile.sizeOf(header), DISK_BLOCK_BYTES) * DISK_BLOCK_BYTES;
    }

    private static void delete(Path file) {
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            log.warn("Cannot delete {}: {}", file, e.toString());
        }
    }
}
