package dev.driftwood.store.upkeep;

import dev.driftwood.base.PeriodicTask;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.Replica.TableFile;
import dev.driftwood.store.file.LostFileListener;
import dev.driftwood.store.file.UncachedFile;
import dev.driftwood.store.meter.StoreCounter;
import dev.driftwood.store.shard.ShardView.Arrival;
import dev.driftwood.store.wire.StoredFile;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.InstantSource;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Reads all that the node stores, slowly, so that damage is found while other copies are still sound. Files and tables each have a
 * scrubber of their own: a pass over the files takes days, and the tables hold every small object.
 */
final class Scrubber {
    private static final int FILES_PER_TURN = 16;
    private static final int STEP_BYTES = 1 << 20;

    private final StoreMaintenance.Node node;
    private final InstantSource clock;
    private final ByteRateLimiter throttle;
    private final Counter bytes;

    private interface Turn<T> {
        /** Returns whether the pass has further to go. */
        boolean take(T subject, ScrubBookmark bookmark, long position) throws IOException, InterruptedException;
    }

    Scrubber(StoreMaintenance.Node node, InstantSource clock, MeterRegistry meters) {
        this.node = node;
        this.clock = clock;
        this.throttle = new ByteRateLimiter(node::scrubRate);
        this.bytes = StoreCounter.SCRUBBED.in(meters);
    }

    /** It also moves files to the disks where they belong. A shard's bookmark is the serial of the last file read. */
    PeriodicTask.Round ofFiles(LostFileListener losses) {
        return passes(node.shards()::here, shard -> Integer.toString(shard.value()), (shard, bookmark, after) -> {
            List<Arrival> files = node.shards()
                    .readHere(shard, (view, _) -> view.arrivals(after, FILES_PER_TURN))
                    .orElse(List.of());
            for (Arrival arrival : files) {
                scrub(arrival.file(), losses);
            }
            boolean hasMore = files.size() == FILES_PER_TURN;
            bookmark.write(hasMore ? files.getLast().serial() : ScrubBookmark.BETWEEN_PASSES);
            return hasMore;
        });
    }

    /**
     * A group's bookmark is the number of the last table file checked. A pass goes from the latest file to the earliest, so it ends
     * however fast the table is written.
     */
    PeriodicTask.Round ofTables() {
        return passes(
                node.shards()::replicasHere,
                replica -> "table-" + replica.group().value(),
                this::scrubTableFile);
    }

    /** Gives turns to all subjects whose pass is due, until every pass has ended. */
    private <T> PeriodicTask.Round passes(Supplier<Collection<T>> subjects, Function<T, String> nameOf, Turn<T> turn) {
        return () -> {
            for (boolean midPass = true; midPass; ) {
                midPass = false;
                for (T subject : subjects.get()) {
                    var bookmark = new ScrubBookmark(
                            node.shelf().bookmarkOf(nameOf.apply(subject)),
                            node.settings().scrubPause());
                    OptionalLong position = bookmark.read(clock.instant());
                    midPass |= position.isPresent() && turn.take(subject, bookmark, position.getAsLong());
                }
            }
        };
    }

    private void scrub(StoredFile file, LostFileListener losses) throws InterruptedException {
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

    private boolean scrubTableFile(Replica replica, ScrubBookmark bookmark, long last)
            throws IOException, InterruptedException {
        long below = last == ScrubBookmark.BETWEEN_PASSES ? Long.MAX_VALUE : last;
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
            throttle.take(checked.get().bytes());
        }
        return checked.isPresent();
    }
}
