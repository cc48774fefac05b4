package dev.driftwood.replication.replica;

import dev.driftwood.base.ChecksummedFile;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.FileTree;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.net.transport.CallFailed.Refused;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.state.DamagedReplicaException;
import dev.driftwood.replication.state.OutOfSpaceException;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.state.RocksMemoryBudget;
import dev.driftwood.replication.state.TableScrub;
import dev.driftwood.replication.wire.Applied;
import dev.driftwood.replication.wire.SnapshotPage;
import dev.driftwood.replication.witness.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds a leader's state beside the replica's own, which carries on meanwhile. A new transfer replaces the last, and
 * uses the {@link ReceivedFiles} of earlier ones.
 *
 * <p>Nothing but its end frees the room that a transfer takes. So one that is about to fill the disk is dropped, and begins
 * again only when no other is under way. States that do not fit together therefore arrive one after another.
 */
final class SnapshotReceiver implements AutoCloseable {
    /** Its sender has given up on the last page by then. */
    private static final Duration ABANDONED_AFTER = Duration.ofSeconds(30);

    /** How long a disk with room keeps the files of an abandoned transfer, for a sender that has crashed. */
    private static final Duration RESUMABLE_FOR = Duration.ofMinutes(10);

    /** After a state has not fitted even by itself. It may shrink, or the disk may get room. */
    private static final Duration REST = Duration.ofSeconds(30);

    private static final Logger log = LoggerFactory.getLogger(SnapshotReceiver.class);

    private final ReplicaHost host;
    private final ReplicaFolder folder;
    private final long opening = ThreadLocalRandom.current().nextLong();
    private final MonotonicClock clock;
    private volatile boolean hasFiles;
    private volatile long lastPageAtNanos;
    private volatile boolean isLoading;
    private boolean hasLackedRoom;
    private Deadline restEnd = Deadline.after(Duration.ZERO);
    private long transfer;
    private int lastPage;
    private long loadedBytes;
    private boolean complete;
    private boolean closed;

    SnapshotReceiver(ReplicaHost host, ReplicaFolder folder, MonotonicClock clock) {
        this.host = host;
        this.folder = folder;
        this.clock = clock;
        hasFiles = Files.exists(folder.received());
        lastPageAtNanos = clock.nanos();
    }

    /** What each page must carry. A page says where the leader's log ends, which must cover all that was promised here. */
    long opening() {
        return opening;
    }

    /** It never waits. */
    boolean isUnderWay() {
        return hasFiles;
    }

    /** @param isAlone whether no other replica on this node is being sent its state */
    synchronized void checkMayBegin(boolean isAlone) throws Refused {
        if (host.reserve().isFull() || (hasLackedRoom && !(isAlone && restEnd.hasPassed()))) {
            throw new Refused("this replica waits for room for a snapshot");
        }
    }

    /**
     * @param fileBytes how much of the page's file is here
     * @param whole the entry that the state stands at, once all of it is here and synced
     */
    record Taken(long fileBytes, Optional<LogPosition> whole) {}

    /** A state that is whole takes no more pages, so that it stays so. */
    synchronized Taken add(SnapshotPage page, boolean isAlone) throws Refused, IOException {
        if (closed || complete) {
            throw new Refused("this replica cannot take a snapshot now");
        }
        if (page.getOpening() != opening) {
            throw new Refused("that page is from before this replica was opened");
        }
        isLoading = true;
        try {
            if (!host.reserve().isFull() && (page.getNumber() == 1 || hasRoomFor(page, isAlone))) {
                return load(page);
            }
        } catch (IOException | OutOfSpaceException e) {
            // The disk may have filled since that look.
            if (!OutOfSpaceException.isShownBy(e)) {
                throw e;
            }
        } finally {
            lastPageAtNanos = clock.nanos();
            isLoading = false;
        }
        if (isUnderWay()) {
            log.warn(
                    "The disk has no room for the state of {} beside the old one. It will be sent again",
                    folder.group());
            hasLackedRoom = true;
            restEnd = Deadline.after(isAlone ? REST : Duration.ZERO);
            discard();
        }
        throw new Refused("the disk has no room for a snapshot");
    }

