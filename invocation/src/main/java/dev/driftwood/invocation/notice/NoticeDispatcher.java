package dev.driftwood.invocation.notice;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Notice;
import dev.driftwood.invocation.wire.NoticeChanges;
import dev.driftwood.invocation.wire.NoticeChanges.Change;
import dev.driftwood.invocation.wire.NoticeLane;
import dev.driftwood.invocation.wire.SendPosition;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.HashRange;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Posts the due notices of the shards that this node leads, and commits what became of them in batches. A lane may have one post in
 * flight, and one more for each that has succeeded since the last failure, so a dead receiver takes hardly any of the node's room.
 *
 * <p>All its state is soft. A notice whose result is lost is posted again.
 */
final class NoticeDispatcher {
    private static final Logger log = LoggerFactory.getLogger(NoticeDispatcher.class);
    static final int MAX_POSTS_IN_A_LANE = 16;
    private static final int MAX_POSTS = 256;
    private static final long MAX_BYTES = 8 << 20;

    /** A lane that has this much in flight begins no further post. */
    private static final long BYTES_OF_A_LANE = MAX_BYTES / 32;

    private static final int LANES_AT_ONCE = 64;

    /** Bounds the results that wait for a slow shard, and so the size of its command. */
    private static final int MAX_UNSETTLED = 128;

    private static final class Window {
        int size = 1;
        int posts;
        long bytes;
    }

    private static final class Home {
        final Set<SendPosition> unsettled = new HashSet<>();
        final List<Change> results = new ArrayList<>();
        OptionalLong lastLane = OptionalLong.empty();
        boolean isCommitting;
    }

    private final NoticeSender sender;
    private final GroupCalls groups;
    private final InstantSource clock;
    private final Supplier<Deadline> patience;
    private final Executor tasks;
    private final Map<GroupId, Home> homes = new HashMap<>();
    private final Cache<Long, Window> windows =
            Caffeine.newBuilder().maximumSize(4096).executor(Runnable::run).build();
    private final Window ofNode = new Window();
    private int rounds;

    NoticeDispatcher(
            NoticeSender sender, GroupCalls groups, InstantSource clock, Supplier<Deadline> patience, Executor tasks) {
        this.sender = sender;
        this.groups = groups;
        this.clock = clock;
        this.patience = patience;
        this.tasks = tasks;
    }

    /** Starts what may be started. It never waits. */
    synchronized void dispatch(List<Replica> led) {
        List<Replica> inTurn = new ArrayList<>(led);
        Collections.rotate(inTurn, rounds++);
        for (Replica shard : inTurn) {
            Home home = homes.computeIfAbsent(shard.group(), _ -> new Home());
            try {
                home.lastLane = shard.read(
                        NoticeMachine.ID, (table, context) -> dispatch(home, new NoticeTable(table), context.range()));
            } catch (NotApplied _) {
                // The replica has just closed.
            }
        }
        homes.forEach(this::commitResults);
        homes.values().removeIf(home -> home.unsettled.isEmpty() && home.lastLane.isEmpty());
    }

    /** Returns the lane after which the next round goes on, if this one did not reach the last. */
    private OptionalLong dispatch(Home home, NoticeTable table, HashRange range) {
        long now = clock.millis();
        List<NoticeLane> lanes = table.lanes(home.lastLane, LANES_AT_ONCE);
        for (NoticeLane lane : lanes) {
            Window window = windows.get(lane.getId(), _ -> new Window());
            // Only a clock that was far ahead puts a notice off for longer than the longest pause.
            Stream.concat(
                            table.due(lane.getId(), lane.getFirstDueMillis(), now + 1),
                            table.due(lane.getId(), now + 2 * NoticeBackoff.LONGEST.toMillis(), Long.MAX_VALUE))
                    .takeWhile(_ -> hasRoom(window, home))
                    .filter(notice -> home.unsettled.add(notice.getPosition()))
                    .forEach(notice -> {
                        if (range.contains(InvocationIds.homeOf(notice.getInvocation()))) {
                            begin(notice, table.recordOf(notice).orElseThrow(), home, window);
                        } else {
                            home.results.add(
                                    Change.newBuilder().setBefore(notice).build());
                        }
                    });
        }
        return lanes.size() < LANES_AT_ONCE
                ? OptionalLong.empty()
                : OptionalLong.of(lanes.getLast().getId());
    }

    /** Half of the room is only for lanes with nothing in flight, so a server that begins to hang cannot take it all. */
    private boolean hasRoom(Window lane, Home home) {
        int parts = lane.posts == 0 ? 1 : 2;
        return lane.posts < lane.size
                && lane.bytes < BYTES_OF_A_LANE
                && home.unsettled.size() < MAX_UNSETTLED / parts
                && ofNode.posts < MAX_POSTS / parts
                && ofNode.bytes < MAX_BYTES / parts;
    }

    private void count(Window lane, Entry record, int sign) {
        for (Window window : List.of(lane, ofNode)) {
            window.posts += sign;
            window.bytes += (long) sign * record.getSerializedSize();
        }
    }

    private void begin(Notice notice, Entry record, Home home, Window window) {
        count(window, record, 1);
        tasks.execute(() -> {
            Change result = post(notice, record);
            synchronized (this) {
                count(window, record, -1);
                window.size = result.hasAfter() ? 1 : Math.min(window.size + 1, MAX_POSTS_IN_A_LANE);
                home.results.add(result);
            }
        });
    }

    private Change post(Notice notice, Entry record) {
        Change.Builder result = Change.newBuilder().setBefore(notice);
        try {
            sender.post(notice, record);
        } catch (IOException | InterruptedException | RuntimeException e) {
            log.debug("The notice of {} was not taken", notice.getInvocation(), e);
            result.setAfter(NoticeBackoff.afterFailure(notice, String.valueOf(e.getMessage()), clock.millis()));
        }
        return result.build();
    }

    private void commitResults(GroupId shard, Home home) {
        if (home.isCommitting || home.results.isEmpty()) {
            return;
        }
        NoticeChanges batch =
                NoticeChanges.newBuilder().addAllChanges(home.results).build();
        home.results.clear();
        home.isCommitting = true;
        tasks.execute(() -> {
            try {
                var _ = groups.propose(shard, NoticeMachine.ID, batch.toByteString(), patience.get());
            } catch (NotApplied | OutcomeUnknown e) {
                log.debug("Some notices of {} may be posted again: {}", shard, e.getMessage());
            } finally {
                synchronized (this) {
                    batch.getChangesList()
                            .forEach(change ->
                                    home.unsettled.remove(change.getBefore().getPosition()));
                    home.isCommitting = false;
                }
            }
        });
    }
}
