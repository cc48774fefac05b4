package dev.driftwood.store.upkeep;

import dev.driftwood.base.PeriodicTask;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.file.LostFileListener;
import dev.driftwood.store.file.UncachedFile;
import dev.driftwood.store.meter.StoreCounter;
import dev.driftwood.store.shard.ShardView.Arrival;
import dev.driftwood.store.wire.StoredFile;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;

/**
 * Reads every file on the node in turn, slowly, so that damage is found while other copies are still sound. It also moves files
 * to the disks where they belong. A shard's bookmark is the serial of the last file read.
 */
final class Scrubber implements PeriodicTask.Round {
    private static final int FILES_PER_TURN = 16;
    private static final int STEP_BYTES = 1 << 20;

    private final StoreMaintenance.Node node;
    private final LostFileListener losses;
    private final ByteRateLimiter throttle;
    private final Counter bytes;

    Scrubber(StoreMaintenance.Node node, LostFileListener losses, MeterRegistry meters) {
        this.node = node;
        this.losses = losses;
        this.throttle = new ByteRateLimiter(node::scrubRate);
        this.bytes = StoreCounter.SCRUBBED.in(meters);
    }

    @Override
    public void run() throws IOException, InterruptedException {
        for (boolean midPass = true; midPass; ) {
            midPass = false;
            for (ShardId shard : node.shards().here()) {
                midPass |= takeTurn(shard);
            }
        }
    }

    /** Returns whether the shard's pass has further to go. */
    private boolean takeTurn(ShardId shard) throws IOException, InterruptedException {
        var bookmark = new ScrubBookmark(
                node.shelf().bookmarkOf(Integer.toString(shard.value())),
                node.settings().scrubPause());
        OptionalLong after = bookmark.read(Instant.now());
        if (after.isEmpty()) {
            return false;
        }

        List<Arrival> files = node.shards()
                .readHere(shard, (view, _) -> view.arrivals(after.getAsLong(), FILES_PER_TURN))
                .orElse(List.of());
        for (Arrival arrival : files) {
            scrub(arrival.file());
        }
        long next = files.size() < FILES_PER_TURN
                ? ScrubBookmark.BETWEEN_PASSES
                : files.getLast().serial();
        bookmark.write(next);
        return next != ScrubBookmark.BETWEEN_PASSES;
    }

    private void scrub(StoredFile file) throws InterruptedException {
        UncachedFile checked = node.shelf().openInBackground(file);
        try {
            checked.verifyFooter();
            for (long at = 0; at < file.getSize(); at += STEP_BYTES) {
                long length = Math.min(STEP_BYTES, file.getSize() - at);
                throttle.take(length);
                checked.verify(at, length);
                bytes.increment((double) length);
            }
            node.shelf().rebalance(file);
        } catch (IOException failure) {
            losses.report(file, failure);
        }
    }
}
