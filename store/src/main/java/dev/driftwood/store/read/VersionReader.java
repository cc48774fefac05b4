package dev.driftwood.store.read;

import static dev.driftwood.store.file.ChecksummedBlobFormat.BLOCK_BYTES;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.file.ChecksumVerifyingFile;
import dev.driftwood.store.file.DiskTooSlowException;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.peer.FileService;
import dev.driftwood.store.wire.Extent;
import dev.driftwood.store.wire.StoredFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Serves each chunk from the first place that has it sound: the shard's table, this node's disk, another node. */
final class VersionReader implements ObjectReader {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

    /** Thousands of readers may be waiting for the same stalled disks, and each retry costs four calls. */
    private static final Duration STALLED_RETRY_PAUSE = Duration.ofSeconds(1);

    private static final Duration SHORTEST_LOOK_UP = Duration.ofSeconds(1);

    /** Slow holders get this long before their shard is asked, even if the client has used the reader's patience up. */
    private static final Duration SHORTEST_WAIT_FOR_HOLDERS = Duration.ofSeconds(5);

    /** A reader that waits for this node's disk looks this often whether it has stalled. */
    static final Duration LOOK_AT_THE_DISK = Duration.ofSeconds(1);

    private static final int STEP_BYTES = FileService.CHUNK_BYTES;

    private static final int MAX_AHEAD_BYTES = 4 << 20;

    private final ReaderResources node;
    private final Source source;
    private final KeyHash key;
    private final LongSupplier since;
    private @Nullable ExtentLayout layout;
    private @Nullable Opened opened;
    private long lastEnd = -1;

    private record Opened(StoredFile file, ChecksumVerifyingFile bytes) {}

    /** Says where the bytes are. Its text names them for a user. */
    interface Source {
        ExtentLayout layout(long offset, Deadline deadline);

        /** Throws if the bytes are no longer kept. */
        ExtentLayout freshLayout(Deadline deadline);
    }

    VersionReader(ReaderResources node, KeyHash key, Source source, LongSupplier since) {
        this.since = since;
        this.node = node;
        this.source = source;
        this.key = key;
    }

    @Override
    public int read(long offset, ByteBuffer into, Deadline patience, Deadline deadline) {
        // A reader that carries on where it stopped will probably want as much again.
        long expectedEnd = offset + (offset == lastEnd ? 2L : 1L) * into.remaining();
        long at = offset;
        while (into.hasRemaining()) {
            ExtentLayout here = layoutAt(at, patience, deadline);
            if (at >= here.size()) {
                break;
            }
            Extent extent = here.extentAt(at);
            long within = at - extent.getOffset();
            int most = (int) Math.min(here.remainingIn(extent, at), into.remaining());
            int length = readPart(extent, within, into.slice(into.position(), most), expectedEnd, patience, deadline);
            into.position(into.position() + length);
            at += length;
        }
        lastEnd = at;
        return (int) (at - offset);
    }

    /** Fills as much of {@code into} as one source can be asked for at once, and returns how much that is. */
    private int readPart(
            Extent extent, long within, ByteBuffer into, long expectedEnd, Deadline patience, Deadline deadline) {
        int wanted = into.remaining();
        if (!extent.hasFile()) {
            extent.getInline().substring((int) within, (int) within + wanted).copyTo(into);
            return wanted;
        }
        if (node.remote().readCopied(extent.getFile(), within, into)) {
            return wanted;
        }
        // Steps end on block boundaries, so that only the first and the last need a block in part.
        int length = (int) Math.min(wanted, STEP_BYTES - within % STEP_BYTES);
        readFile(extent.getFile(), within, into.limit(length), expectedEnd - extent.getOffset(), patience, deadline);
        return length;
    }

