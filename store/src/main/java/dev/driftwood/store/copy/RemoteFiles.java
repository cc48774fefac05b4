package dev.driftwood.store.copy;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.store.meter.StoreCounter;
import dev.driftwood.store.peer.ChunkFetcher;
import dev.driftwood.store.peer.FileService;
import dev.driftwood.store.wire.PullRange;
import dev.driftwood.store.wire.StoredFile;
import dev.driftwood.store.wire.Upstream;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads files that are not on this node's blob store. A chunk comes from the cached copy, or from a fetch that is already
 * under way, or else from a new one; so however many readers want it at once, it crosses the network once.
 *
 * <p>A chunk that was fetched ahead waits in memory only until a reader has passed it, or for two seconds if none
 * does.
 *
 * <p>A hot file is copied whole, a few chunks at a time and in order. Fetching each as it is first asked for would start
 * them all at once, so that none came in time, and would leave the nodes downstream nothing to fetch. Thread-safe.
 */
public final class RemoteFiles implements FileService.CachedCopies, AutoCloseable {
    /** A fetch may outlast the reader that began it, since others may have joined. */
    private static final Duration FETCH_PATIENCE = Duration.ofSeconds(10);

    private static final Duration UNCLAIMED_LIFE = Duration.ofSeconds(2);
    private static final Duration TIDY_INTERVAL = Duration.ofSeconds(1);

    private static final int FILLERS = 4;

    private final ChunkFetcher puller;
    private final FileCache copies;
    private final DownloadTracker tracker;
    private final Budget readAhead;
    private final Counter fromCopy;
    private final Counter fromPeer;
    private final PeriodicTask tidying = new PeriodicTask("store-copies", TIDY_INTERVAL, this::tidy);
    private final Map<Chunk, Fetch> fetches = new ConcurrentHashMap<>();

    private static final class Fetch {
        final CountDownLatch ended = new CountDownLatch(1);
        /** Present if no reader was waiting when it began, and so none has paid for its memory. */
        final Optional<Budget.Lease> lease;

        volatile @Nullable ByteBuffer content;
        volatile Deadline wantedUntil = Deadline.after(FETCH_PATIENCE);

        Fetch(Optional<Budget.Lease> lease) {
            this.lease = lease;
        }
    }

    public RemoteFiles(
            ChunkFetcher puller, FileCache copies, DownloadTracker tracker, Budget readAhead, MeterRegistry meters) {
        this.puller = puller;
        this.copies = copies;
        this.tracker = tracker;
        this.readAhead = readAhead;
        this.fromCopy = StoreCounter.READ.in(meters, "from", "copy");
        this.fromPeer = StoreCounter.READ.in(meters, "from", "peer");
        Gauge.builder("driftwood.store.cached.bytes", copies::reservedBytes)
                .description("The size of the files that this node keeps cached copies of")
                .register(meters);
    }

    public void start() {
        tidying.start();
    }

    public boolean hasCopyAt(StoredFile file, long offset) {
        return isCopied(Chunk.at(file, offset));
    }

    /** Whether the cached copy has all of the range, and can give it without the disk. */
    public boolean isInMemory(StoredFile file, long offset, int length) {
        return copies.of(file)
                .filter(copy -> copy.isInMemory(Chunk.at(file, offset), Chunk.at(file, offset + length - 1)))
                .isPresent();
    }

    public void noteMissed(StoredFile file, long offset, int length) {
        copies.noteMissed(file, offset, length);
        fillIfHot(file);
    }

    public long bytesOnTheWay(StoredFile file) {
        return copies.of(file).map(copy -> copy.bytesOnTheWay(file.getSize())).orElse(0L);
    }

    private void fillIfHot(StoredFile file) {
        copies.ofHot(file).filter(CachedFile::beginFilling).ifPresent(copy -> fill(copy, file));
    }

