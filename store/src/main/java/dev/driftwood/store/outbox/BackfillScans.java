package dev.driftwood.store.outbox;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.EventQueue;
import dev.driftwood.store.wire.Stage;
import dev.driftwood.store.wire.Version;
import dev.driftwood.store.wire.Walk;
import dev.driftwood.store.wire.WalkProgress;
import dev.driftwood.store.wire.WalkState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;

/**
 * Queues an event for each object that a shard already has. The shard goes through its own names in order, a little ahead of the
 * deliveries, so nothing is listed and the queue stays short however many objects there are.
 *
 * <h2>Why each object gets exactly one event</h2>
 *
 * <ol>
 *   <li><b>The cursor moves in the command that queues the events.</b> A repeated or late command only takes the next step. After a
 *       split, each half goes on from the same cursor with its own names.
 *   <li><b>No clock says what was there before.</b> A shard has a generation, which only rises, and each version records it. A job is
 *       given one above every shard's, and is saved only after all have been raised to that. So whatever existed before is of an
 *       earlier generation, and nothing that the job creates is. A commit's writes exist once it is decided, but get their generation as
 *       they are applied, so those that have been committed are applied first.
 *   <li><b>A trigger's walk leaves no gap.</b> The command that begins it raises the generation, and from then on the shard queues the
 *       trigger's changes even if their writer has not heard of it. Writers name a new trigger only once every shard has begun. So a
 *       version is either walked or queued by its write.
 * </ol>
 */
public final class BackfillScans {
    /** A step fills the queue up to this. */
    public static final int MAX_WAITING = 256;

    /** Bounds how long a step holds up the writes behind it. */
    static final int NAMES_AT_ONCE = 1024;

    /** The current versions of the shard that is applying a command. */
    public interface Heads {
        /** Offers those with the prefix that follow the name, in order, until one is declined. Returns whether none was. */
        boolean visit(Table callers, String prefix, ByteString after, BiPredicate<ByteString, Version> visitor);
    }

    private final Table table;
    private final HashRange range;
    private final Heads heads;
    private final Outbox outbox;

    BackfillScans(Table table, HashRange range, Heads heads) {
        this.table = table;
        this.range = range;
        this.heads = heads;
        outbox = new Outbox(table);
    }

    void raiseGeneration(long least) {
        WalkState state = outbox.walkState();
        save(state.toBuilder().setGeneration(Math.max(state.getGeneration(), least)));
    }

    void advance(Walk walk) {
        EventQueue queue = outbox.queue(walk.getSubscription());
        WalkProgress.Builder progress = queue.hasWalk() ? queue.getWalk().toBuilder() : begin(walk);
        int counted = move(progress.getCountedBuilder(), walk, progress.getGeneration(), NAMES_AT_ONCE)
                .size();
        long room = MAX_WAITING - outbox.count(walk.getSubscription(), Stage.WAITING);
        List<Event> events = move(progress.getQueuedBuilder(), walk, progress.getGeneration(), room);
        events.forEach(event -> outbox.publish(event, List.of(walk.getSubscription())));
        progress.setUnqueued(
                progress.getQueued().getIsAtEnd() ? 0 : Math.max(0, progress.getUnqueued() + counted - events.size()));
        outbox.save(outbox.queue(walk.getSubscription()).toBuilder().setWalk(progress));
    }

    private WalkProgress.Builder begin(Walk walk) {
        long generation = walk.getGeneration();
        if (generation == 0) {
            WalkState state = outbox.walkState();
            generation = state.getGeneration() + 1;
            save(state.toBuilder().addWatching(walk));
        }
        // A job's has been raised already, unless a revival has lost that.
        raiseGeneration(generation);
        return WalkProgress.newBuilder().setGeneration(generation);
    }

    /** Moves the cursor past at most so many of the walk's objects, and returns their events. */
    private List<Event> move(WalkProgress.Cursor.Builder cursor, Walk walk, long generation, long atMost) {
        List<Event> events = new ArrayList<>();
        if (cursor.getIsAtEnd()) {
            return events;
        }
        var seen = new AtomicInteger();
        cursor.setIsAtEnd(heads.visit(table, walk.getFilter().getPrefix(), cursor.getAfter(), (name, version) -> {
            if (events.size() >= atMost || seen.getAndIncrement() == NAMES_AT_ONCE) {
                return false;
            }
            cursor.setAfter(name);
            if ((walk.getGeneration() == 0 ? version.getWrittenIn() : version.getCreatedIn()) < generation
                    && EventFilters.coversName(walk.getFilter(), name.toStringUtf8())
                    && range.contains(KeyHash.of(name.toByteArray()))) {
                events.add(Event.newBuilder()
                        .setObjectBytes(name)
                        .setVersion(version.getNumber())
                        .setWrittenMillis(version.getModifiedMillis())
                        .setIsWalked(true)
                        .build());
            }
            return true;
        }));
        return events;
    }

    void end(long subscription) {
        outbox.save(outbox.queue(subscription).toBuilder().clearWalk());
        WalkState state = outbox.walkState();
        save(state.toBuilder()
                .clearWatching()
                .addAllWatching(state.getWatchingList().stream()
                        .filter(walk -> walk.getSubscription() != subscription)
                        .toList()));
    }

    /** Each half counts again what is left of its own. */
    void noteSplit() {
        for (EventQueue queue : outbox.queues()) {
            if (queue.hasWalk()) {
                WalkProgress.Builder progress = queue.getWalk().toBuilder();
                if (!range.contains(new KeyHash(progress.getCompletedAtHash()))) {
                    progress.clearCompleted();
                }
                outbox.save(queue.toBuilder()
                        .setWalk(progress.setCounted(progress.getQueued()).clearUnqueued()));
            }
        }
    }

    private void save(WalkState.Builder state) {
        table.put(OutboxView.WALKS, state.build().toByteString());
    }
}
