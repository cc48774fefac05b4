package dev.driftwood.store.file;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The memory into which files are read, and in which the popular ones stay. It never touches a disk. Thread-safe.
 *
 * <pre>
 * queued --> unread --> read once --> read again
 * </pre>
 *
 * A queued {@link Frame} has no memory, so any number may wait for a slow disk. Frames that were read once are evicted first,
 * so a stream of cold objects does not push out the hot ones. A frame is unread until all who are expected have passed it, so readers who
 * queue for cores at the same time share one read, however small the cache. It gives way only to one that a reader is waiting for.
 *
 * <p><b>Why it is safe.</b> A slot is reused only when its frame has loaded or failed, has no pin, and can no longer be found.
 * Readers are given copies of checked blocks, and never the pool's memory.
 */
public final class BufferPool {
    /** For a node with one disk. */
    public static final long LEAST_BYTES = leastBytesFor(1);

    /** After this an unread frame is taken for a wrong forecast, and counts as read. */
    private static final long UNREAD_LIFE_NANOS = Duration.ofSeconds(2).toNanos();

    private static final double MOST_SHARE_READ_AGAIN = 0.75;

    /** Its log's write buffer, its threads and its open database. */
    private static final long BYTES_OF_A_REPLICA = 3 << 20;

    private static final int USUAL_REPLICAS = 24;

    private final long leastBytes;
    private final long capacityBytes;
    private final long cacheBytes;
    private final LongSupplier nanoTime;
    private final FrameMemory memory;
    private final Map<Path, Map<Long, Frame>> files = new HashMap<>();

    private long lentBytes;
    private long replicasBytes;

    // Every loaded frame that can be found is in one of these, the oldest first.
    private final SequencedSet<Frame> unread = new LinkedHashSet<>();
    private final SequencedSet<Frame> readOnce = new LinkedHashSet<>();
    private final SequencedSet<Frame> readAgain = new LinkedHashSet<>();

    /** @param cacheBytes how much of it may hold what has been read already */
    public BufferPool(long capacityBytes, long cacheBytes, LongSupplier nanoTime) {
        this(capacityBytes, cacheBytes, 1, nanoTime);
    }

    public BufferPool(long capacityBytes, long cacheBytes, int disks, LongSupplier nanoTime) {
        this.leastBytes = leastBytesFor(disks);
        this.capacityBytes = Math.max(leastBytes, capacityBytes);
        this.cacheBytes = cacheBytes;
        this.nanoTime = nanoTime;
        this.memory = new FrameMemory(this.capacityBytes);
    }

    /** More than the disks are given at once, so a read that waits for a slot waits only for readers that are copying. */
    private static long leastBytesFor(int disks) {
        return (disks + 1L) * DiskScheduler.MOST_BYTES_AT_ONCE;
    }

    /** Does without so much of its memory until it is told otherwise. */
    public synchronized void lend(long bytes) {
        lentBytes = bytes;
        shrink();
    }

    /** Does without the memory that so many replicas take beyond a node's usual ones, for which no budget has room. */
    public synchronized void makeRoomFor(int replicas) {
        replicasBytes = BYTES_OF_A_REPLICA * Math.max(0, replicas - USUAL_REPLICAS);
        shrink();
    }

    private void shrink() {
        memory.limitTo(Math.max(leastBytes, Math.max(0, capacityBytes - lentBytes) - replicasBytes));
        Stream.of(unread, readOnce, readAgain)
                .flatMap(SequencedSet::stream)
                .filter(frame -> !memory.isUsable(frame.slot))
                .toList()
                .forEach(this::evict);
    }

    synchronized long usableBytes() {
        return memory.usableBytes();
    }

    /** How much of the range has yet to be loaded. */
    synchronized long bytesMissing(Path path, long from, long to) {
        trim();
        long missing = 0;
        for (long at = from - from % Frame.BYTES; at < to; at += Frame.BYTES) {
            Frame frame = find(path, at);
            if (frame == null || !frame.loaded.isDone()) {
                missing += Math.min(to, at + Frame.BYTES) - Math.max(from, at);
            }
        }
        return missing;
    }

    /** Whether every frame of the range is loaded or queued. */
    synchronized boolean covers(Path path, long from, long to) {
        for (long at = from - from % Frame.BYTES; at < to; at += Frame.BYTES) {
            if (find(path, at) == null) {
                return false;
            }
        }
        return true;
    }

    /**
     * Makes the frames that a range lacks, and returns its first frame, pinned.
     *
     * @param added gets the new frames, which the caller must have loaded
     */
    synchronized Frame cover(Path path, long fileSize, long from, long to, List<Frame> added) {
        trim();
        Map<Long, Frame> frames = files.computeIfAbsent(path, _ -> new HashMap<>());
        long first = from - from % Frame.BYTES;
        for (long at = first; at < to; at += Frame.BYTES) {
            if (!frames.containsKey(at)) {
                added.add(new Frame(path, at, (int) Math.min(Frame.BYTES, fileSize - at)));
                frames.put(at, added.getLast());
            }
        }
        return Objects.requireNonNull(pin(path, from));
    }