    /** Every missing chunk counts as under way from now on, so readers wait for its turn. */
    private void fill(CachedFile copy, StoredFile file) {
        Optional<Budget.Lease> lease = readAhead.tryTake((long) FILLERS * FileService.CHUNK_BYTES);
        if (lease.isEmpty()) {
            copy.endFilling();
            return;
        }
        var turns = new ConcurrentLinkedQueue<Runnable>();
        for (long at = 0; at < file.getSize(); at += FileService.CHUNK_BYTES) {
            Chunk chunk = Chunk.at(file, at);
            var fetch = new Fetch(Optional.empty());
            if (!copy.has(chunk) && fetches.putIfAbsent(chunk, fetch) == null) {
                turns.add(() -> run(chunk, fetch));
            }
        }
        Thread.ofVirtual().name("fill").start(() -> {
            try (var _ = lease.get();
                    var fillers = Executors.newVirtualThreadPerTaskExecutor()) {
                for (int i = 0; i < FILLERS; i++) {
                    fillers.execute(() -> Stream.generate(turns::poll)
                            .takeWhile(Objects::nonNull)
                            .forEach(Runnable::run));
                }
            } finally {
                copy.endFilling();
            }
        });
    }

    /** Begins to fetch every chunk that the range touches, as far as the budget goes. Never blocks. */
    public void readAhead(StoredFile file, long from, long to) {
        for (long at = from; at < Math.min(to, file.getSize()); ) {
            Chunk chunk = Chunk.at(file, at);
            if (!isCopied(chunk) && !fetchAhead(chunk)) {
                return;
            }
            at = chunk.end();
        }
    }

    /** Fills {@code into} at one go if the cached copy has all of the range. Otherwise it adds nothing. */
    public boolean readCopied(StoredFile file, long offset, ByteBuffer into) {
        int length = into.remaining();
        boolean done = copies.of(file)
                .filter(copy ->
                        copy.readAcross(Chunk.at(file, offset), Chunk.at(file, offset + length - 1), offset, into))
                .isPresent();
        if (done) {
            var _ = copies.noteRead(file, offset, length);
            fromCopy.increment(length);
        }
        return done;
    }

    /**
     * Fills {@code into} from within one chunk. Returns false, having added nothing, if no node gave the bytes.
     *
     * @param giveUp as in {@link ChunkFetcher#pull}. A shared fetch goes on, and can be joined again
     */
    public boolean read(StoredFile file, long offset, ByteBuffer into, Deadline giveUp, Deadline deadline) {
        int length = into.remaining();
        Chunk chunk = Chunk.at(file, offset);
        Optional<CachedFile> copy = copies.noteRead(file, offset, length);
        if (copy.isPresent() && copy.get().read(chunk, offset, into)) {
            fromCopy.increment(length);
            return true;
        }
        fillIfHot(file);
        boolean done = (copy.isEmpty() && !fetches.containsKey(chunk))
                ? puller.pull(file, offset, length, Optional.empty(), giveUp, deadline)
                        .map(into::put)
                        .isPresent()
                : readShared(chunk, offset, into, giveUp);
        fromPeer.increment(done ? length : 0);
        return done;
    }

    /** Fetches on behalf of a node downstream. Only from nearer the holders, so that no two wait for each other. */
    @Override
    public boolean serve(PullRange range, ByteBuffer into, Deadline deadline) {
        Chunk chunk = Chunk.at(range.getFile(), range.getOffset());
        if (copies.of(chunk.file()).isEmpty() || range.getOffset() + range.getLength() > chunk.end()) {
            return false;
        }
        return copies.noteRead(chunk.file(), range.getOffset(), range.getLength())
                .filter(copy -> copy.read(chunk, range.getOffset(), into)
                        || (upstreamOf(copy, chunk).getDepth() < range.getDepth()
                                && readShared(chunk, range.getOffset(), into, deadline)))
                .isPresent();
    }

