package dev.driftwood.store.write;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.store.file.BlockChecksums;
import dev.driftwood.store.file.DiskFullException;
import dev.driftwood.store.file.PartialFile;
import dev.driftwood.store.peer.FileService;
import dev.driftwood.store.wire.Ticket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * A file that one thread writes while uploaders follow it, each at its own pace. Because what a uploader has yet to send
 * waits on disk, a slow holder costs no memory, and a holder that was not known at the start can be sent everything.
 *
 * <p>If this node's disk is full, the rest waits in memory as far as the budget goes, since the holders may have room.
 */
final class SpoolFile implements AutoCloseable {
    /** One being read from the body, and one on its way to each of three holders. */
    static final long STEPS_IN_MEMORY = 4;

    private static final int USUAL_UPLOADS = 64;
    private static final int SMALLEST_STEP_BYTES = 64 << 10;

    private final PartialFile draft;
    private final BlockChecksums sums;
    private final Budget memory;
    private final List<Budget.Lease> leases = new ArrayList<>();
    private volatile Written written = new Written(0, ByteString.EMPTY, false);
    private Optional<DiskFullException> diskFull = Optional.empty();

    private record Written(long onDisk, ByteString inMemory, boolean finished) {
        long length() {
            return onDisk + inMemory.size();
        }
    }

    SpoolFile(PartialFile draft, Ticket ticket, Budget memory) {
        this.draft = draft;
        this.sums = new BlockChecksums(ticket);
        this.memory = memory;
    }

    /** How much of an upload moves at once. A small node takes smaller steps, so that it has room for as many uploads. */
    static int stepBytes(Budget memory) {
        long share = memory.capacityBytes() / (USUAL_UPLOADS * STEPS_IN_MEMORY);
        return Math.clamp(Long.highestOneBit(share), SMALLEST_STEP_BYTES, FileService.CHUNK_BYTES);
    }

    int stepBytes() {
        return stepBytes(memory);
    }

    /** Of the content so far. A uploader may ask once it has reached the end. */
    long size() {
        return sums.size();
    }

    void append(ByteBuffer bytes, Supplier<Deadline> patience) throws IOException {
        sums.add(bytes);
        publish(store(bytes, false, patience));
    }

    void finish(Supplier<Deadline> patience) throws IOException {
        publish(store(sums.trailer(), true, patience));
    }

    /** The draft, if all that has been written is in it. */
    Optional<PartialFile> wholeOnDisk() {
        return Optional.of(draft).filter(_ -> written.inMemory().isEmpty());
    }

    void read(long position, ByteBuffer into) throws IOException {
        Written now = written;
        int fromDisk = Math.clamp(now.onDisk() - position, 0, into.remaining());
        int fromMemory = into.remaining() - fromDisk;
        draft.read(position, into.slice(into.position(), fromDisk));
        int start = (int) Math.max(0, position - now.onDisk());
        now.inMemory().substring(start, start + fromMemory).copyTo(into.position(into.position() + fromDisk));
    }

    /** Waits for bytes past {@code position} and says how many there are: 0 only at the end of the finished file. */
    synchronized long awaitBytesPast(long position) throws InterruptedException {
        while (written.length() <= position && !written.finished()) {
            wait();
        }
        return written.length() - position;
    }

    /** Whether the file is finished, and has no byte past {@code position}. */
    boolean endsBy(long position) {
        Written now = written;
        return now.finished() && now.length() <= position;
    }

    /** Waits for something that uploaders {@linkplain #signal signal}. Returns whether it came true. */
    synchronized boolean await(BooleanSupplier condition, Deadline deadline) {
        try {
            while (!condition.getAsBoolean() && !deadline.hasPassed()) {
                TimeUnit.NANOSECONDS.timedWait(this, deadline.remainingNanos());
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return condition.getAsBoolean();
    }

    synchronized void signal() {
        notifyAll();
    }

    private Written store(ByteBuffer bytes, boolean last, Supplier<Deadline> patience) throws IOException {
        Written before = written;
        try {
            if (diskFull.isEmpty()) {
                draft.append(bytes, patience);
                return new Written(before.onDisk() + bytes.remaining(), ByteString.EMPTY, last);
            }
        } catch (DiskFullException full) {
            diskFull = Optional.of(full);
        }
        leases.add(memory.tryTake(bytes.remaining()).orElseThrow(diskFull::orElseThrow));
        return new Written(before.onDisk(), before.inMemory().concat(ByteString.copyFrom(bytes.duplicate())), last);
    }

    private synchronized void publish(Written now) {
        written = now;
        notifyAll();
    }

    @Override
    public void close() throws IOException {
        leases.forEach(Budget.Lease::close);
        draft.close();
    }
}
