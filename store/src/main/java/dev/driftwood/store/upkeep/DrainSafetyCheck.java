package dev.driftwood.store.upkeep;

import dev.driftwood.base.PeriodicTask;
import dev.driftwood.store.file.DiskSet;
import dev.driftwood.store.wire.Ticket;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The last step of a drain. Once no group names this node, it offers every file on its disks to the voters of that file's shard, and
 * repeats the offer until they can do without it. Only then is the node said to be drained, which is an operator's leave to wipe it.
 */
final class DrainSafetyCheck implements PeriodicTask.Round {
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

    private final StoreMaintenance.Node node;
    private final LastCopyHandoff offers;

    private volatile Optional<Premises> passed = Optional.empty();

    /** A pass lasts only as long as these do. A revival may lose the copies that it counted on, and a disk brings files that it never saw. */
    record Premises(int lastRevival, long changesOfDisks, int disksAway) {}

    DrainSafetyCheck(StoreMaintenance.Node node, LastCopyHandoff offers) {
        this.node = node;
        this.offers = offers;
    }

    /** Present once every file on the disks that are in service is spare. */
    Optional<Premises> pass() {
        return passed.filter(then -> isDue() && then.equals(premises()));
    }

    @Override
    public void run() throws IOException, InterruptedException {
        if (!isDue()) {
            passed = Optional.empty();
        } else if (pass().isEmpty()) {
            Premises before = premises();
            var areAllSpare = new AtomicBoolean(true);
            node.shelf().visit(batch -> areAllSpare.set(areAllSpare.get() && awaitSpare(batch)));
            passed = areAllSpare.get() ? Optional.of(before) : Optional.empty();
        }
    }

    /** Returns false if the drain has been cancelled. */
    private boolean awaitSpare(List<Ticket> files) throws InterruptedException {
        var needed = new HashSet<>(files);
        while (isDue()) {
            offers.spareAmong(List.copyOf(needed), node.shards()::votersFor, () -> !isDue())
                    .forEach(needed::remove);
            if (needed.isEmpty()) {
                return true;
            }
            Thread.sleep(RETRY_PAUSE);
        }
        return false;
    }

    private Premises premises() {
        DiskSet disks = node.shelf().disks();
        return new Premises(node.shards().lastRevival(), disks.changes(), disks.outOfService());
    }

    private boolean isDue() {
        return node.shards().haveAllLeft(node.self());
    }
}