    private boolean readShared(Chunk chunk, long offset, ByteBuffer into, Deadline deadline) {
        Fetch fresh = new Fetch(Optional.empty());
        Fetch fetch = begin(chunk, fresh);
        try {
            ByteBuffer content = fetch.ended.await(deadline.remainingNanos(), NANOSECONDS) ? fetch.content : null;
            if (content == null) {
                return false;
            }
            // It may have arrived before the file had a copy to put it in.
            if (keep(chunk, content) || offset + into.remaining() == chunk.end()) {
                forget(chunk, fetch);
            }
            into.put(content.slice((int) (offset - chunk.start()), into.remaining()));
            return true;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    /** Returns false if the budget is used up. */
    private boolean fetchAhead(Chunk chunk) {
        Fetch known = fetches.get(chunk);
        if (known != null) {
            known.wantedUntil = Deadline.after(UNCLAIMED_LIFE);
            return true;
        }
        Optional<Budget.Lease> lease = readAhead.tryTake(chunk.length());
        lease.ifPresent(_ -> begin(chunk, new Fetch(lease)));
        return lease.isPresent();
    }

    /** Returns the chunk's fetch, which is {@code fresh} only if there was none. */
    private Fetch begin(Chunk chunk, Fetch fresh) {
        Fetch earlier = fetches.putIfAbsent(chunk, fresh);
        if (earlier != null) {
            fresh.lease.ifPresent(Budget.Lease::close);
            return earlier;
        }
        Thread.ofVirtual().name("fetch").start(() -> run(chunk, fresh));
        return fresh;
    }

    private void run(Chunk chunk, Fetch fetch) {
        boolean waitInMemory = false;
        try {
            ByteBuffer content = obtain(chunk).orElse(null);
            fetch.content = content;
            fetch.wantedUntil = Deadline.after(UNCLAIMED_LIFE);
            waitInMemory = content != null && !keep(chunk, content) && fetch.lease.isPresent();
        } finally {
            if (!waitInMemory) {
                forget(chunk, fetch);
            }
            fetch.ended.countDown();
        }
    }

    private Optional<ByteBuffer> obtain(Chunk chunk) {
        Deadline deadline = Deadline.after(FETCH_PATIENCE);
        Optional<CachedFile> kept = copies.of(chunk.file());
        return kept.flatMap(copy -> justCopied(copy, chunk).or(() -> fromUpstream(copy, chunk, deadline)))
                .or(() -> {
                    Optional<NodeId> advised = kept.map(
                                    copy -> upstreamOf(copy, chunk).getHolder())
                            .filter(holder -> !holder.isEmpty())
                            .map(NodeId::parse);
                    return puller.pull(chunk.file(), chunk.start(), chunk.length(), advised, deadline, deadline);
                });
    }

    /** An earlier fetch may have ended between a reader's look at the copy and its look at the fetches. */
    private static Optional<ByteBuffer> justCopied(CachedFile copy, Chunk chunk) {
        return Optional.of(chunk)
                .filter(copy::has)
                .map(_ -> ByteBuffer.allocate(chunk.length()))
                .filter(content -> copy.read(chunk, chunk.start(), content))
                .map(ByteBuffer::flip);
    }

    private Optional<ByteBuffer> fromUpstream(CachedFile copy, Chunk chunk, Deadline deadline) {
        Upstream upstream = upstreamOf(copy, chunk);
        if (upstream.getNode().isEmpty()) {
            return Optional.empty();
        }
        PullRange.Builder range = ChunkFetcher.range(chunk.file(), chunk.start(), chunk.length());
        Optional<ByteBuffer> content = puller.pullCopy(
                NodeId.parse(upstream.getNode()),
                range.setDepth(upstream.getDepth()).build(),
                deadline);
        if (content.isEmpty()) {
            copy.abandonUpstream();
        }
        return content;
    }

    private Upstream upstreamOf(CachedFile copy, Chunk chunk) {
        return copy.upstream(() -> tracker.join(chunk.file().getTicket()));
    }

    private boolean keep(Chunk chunk, ByteBuffer content) {
        return copies.of(chunk.file())
                .filter(copy -> copy.has(chunk) || copy.keep(chunk, content))
                .isPresent();
    }

    private boolean isCopied(Chunk chunk) {
        return copies.of(chunk.file()).filter(copy -> copy.has(chunk)).isPresent();
    }

    private void forget(Chunk chunk, Fetch fetch) {
        fetches.remove(chunk, fetch);
        fetch.lease.ifPresent(Budget.Lease::close);
    }

    private void tidy() {
        fetches.forEach((chunk, fetch) -> {
            if (fetch.ended.getCount() == 0 && fetch.wantedUntil.hasPassed()) {
                forget(chunk, fetch);
            }
        });
        copies.dropIdle();
    }

    @Override
    public void close() {
        tidying.close();
    }
}
