package dev.driftwood.store.upkeep;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.file.DiskSet;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.shard.ShardView;
import dev.driftwood.store.shard.ShardView.KeptDelete;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.RefusedUpload;
import dev.driftwood.store.wire.ShardState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives up the oldest kept deletes of the shards in which this node votes, and only as many as its disks lack room for.
 *
 * <p><b>Why no more go.</b> Room returns long after a release, so what is on its way counts as free. A kept delete is first released,
 * then dropped, and then its files are collected or its rows compacted. The deletes are listed before the collector's pass and the disks are measured after it,
 * so one that moves on meanwhile is counted at least once.
 *
 * <p>An upload that was refused counts as if it had been stored, but only against the deletes of its own bucket, and not if even
 * those would not make room for it. A shard releases in order, so the first delete of another bucket ends that.
 */
final class KeptDeleteRelease {
    private static final Logger log = LoggerFactory.getLogger(KeptDeleteRelease.class);
    private static final Duration PROPOSAL_PATIENCE = Duration.ofSeconds(5);
    private static final int PAGE = 256;

    /** Bounds the memory of one pass. The next goes on. */
    private static final int MOST_CANDIDATES = 1 << 16;

    private final NodeId self;
    private final ShardClient shards;
    private final Lack lack;
    private final MonotonicClock clock;
    private final List<Candidate> oldestFirst = new ArrayList<>();
    private long releasedBytes;

    /** A large file that is being deleted takes room for a moment and is in no folder. So a lack must show after two passes in a row. */
    private long lackedBytes;

    private RefusedUpload upload = RefusedUpload.getDefaultInstance();
    private long lackedWithUpload;

    /** See {@link DiskSet#lackingBytes}. */
    interface Lack {
        long bytes(long comingFileBytes, long wastedTableBytes);
    }

    private record Candidate(ShardId shard, long serial, long bytes, boolean isOfTheUpload) {}

    private record Queue(ShardId shard, long releasedThrough, Deque<KeptDelete> page) {}

    KeptDeleteRelease(NodeId self, ShardClient shards, Lack lack, MonotonicClock clock) {
        this.self = self;
        this.shards = shards;
        this.lack = lack;
        this.clock = clock;
    }

    void beforePass() {
        oldestFirst.clear();
        releasedBytes = 0;
        if (lackedWithUpload <= 0) {
            return;
        }
        var queues = new PriorityQueue<Queue>(
                Comparator.comparingLong(queue -> queue.page().getFirst().deletedMillis()));
        for (ShardId shard : shards.here()) {
            // A newcomer without room is sent away.
            shards.readHere(
                            shard,
                            (view, context) -> context.roster().voters().contains(self)
                                    ? queueOf(shard, view)
                                    : Optional.<Queue>empty())
                    .flatMap(queue -> queue)
                    .ifPresent(queues::add);
        }
        for (long bytes = 0, ownBytes = 0; !queues.isEmpty(); ) {
            Queue queue = queues.remove();
            KeptDelete next = queue.page().removeFirst();
            boolean isOwn = next.name().startsWith(upload.getBucket() + "/");
            if (next.serial() <= queue.releasedThrough()) {
                releasedBytes += next.bytes();
            } else if ((bytes < lackedBytes || (isOwn && ownBytes < lackedWithUpload))
                    && oldestFirst.size() < MOST_CANDIDATES) {
                bytes += next.bytes();
                ownBytes += isOwn ? next.bytes() : 0;
                oldestFirst.add(new Candidate(queue.shard(), next.serial(), next.bytes(), isOwn));
            } else {
                continue;
            }
            if (queue.page().isEmpty()) {
                shards.readHere(queue.shard(), (view, _) -> view.keptDeletes(next.serial(), PAGE))
                        .ifPresent(queue.page()::addAll);
            }
            if (!queue.page().isEmpty()) {
                queues.add(queue);
            }
        }
    }

    private Optional<Queue> queueOf(ShardId shard, ShardView view) {
        ShardState state = view.state();
        releasedBytes += state.getDroppedInlineBytes();
        var page = new ArrayDeque<>(view.keptDeletes(state.getDeletesDropped(), PAGE));
        return Optional.of(new Queue(shard, state.getDeletesReleased(), page)).filter(_ -> !page.isEmpty());
    }

    /**
     * @param unnamedBytes of the files that no version names, and that the pass could not yet delete
     * @param refused an upload that has been refused since the last pass, or one of no bytes
     */
    void afterPass(long unnamedBytes, RefusedUpload refused) {
        long wasted = wastedTableBytes();
        LongUnaryOperator lackWith = coming -> lack.bytes(coming, wasted) - unnamedBytes;
        long lacking = lackWith.applyAsLong(0);
        long measured = Math.min(lacking, lackedBytes) - releasedBytes;
        long wanted = Math.min(lackWith.applyAsLong(upload.getBytes()), lackedWithUpload) - releasedBytes;
        List<Candidate> chosen = choose(measured, wanted);
        if (bytesOf(chosen) < wanted) {
            chosen = choose(measured, measured);
        }
        lackedBytes = lacking;
        upload = refused;
        lackedWithUpload = lackWith.applyAsLong(refused.getBytes());
        oldestFirst.clear();
        if (!chosen.isEmpty()) {
            log.warn("The disks lack {} bytes, so the oldest deletes can soon no longer be undone", bytesOf(chosen));
        }
        Map<ShardId, Long> through = new HashMap<>();
        chosen.forEach(next -> through.put(next.shard(), next.serial()));
        through.forEach(this::release);
    }

    /** The oldest of any bucket for what the disks lack, and then those of the upload's. */
    private List<Candidate> choose(long measuredBytes, long wantedBytes) {
        List<Candidate> chosen = new ArrayList<>();
        Set<ShardId> ended = new HashSet<>();
        long bytes = 0;
        for (Candidate next : oldestFirst) {
            if (bytes < measuredBytes
                    || (bytes < wantedBytes && next.isOfTheUpload() && !ended.contains(next.shard()))) {
                chosen.add(next);
                bytes += next.bytes();
            } else {
                ended.add(next.shard());
            }
        }
        return chosen;
    }

    private static long bytesOf(List<Candidate> some) {
        return some.stream().mapToLong(Candidate::bytes).sum();
    }

    /** A table keeps its dropped rows until they are worth a rewrite, which may be days away. */
    private long wastedTableBytes() {
        long bytes = 0;
        for (Replica replica : shards.replicasHere()) {
            try {
                bytes += replica.wastedTableBytes();
            } catch (NotApplied _) {
                // It has closed.
            }
        }
        return bytes;
    }

    private void release(ShardId shard, long serial) {
        try {
            shards.propose(
                    shard,
                    Command.newBuilder().setReleaseDeletesThrough(serial).build(),
                    Deadline.after(clock, PROPOSAL_PATIENCE));
        } catch (NotApplied | OutcomeUnknown failure) {
            log.debug("{} is asked again after the next pass: {}", shard, failure.toString());
        }
    }
}
