package dev.driftwood.replication.ratis;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.wire.SnapshotPage;
import dev.driftwood.replication.wire.SnapshotReceipt;
import dev.driftwood.replication.witness.LogPosition;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Streams a leader's state to a peer that its log no longer reaches. It sends keys rather than files, so no checkpoint
 * takes up the disk, every block is checked as it is read, and one page is in memory at a time.
 */
record SnapshotSender(
        ReplicaHost host,
        ReplicaDatabase state,
        VoteGuard standing,
        NodeId peer,
        long leaderTerm,
        IntConsumer onPageTaken) {
    private static final Logger log = LoggerFactory.getLogger(SnapshotSender.class);
    private static final int PAGE_BYTES = 512 << 10;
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
        page.setOpening(receipt.getOpening());
        try (ReplicaDatabase.Export export = state.export()) {
            if (export.applied().getIndex() < 0) {
                throw new NotApplied("this replica has yet to apply anything");
            }
            log.info("Sending {} the state of {}", peer, state.context().group());
            page.setTerm(export.applied().getTerm()).setIndex(export.applied().getIndex());
            do {
                page.clearKeys().clearValues().setNumber(page.getNumber() + 1);
                for (int bytes = 0; bytes < PAGE_BYTES && export.hasNext(); ) {
                    var next = export.next();
                    page.addKeys(next.key()).addValues(next.value());
                    bytes += next.key().size() + next.value().size();
                }
                receipt = send(page.setLast(!export.hasNext()));
            } while (!page.getLast() && !isFinal(receipt));
        }
        return receipt;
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
