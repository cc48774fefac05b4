package dev.driftwood.store.upkeep;

import static java.util.stream.Collectors.groupingBy;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.file.DeletionFence;
import dev.driftwood.store.meter.StoreCounter;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.wire.Ticket;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the files that nobody can need: those of collected versions, of uploads that never committed, and of shards
 * that have left this node. It decides nothing by its own clock that a slow writer could be hurt by: see
 * {@link dev.driftwood.store.shard.ObjectMachine}, {@link DeletionFence} and {@link LastCopyHandoff}.
 */
final class UnreferencedFileCollector implements PeriodicTask.Round {
    private static final Logger log = LoggerFactory.getLogger(UnreferencedFileCollector.class);
    private static final Duration QUERY_PATIENCE = Duration.ofSeconds(5);

    /** Looking at the files takes at most one part in this many of a core, unless that would keep garbage for too long. */
    private static final int REST_PER_WORK = 50;

    /** Handing over a large shard takes long, and must not keep the others' garbage from being collected. */
    private static final Duration LONGEST_TURN = Duration.ofSeconds(30);

    private final StoreMaintenance.Node node;
    private final LastCopyHandoff offers;
    private final Counter collected;
    private final KeptDeleteRelease keptDeletes;

    /** For each range that this pass has found files of but no replica: the hashes whose files may go, if any. */
    private final Map<HashRange, Optional<Departure>> absent = new HashMap<>();

    private long unnamedBytes;
    private long waitingNanos;
    private long restedNanos;

    /**
     * @param disowned the range of a shard that, after the doubt began, did not name this node
     * @param turn when the rest of its files are left to the next pass
     */
    private record Departure(DeletionFence.Doubt doubt, HashRange disowned, Set<NodeId> voters, Deadline turn) {}

    /** @param garbage those that no version can come to name */
    private record Unnamed(List<Ticket> all, List<Ticket> garbage) {}

    UnreferencedFileCollector(StoreMaintenance.Node node, LastCopyHandoff offers, MeterRegistry meters) {
        this.node = node;
        this.offers = offers;
        this.keptDeletes = new KeptDeleteRelease(
                node.self(), node.shards(), node.shelf().disks()::lackingBytes, MonotonicClock.SYSTEM);
        this.collected = StoreCounter.COLLECTED.in(meters);
    }

    @Override
    public void run() throws IOException, InterruptedException {
        // Without a map all hashes look like one range, and so they do to a shard that has never split.
        if (!node.shards().areKnown()) {
            return;
        }
        long start = System.nanoTime();
        waitingNanos = 0;
        restedNanos = 0;
        unnamedBytes = 0;
        absent.clear();
        keptDeletes.beforePass();
        node.shelf()
                .dropStalledChunks(ShardClockTicker.periodFor(node.settings()).multipliedBy(2));
        node.shelf().visit(batch -> {
            for (var part : batch.stream().collect(groupingBy(this::rangeOf)).entrySet()) {
                sweep(part.getKey(), part.getValue());
            }
            // A hand-over has only its turn.
            if (absent.values().stream().allMatch(Optional::isEmpty)) {
                rest(start);
            }
        });
        node.custody().doubtOnly(absent.keySet());
        long measured = System.nanoTime();
        keptDeletes.afterPass(unnamedBytes, node.shelf().disks().takeRefused());
        waitingNanos += System.nanoTime() - measured;
        rest(start);
    }

    /** It rests as it goes, since a burst of short-lived objects would have the JVM enlarge its heap for good. */
    private void rest(long passBeganAt) throws InterruptedException {
        long start = System.nanoTime();
        long earned = (start - passBeganAt - waitingNanos - restedNanos) * REST_PER_WORK;
        // A pass that was held up by a stall or a pause looks like a great deal of work.
        Thread.sleep(
                Duration.ofNanos(Math.min(earned, node.settings().keepReplaced().toNanos()) - restedNanos));
        restedNanos += System.nanoTime() - start;
    }

    private void sweep(HashRange range, List<Ticket> files) throws IOException {
        Optional<Unnamed> unnamed = node.shards().readHere(node.shards().of(files.getFirst()), (view, _) -> {
            List<Ticket> all = files.stream().filter(file -> !view.names(file)).toList();
            return new Unnamed(all, view.garbageAmong(all));
        });
        long start = System.nanoTime();
        if (unnamed.isPresent()) {
            for (Ticket file : unnamed.get().garbage()) {
                collected.increment(node.shelf().delete(file) ? 1 : 0);
            }
            unnamedBytes += unnamed.get().all().stream()
                    .mapToLong(node.shelf()::lengthOf)
                    .sum();
        } else {
            Optional<Departure> departure = absent.computeIfAbsent(range, this::departureFrom);
            if (departure.isPresent()) {
                dropSpare(files, departure.get());
            }
        }
        waitingNanos += System.nanoTime() - start;
    }

    private void dropSpare(List<Ticket> files, Departure departure) throws IOException {
        List<Ticket> disowned = files.stream()
                .filter(file -> departure.disowned().contains(new KeyHash(file.getKeyHash())))
                .toList();
        for (Ticket file : offers.spareAmong(disowned, _ -> departure.voters(), departure.turn()::hasPassed)) {
            node.custody().drop(file, departure.doubt());
        }
    }

    /** The files stay for a while, for readers with old maps and in case this node is asked back. */
    private Optional<Departure> departureFrom(HashRange range) {
        DeletionFence.Doubt doubt = node.custody().doubt(range);
        if (System.nanoTime() - doubt.sinceNanos()
                < node.settings().keepReplaced().toNanos()) {
            return Optional.empty();
        }
        var first = new KeyHash(range.first());
        try {
            ShardClient.Status status = node.shards().status(first, Deadline.after(QUERY_PATIENCE));
            if (!status.roster().names(node.self())) {
                log.info(
                        "Deleting the files that {} can do without, since it has left this node",
                        node.shards().of(first));
                return Optional.of(
                        new Departure(doubt, status.range(), status.roster().voters(), Deadline.after(LONGEST_TURN)));
            }
        } catch (StoreException.Unavailable _) {
            // It may be a member, as below.
        }
        node.custody().claim(range);
        return Optional.empty();
    }

    private HashRange rangeOf(Ticket file) {
        return node.shards().rangeAround(new KeyHash(file.getKeyHash()));
    }
}
