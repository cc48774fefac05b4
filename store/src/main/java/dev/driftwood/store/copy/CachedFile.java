package dev.driftwood.store.copy;

import dev.driftwood.store.file.SparseCacheFile;
import dev.driftwood.store.peer.FileService;
import dev.driftwood.store.wire.Upstream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** This node's copy of one file. It fills as it is read, by this node or by those downstream of it. Thread-safe. */
final class CachedFile {
    private final SparseCacheFile bytes;
    private final BitSet chunks = new BitSet();
    private final ReentrantLock joining = new ReentrantLock();
    private boolean hasBeenFilled;
    private boolean isFilling;
    private volatile @Nullable Upstream upstream;

    CachedFile(SparseCacheFile bytes) {
        this.bytes = bytes;
    }

    synchronized boolean has(Chunk chunk) {
        return chunks.get(chunk.index());
    }

    /** True only once, so that a disk which keeps nothing cannot have the file fetched over and over. */
    synchronized boolean beginFilling() {
        boolean isFirst = !hasBeenFilled;
        hasBeenFilled = true;
        isFilling |= isFirst;
        return isFirst;
    }

    synchronized void endFilling() {
        isFilling = false;
    }

    /** How much of a file of this size has yet to arrive, if it is being filled. Otherwise 0. */
    synchronized long bytesOnTheWay(long size) {
        return isFilling ? Math.max(0, size - (long) chunks.cardinality() * FileService.CHUNK_BYTES) : 0;
    }

    /** @return false if the bytes are not here. A chunk that has gone bad is forgotten, and so fetched again */
    boolean read(Chunk chunk, long offset, ByteBuffer into) {
        if (!has(chunk)) {
            return false;
        }
        try {
            bytes.read(offset, into);
            return true;
        } catch (IOException _) {
            mark(chunk, false);
            return false;
        }
    }

    /** @return false if any of the bytes are not here, or have gone bad. Reading chunk by chunk shows which */
    boolean readAcross(Chunk first, Chunk last, long offset, ByteBuffer into) {
        if (!hasAll(first, last)) {
            return false;
        }
        try {
            bytes.read(offset, into);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    boolean isInMemory(Chunk first, Chunk last) {
        return hasAll(first, last) && bytes.isInMemory(first.start(), (int) (last.end() - first.start()));
    }

    /** Judges by the first chunk that it has. */
    boolean hasLeftMemory() {
        int index;
        synchronized (this) {
            index = chunks.nextSetBit(0);
        }
        return index >= 0 && !bytes.isInMemory((long) index * FileService.CHUNK_BYTES, 1);
    }

    private synchronized boolean hasAll(Chunk first, Chunk last) {
        return chunks.nextClearBit(first.index()) > last.index();
    }

    /** @return false if the disk is full or slow, or the copy has been dropped */
    boolean keep(Chunk chunk, ByteBuffer content) {
        try {
            bytes.write(chunk.start(), content);
            mark(chunk, true);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** Where to fetch from. The first caller finds out, and the others wait for it. */
    Upstream upstream(Supplier<Upstream> join) {
        joining.lock();
        try {
            Upstream known = upstream;
            if (known == null) {
                known = join.get();
                upstream = known;
            }
            return known;
        } finally {
            joining.unlock();
        }
    }

    /** From now on, chunks come from the holders. */
    void abandonUpstream() {
        upstream = Upstream.getDefaultInstance();
    }

    void delete() {
        bytes.delete();
    }

    private synchronized void mark(Chunk chunk, boolean present) {
        chunks.set(chunk.index(), present);
    }
}
