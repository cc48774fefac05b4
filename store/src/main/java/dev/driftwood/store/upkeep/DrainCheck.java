package dev.driftwood.store.upkeep;

import dev.driftwood.base.PeriodicTask;
import dev.driftwood.store.wire.Ticket;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The last step of a drain. Once no group names this node, it offers every file on its disks to the voters of that file's shard, and
 * repeats the offer until they can do without it. Only then is the node said to be drained, which is an operator's leave to wipe it.
 */
final class DrainCheck implements PeriodicTask.Round {
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);
    private static final int NEVER = -1;

    private final StoreMaintenance.Node node;
    private final LastCopyHandoff offers;

    /** A later revival may have lost the copies that the check counted on. */
    private volatile int passedAfterRevival = NEVER;

    DrainCheck(StoreMaintenance.Node node, LastCopyHandoff offers) {
        this.node = node;
        this.offers = offers;
    }

    boolean hasPassed() {
        return isDue() && passedAfterRevival == node.shards().lastRevival();
    }

    @Override
    public void run() throws IOException, InterruptedException {
        if (!isDue()) {
            passedAfterRevival = NEVER;
        } else if (!hasPassed()) {
            int revival = node.shards().lastRevival();
            var areAllSpare = new AtomicBoolean(true);
            node.shelf().visit(batch -> areAllSpare.set(areAllSpare.get() && awaitSpare(batch)));
            passedAfterRevival = areAllSpare.get() ? revival : NEVER;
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

    private boolean isDue() {
        return node.shards().haveAllLeft(node.self());
    }
}