    /** The last of the room is only for one small state. All of it may be compacted once it is opened. */
    private boolean hasRoomFor(SnapshotPage page, boolean isAlone) {
        return host.reserve().hasRoomFor(0)
                || (isAlone && !host.reserve().wouldFill(2 * (loadedBytes + page.getSerializedSize())));
    }

    private Taken load(SnapshotPage page) throws Refused, IOException {
        if (page.getNumber() == 1) {
            hasFiles = true;
            FileTree.delete(folder.incoming());
            Files.createDirectory(folder.incoming());
            transfer = page.getTransfer();
            lastPage = 0;
            loadedBytes = 0;
        }
        if (!hasFiles || page.getTransfer() != transfer || page.getNumber() != lastPage + 1) {
            throw new Refused("that page is not the next of the transfer under way");
        }
        if (page.getLast()) {
            return new Taken(0, Optional.of(finish()));
        }
        long fileBytes = new ReceivedFiles(folder, host.liveness().hasSlowDisk(host.self()))
                .add(page.getFile(), page.getBytes());
        if (fileBytes >= page.getFile().getSize()) {
            verify(folder.incoming().resolve(page.getFile().getName()));
        }
        lastPage++;
        loadedBytes += page.getSerializedSize();
        return new Taken(fileBytes, Optional.empty());
    }

    /** The sender took the file's hash in another read than the one that it checked. */
    private void verify(Path file) throws Refused, IOException {
        try {
            TableScrub.verify(file);
        } catch (RocksDBException | DamagedReplicaException e) {
            discard();
            throw new Refused(file.getFileName() + " fails its check: " + e.getMessage());
        }
    }

    /** A state that cannot be opened must not replace the replica's own. */
    private LogPosition finish() throws Refused, IOException {
        ChecksummedFile.syncFolder(folder.incoming());
        try (var state = new ReplicaDatabase(folder.group(), folder.incoming(), host.memory())) {
            complete = true;
            return new LogPosition(state.applied().getTerm(), state.applied().getIndex());
        } catch (DamagedReplicaException e) {
            discard();
            throw new Refused("those files are no state: " + e.getMessage());
        }
    }

    void discardIfAbandoned() throws IOException {
        boolean hasRoom = hasFiles
                && !host.reserve().isNear()
                && host.reserve().hasRoomFor(RocksMemoryBudget.LARGEST_COMPACTION_BYTES);
        discardIfIdleFor(hasRoom ? RESUMABLE_FOR : ABANDONED_AFTER);
    }

    /** It does not wait for a page that is being written. */
    void discardIfIdleFor(Duration time) throws IOException {
        if (isIdleFor(time)) {
            synchronized (this) {
                if (isIdleFor(time)) {
                    discard();
                }
            }
        }
    }

    private boolean isIdleFor(Duration time) {
        return isUnderWay() && !isLoading && clock.nanos() - lastPageAtNanos >= time.toNanos();
    }

    /** Takes the state from the frozen parent on this node instead. Returns its entry, if it is now whole and synced. */
    synchronized Optional<LogPosition> seedFrom(ReplicaDatabase parent, ShardId child) throws IOException, NotApplied {
        if (closed || complete || host.reserve().isFull()) {
            return Optional.empty();
        }
        discard();
        Optional<Applied> seed = parent.seed(child, folder.incoming(), host.machines());
        complete = seed.isPresent();
        if (!complete) {
            discard();
        }
        return seed.map(entry -> new LogPosition(entry.getTerm(), entry.getIndex()));
    }

    /** Forgets the transfer, whole or not. */
    synchronized void discard() throws IOException {
        if (!closed) {
            hasFiles = false;
            complete = false;
            FileTree.delete(folder.received());
            FileTree.delete(folder.incoming());
        }
    }

    /** Leaves the files. */
    @Override
    public synchronized void close() {
        closed = true;
    }
}
