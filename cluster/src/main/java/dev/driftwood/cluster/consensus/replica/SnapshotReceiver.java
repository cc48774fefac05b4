package dev.driftwood.cluster.consensus.replica;

import dev.driftwood.cluster.FileTree;
import dev.driftwood.cluster.consensus.NotApplied;
import dev.driftwood.cluster.consensus.ratis.ReplicaHost;
import dev.driftwood.cluster.consensus.state.State;
import dev.driftwood.cluster.consensus.wire.Applied;
import dev.driftwood.cluster.consensus.wire.SnapshotPage;
import dev.driftwood.cluster.consensus.witness.LogPosition;
import dev.driftwood.cluster.map.ShardId;
import dev.driftwood.cluster.transport.CallFailed.Refused;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Builds a leader's state beside the replica's own, which carries on meanwhile. A new transfer replaces the last. */
final class SnapshotReceiver implements AutoCloseable {
    private final ReplicaHost host;
    private final ReplicaFolder folder;
    private final long opening = ThreadLocalRandom.current().nextLong();
    private @Nullable State incoming;
    private long transfer;
    private int lastPage;
    private boolean complete;
    private boolean closed;

    SnapshotReceiver(ReplicaHost host, ReplicaFolder folder) {
        this.host = host;
        this.folder = folder;
    }

    /** What each page must carry. A page says where the leader's log ends, which must cover all that was promised here. */
    long opening() {
        return opening;
    }

    /** Returns whether the state is now whole and synced. It then takes no more pages, so that it stays so. */
    synchronized boolean add(SnapshotPage page) throws Refused, IOException, NotApplied {
        if (closed || complete || host.reserve().isFull()) {
            throw new Refused("this replica cannot take a snapshot now");
        }
        if (page.getOpening() != opening) {
            throw new Refused("that page is from before this replica was opened");
        }
        if (page.getNumber() == 1) {
            discard();
            incoming = new State(folder.group(), folder.incoming(), host.memory());
            transfer = page.getTransfer();
            lastPage = 0;
        }
        if (incoming == null || page.getTransfer() != transfer || page.getNumber() != lastPage + 1) {
            throw new Refused("that page is not the next of the transfer under way");
        }
        incoming.load(page.getKeysList(), page.getValuesList());
        lastPage++;
        if (page.getLast()) {
            incoming.flush();
            closeIncoming();
            complete = true;
        }
        return complete;
    }

    /** Takes the state from the frozen parent on this node instead. Returns its entry, if it is now whole and synced. */
    synchronized Optional<LogPosition> seedFrom(State parent, ShardId child) throws IOException, NotApplied {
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
            closeIncoming();
            complete = false;
            FileTree.delete(folder.incoming());
        }
    }

    /** Leaves the files. */
    @Override
    public synchronized void close() {
        closed = true;
        closeIncoming();
    }

    private void closeIncoming() {
        if (incoming != null) {
            incoming.close();
            incoming = null;
        }
    }
}