    /** Keeps what it has of the range for one more reader. */
    synchronized void expectReader(Path path, long from, long to) {
        for (long at = from - from % Frame.BYTES; at < to && files.containsKey(path); at += Frame.BYTES) {
            Frame frame = find(path, at);
            if (frame != null && frame.expectedReaders++ == 0) {
                var _ = readOnce.remove(frame) || readAgain.remove(frame);
                markUnread(frame);
            }
        }
    }

    private void markUnread(Frame frame) {
        frame.unreadSinceNanos = nanoTime.getAsLong();
        unread.add(frame);
    }

    private void markRead(Frame frame) {
        frame.expectedReaders = 0;
        var _ = unread.remove(frame) || readOnce.remove(frame);
        (frame.wasPassed ? readAgain : readOnce).addLast(frame);
    }

    /** The frame with this offset, if it is loaded or queued. */
    synchronized @Nullable Frame pin(Path path, long offset) {
        Frame frame = find(path, offset - offset % Frame.BYTES);
        if (frame != null) {
            frame.pins++;
        }
        return frame;
    }

    /** @param isPassed whether the reader has reached the frame's end */
    synchronized void unpin(Frame frame, boolean isPassed) {
        frame.pins--;
        if (!canBeFound(frame)) {
            releaseIfUnused(frame);
        } else if (isPassed) {
            if (--frame.expectedReaders <= 0) {
                markRead(frame);
            }
            frame.wasPassed = true;
        }
        trim();
        notifyAll();
    }

    /**
     * Gives a frame its memory, just before it is loaded. If nobody waits for it and only unread frames could make room, it
     * is dropped instead.
     */
    synchronized boolean allocate(Frame frame) throws InterruptedException {
        while (!tryAllocate(frame)) {
            if (frame.pins == 0) {
                evict(frame);
                return false;
            }
            if (!evictOneOf(unread.reversed())) {
                wait();
            }
        }
        return true;
    }

    synchronized boolean tryAllocate(Frame frame) {
        while ((frame.slot = memory.take()) == FrameMemory.NO_SLOT) {
            if (!evictOneOf(readOnce) && !evictOneOf(readAgain)) {
                return false;
            }
        }
        frame.memory = memory.bytesOf(frame.slot);
        return true;
    }

    /** Lets readers find a frame that was filled from elsewhere than the disk, unless they have another. */
    synchronized void publish(Frame frame, int[] sums) {
        files.computeIfAbsent(frame.path, _ -> new HashMap<>()).putIfAbsent(frame.offset, frame);
        noteLoaded(frame, sums);
    }

    synchronized void noteLoaded(Frame frame, int[] sums) {
        frame.loaded.complete(sums);
        if (canBeFound(frame)) {
            markUnread(frame);
        } else {
            releaseIfUnused(frame);
        }
        notifyAll();
    }

    synchronized void noteFailed(Frame frame, IOException failure) {
        frame.loaded.completeExceptionally(failure);
        evict(frame);
        notifyAll();
    }

    /** The next reader goes to the disk. */
    synchronized void forget(Path path) {
        List.copyOf(files.getOrDefault(path, Map.of()).values()).forEach(this::evict);
    }

    synchronized void evict(Frame frame) {
        Map<Long, Frame> frames = files.get(frame.path);
        if (frames != null && frames.remove(frame.offset, frame) && frames.isEmpty()) {
            files.remove(frame.path);
        }
        var _ = readOnce.remove(frame) || unread.remove(frame) || readAgain.remove(frame);
        releaseIfUnused(frame);
    }

    private void releaseIfUnused(Frame frame) {
        if (frame.pins == 0 && frame.loaded.isDone() && frame.slot != FrameMemory.NO_SLOT) {
            memory.release(frame.slot);
            frame.slot = FrameMemory.NO_SLOT;
            frame.memory = MemorySegment.NULL;
        }
    }

    private void trim() {
        while (!unread.isEmpty() && nanoTime.getAsLong() - unread.getFirst().unreadSinceNanos > UNREAD_LIFE_NANOS) {
            markRead(unread.getFirst());
        }
        long mostFrames = Math.min(cacheBytes, memory.usableBytes()) / Frame.BYTES;
        while (readAgain.size() > MOST_SHARE_READ_AGAIN * (double) mostFrames) {
            readOnce.add(readAgain.removeFirst());
        }
        while (readOnce.size() > mostFrames - readAgain.size()) {
            evict(readOnce.getFirst());
        }
    }

    private boolean evictOneOf(SequencedSet<Frame> frames) {
        for (Frame frame : frames) {
            if (frame.pins == 0) {
                evict(frame);
                return true;
            }
        }
        return false;
    }

    private boolean canBeFound(Frame frame) {
        return frame.equals(find(frame.path, frame.offset));
    }

    private @Nullable Frame find(Path path, long offset) {
        return files.getOrDefault(path, Map.of()).get(offset);
    }
}