    private void readFile(
            StoredFile file, long offset, ByteBuffer into, long expectedEnd, Deadline patience, Deadline deadline) {
        int length = into.remaining();
        if (readLocally(file, offset, into, expectedEnd, true, deadline)) {
            return;
        }
        // Only the shard can tell slow holders from lost ones, so it is asked by then, whatever each of them costs.
        Deadline giveUp = deadline.atMost(atLeast(SHORTEST_WAIT_FOR_HOLDERS, patience));
        do {
            // A holder that turns to others for one damaged chunk will probably have the next.
            if (!node.shards().isHere(key) || node.isOutpacedHere(key)) {
                long wholeChunksEnd =
                        expectedEnd >= file.getSize() ? expectedEnd : expectedEnd - expectedEnd % STEP_BYTES;
                node.remote().readAhead(file, offset + length, Math.min(wholeChunksEnd, offset + MAX_AHEAD_BYTES));
            }
            if (node.remote().read(file, offset, into, giveUp, deadline)
                    || readBlockByBlock(file, offset, into, giveUp, deadline)) {
                return;
            }
            if (!deadline.pause(node.disks().isAnyStalled(key) ? STALLED_RETRY_PAUSE : RETRY_PAUSE)) {
                throw new StoreException.Unavailable("no holder of " + source + " gave a sound copy in time", null);
            }
            // Throws if the copies are missing because the version has been collected.
            layout = source.freshLayout(forLookUp(patience, deadline));
            giveUp = giveUp.hasPassed() ? deadline : giveUp;
        } while (!readLocally(file, offset, into, expectedEnd, false, deadline));
    }

    /** Copies that are all damaged within one chunk, but in different blocks, still make a whole. */
    private boolean readBlockByBlock(
            StoredFile file, long offset, ByteBuffer into, Deadline giveUp, Deadline deadline) {
        int length = into.remaining();
        if (offset % BLOCK_BYTES + length <= BLOCK_BYTES
                || node.disks().isAnyStalled(key)
                || node.puller().areAllSilent(file)) {
            return false;
        }
        for (int done = 0; done < length; ) {
            long at = offset + done;
            int size = (int) Math.min(length - done, BLOCK_BYTES - at % BLOCK_BYTES);
            ByteBuffer block = into.slice(into.position() + done, size);
            if (giveUp.hasPassed()
                    || (!readLocally(file, at, block, 0, true, deadline)
                            && node.puller()
                                    .pull(file, at, size, Optional.empty(), giveUp, deadline)
                                    .map(block::put)
                                    .isEmpty())) {
                return false;
            }
            done += size;
        }
        into.position(into.limit());
        return true;
    }

    private static Deadline forLookUp(Deadline patience, Deadline deadline) {
        return deadline.atMost(atLeast(SHORTEST_LOOK_UP, patience));
    }

    private static Duration atLeast(Duration least, Deadline patience) {
        return Collections.max(List.of(patience.remaining(), least));
    }

    /** Returns whether the read succeeded. If it may yield, it leaves the read to a holder with a far quicker disk. */
    private boolean readLocally(
            StoredFile file, long offset, ByteBuffer into, long expectedEnd, boolean mayYield, Deadline deadline) {
        int length = into.remaining();
        try {
            if (opened == null || !opened.file().equals(file)) {
                close();
                if (!node.shards().isHere(key)) {
                    return false;
                }
                opened = new Opened(file, node.shelf().open(file, since));
            }
            ChecksumVerifyingFile bytes = opened.bytes();
            if (mayYield && node.isOutpacedHere(key) && !bytes.isInMemory(offset, length)) {
                return false;
            }
            bytes.read(
                    offset,
                    into,
                    Math.min(expectedEnd, offset + MAX_AHEAD_BYTES),
                    () -> deadline.atMost(mayYield && node.isOutpacedHere(key) ? Duration.ZERO : LOOK_AT_THE_DISK));
            node.readHere().increment(length);
            return true;
        } catch (DiskTooSlowException _) {
            close();
            return false;
        } catch (IOException failure) {
            node.losses().report(file, failure);
            close();
            return false;
        }
    }

    private ExtentLayout layoutAt(long offset, Deadline patience, Deadline deadline) {
        if (offset < 0) {
            throw new IllegalArgumentException("negative offset: " + offset);
        }
        if (layout == null || !layout.explains(offset)) {
            layout = source.layout(offset, forLookUp(patience, deadline));
        }
        return layout;
    }

    @Override
    public void close() {
        opened = null;
    }
}
