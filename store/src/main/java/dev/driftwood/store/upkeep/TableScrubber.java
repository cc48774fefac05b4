package dev.driftwood.store.upkeep;

import dev.driftwood.base.PeriodicTask;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.Replica.TableFile;
import dev.driftwood.store.meter.StoreCounter;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.InstantSource;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * Checks the table of every replica on the node, slowly, since most rows are seldom read and they hold every small object.
 * It runs beside the {@link Scrubber} of files, whose pass takes days.
 *
 * <p>A group's bookmark is the number of the last table file checked. A pass goes from the latest file to the earliest, so
 * it ends however fast the table is written.
 */
final class TableScrubber implements PeriodicTask.Round {
    private final StoreMaintenance.Node node;
    private final InstantSource clock;
    private final ByteRateLimiter rate;
    private final Counter bytes;

    TableScrubber(StoreMaintenance.Node node, InstantSource clock, MeterRegistry meters) {
        this.node = node;
        this.clock = clock;
        this.rate = new ByteRateLimiter(node::scrubRate);
        this.bytes = StoreCounter.SCRUBBED.in(meters);
    }

    @Override
    public void run() throws IOException, InterruptedException {
        for (boolean midPass = true; midPass; ) {
            midPass = false;
            for (Replica replica : node.shards().replicasHere()) {
                midPass |= takeTurn(replica);
            }
        }
    }

    /** Returns whether the replica's pass has further to go. */
    private boolean takeTurn(Replica replica) throws IOException, InterruptedException {
        var bookmark = new ScrubBookmark(
                node.shelf().bookmarkOf("table-" + replica.group().value()),
                node.settings().scrubPause());
        OptionalLong last = bookmark.read(clock.instant());
        if (last.isEmpty()) {
            return false;
        }
        long below = last.getAsLong() == ScrubBookmark.BETWEEN_PASSES ? Long.MAX_VALUE : last.getAsLong();
        var check = new FutureTask<>(() -> replica.scrubTableFile(below));
        Thread.ofPlatform().name("table-scrub").daemon().start(check);
        Optional<TableFile> checked;
        try {
            checked = check.get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof NotApplied) {
                return false;
            }
            throw new IllegalStateException("cannot scrub the table of " + replica.group(), e.getCause());
        }
        bookmark.write(checked.map(TableFile::number).orElse(ScrubBookmark.BETWEEN_PASSES));
        if (checked.isPresent()) {
            bytes.increment((double) checked.get().bytes());
            rate.take(checked.get().bytes());
        }
        return checked.isPresent();
    }
}
