package dev.driftwood.replication.ratis;

import com.google.protobuf.UnsafeByteOperations;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.state.OutOfSpaceException;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.state.StateCheckpoint;
import dev.driftwood.replication.wire.SnapshotPage;
import dev.driftwood.replication.wire.SnapshotReceipt;
import dev.driftwood.replication.witness.LogPosition;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a leader's state to a peer that its log no longer reaches, as the files of a checkpoint. The peer says how much it
 * has of each, by its hash, so a transfer that was cut short goes on where it stopped. One page is in memory at a time.
 */
record SnapshotSender(
        ReplicaHost host,
        ReplicaDatabase state,
        Path checkpoints,
        VoteGuard standing,
        NodeId peer,
        long leaderTerm,
        IntConsumer onPageTaken) {
    private static final Logger log = LoggerFactory.getLogger(SnapshotSender.class);
    private static final int PAGE_BYTES = 512 << 10;

    /** What a slow disk is sent. Pages start at this size and double, since a disk that has been spared looks quick. */
    private static final int SHORTEST_PAGE_BYTES = 32 << 10;

    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(20);

    /** The receipt says that the peer holds the entry, unless it has moved on to a later term. */
    SnapshotReceipt bringUpTo(LogPosition entry) throws CallFailed, NotApplied {
        // A newcomer that kept answering would keep its change of members open, and so this replica in the lead.
        if (state.isDamaged()) {
            throw new NotApplied("this state is damaged");
        }
        SnapshotPage.Builder page = SnapshotPage.newBuilder()
                .setGroup(state.context().group().value())
                .setLeaderTerm(leaderTerm)
                .setTransfer(ThreadLocalRandom.current().nextLong())
                .setTerm(entry.term())
                .setIndex(entry.index());
        SnapshotReceipt receipt = send(page);
        if (isFinal(receipt)) {
            return receipt;
        }
        if (state.bearsDamage()) {
            throw new NotApplied("a file of this state would fail its check");
        }
        page.setOpening(receipt.getOpening());
        if (state.applied().getIndex() < 0 || host.reserve().isExhausted()) {
            throw new NotApplied("this replica has yet to apply anything, or has no room for a checkpoint");
        }
        log.info("Sending {} the state of {}", peer, state.context().group());
        try (var checkpoint = new StateCheckpoint(state, checkpoints.resolve(Long.toHexString(page.getTransfer())))) {
            for (Path file : checkpoint.create(host.memory())) {
                receipt = sendFile(file, page.setFile(checkpoint.describe(file)));
                if (isFinal(receipt)) {
                    return receipt;
                }
            }
        } catch (IOException | OutOfSpaceException e) {
            throw new NotApplied("cannot make or read a checkpoint: " + e);
        }
        return sendNext(page.clearFile().clearBytes().setLast(true));
    }

    private SnapshotReceipt sendFile(Path path, SnapshotPage.Builder page) throws CallFailed, IOException {
        long size = page.getFile().getSize();
        SnapshotReceipt receipt = sendNext(page.clearBytes());
        try (var file = new RandomAccessFile(path.toFile(), "r")) {
            int pageBytes = SHORTEST_PAGE_BYTES;
            while (!isFinal(receipt) && receipt.getFileBytes() < size) {
                byte[] bytes = new byte[(int) Math.min(pageBytes, size - receipt.getFileBytes())];
                file.seek(receipt.getFileBytes());
                file.readFully(bytes);
                receipt = sendNext(page.setBytes(UnsafeByteOperations.unsafeWrap(bytes)));
                pageBytes = host.liveness().hasSlowDisk(peer)
                        ? SHORTEST_PAGE_BYTES
                        : Math.min(longestPageBytes(), 2 * pageBytes);
            }
        }
        return receipt;
    }

    private int longestPageBytes() {
        return Math.clamp(host.logMemory().messageBytes(), SHORTEST_PAGE_BYTES, PAGE_BYTES);
    }

    private SnapshotReceipt sendNext(SnapshotPage.Builder page) throws CallFailed {
        return send(page.setNumber(page.getNumber() + 1));
    }

    private boolean isFinal(SnapshotReceipt receipt) {
        return receipt.getHolds() || receipt.getTerm() > leaderTerm;
    }

    private SnapshotReceipt send(SnapshotPage.Builder page) throws CallFailed {
        LogPosition end = standing.end();
        page.setLastTerm(end.term()).setLastIndex(end.index());
        SnapshotReceipt receipt =
                host.transport().call(peer, RaftReplica.SNAPSHOT, page.build(), Deadline.after(PAGE_TIMEOUT));
        onPageTaken.accept(page.getNumber());
        return receipt;
    }
}
