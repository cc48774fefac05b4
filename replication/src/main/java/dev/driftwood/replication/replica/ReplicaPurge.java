package dev.driftwood.replication.replica;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.ratis.RaftReplica;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.state.SpaceReclaimer;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes from a replica's files all that its state no longer has: the log so far, and the deleted rows. Any thread may ask for that, and the
 * thread of the {@link LogCompaction} does it.
 *
 * <p>Why the note can be trusted: it is written only once those files are seen to be gone, and it is kept among the state's own files. So a
 * state that comes from another replica, or from a split, has none, and is purged again.
 */
final class ReplicaPurge {
    private static final Logger log = LoggerFactory.getLogger(ReplicaPurge.class);
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private record Run(long erasure, long lastEntry) {}

    private final ReplicaFolder folder;
    private final ReplicaDatabase state;
    private final RaftReplica raft;
    private final LogCompaction compaction;
    private final SpaceReclaimer rows;
    private final MonotonicClock clock;
    private volatile Run wanted = new Run(0, -1);
    private Optional<Run> underWay = Optional.empty();
    private Deadline nextStep;
    private long purged;

    ReplicaPurge(
            ReplicaFolder folder,
            ReplicaDatabase state,
            RaftReplica raft,
            LogCompaction compaction,
            MonotonicClock clock) {
        this.clock = clock;
        this.nextStep = Deadline.after(clock, Duration.ZERO);
        this.folder = folder;
        this.state = state;
        this.raft = raft;
        this.compaction = compaction;
        this.rows = compaction.deletedRows();
        this.purged = folder.purgedErasure();
    }

    /** @param applied an entry by which the state had dropped all that this erasure covers */
    void askFor(long erasure, long applied) {
        if (erasure > wanted.erasure) {
            wanted = new Run(erasure, applied);
        }
    }

    void advance() throws NotApplied {
        if (wanted.erasure <= purged || !nextStep.hasPassed()) {
            return;
        }
        nextStep = Deadline.after(clock, INTERVAL);
        if (underWay.isEmpty()) {
            Run next = wanted;
            rows.beginPurge();
            underWay = Optional.of(next);
        }
        Run run = underWay.get();
        try {
            if (raft.endSegmentOf(run.lastEntry) || folder.log().hasFileUpTo(run.lastEntry)) {
                compaction.dropTail();
            } else if (!rows.isPurging()) {
                state.whileOpen(() -> folder.notePurged(run.erasure));
                purged = run.erasure;
                underWay = Optional.empty();
            }
        } catch (IOException e) {
            log.warn("The purge of {} will be tried again: {}", folder.group(), e.toString());
        }
    }
}
