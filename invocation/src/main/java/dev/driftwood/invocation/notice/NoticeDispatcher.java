package dev.driftwood.invocation.notice;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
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
import java.util.stream.Collectors;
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
    private static final int POSTS_OF_A_QUIET_SERVER = 4;
    private static final int MAX_POSTS = 256;
    private static final long MAX_BYTES = 8 << 20;

    /** A lane that has this much in flight begins no further post. */
    private static final long BYTES_OF_A_LANE = MAX_BYTES / 32;

    /** First posts go before repeats, but a backlog of them must not hold those back for good. */
    private static final int MAX_FIRSTS_IN_A_ROW = 16;

    private static final int LANES_AT_ONCE = 64;

    /** Bounds the results that wait for a slow shard, and so the size of its command. */
    private static final int MAX_UNSETTLED = 128;

    private static final class Window {
        int size = 1;
        int posts;
        long bytes;
        int firstsInARow;
    }

    private static final class Home {
        final Set<SendPosition> unsettled = new HashSet<>();
        final List<Change> results = new ArrayList<>();
        OptionalLong lastLane = OptionalLong.empty();
        boolean isCommitting;
    }

    private final NoticeSender sender;
    private final GroupCalls groups;
    private final InstantSource wallClock;
    private final MonotonicClock timer;
    private final Supplier<Deadline> patience;
    private final Executor tasks;
    private final Map<GroupId, Home> homes = new HashMap<>();
    private final Map<GroupId, NoticeClock> clocks = new HashMap<>();
    private final Map<String, Window> servers = new HashMap<>();
    private final Cache<Long, Window> windows =
            Caffeine.newBuilder().maximumSize(4096).executor(Runnable::run).build();
    private final Window ofNode = new Window();
    private int rounds;

    NoticeDispatcher(
            NoticeSender sender,
            GroupCalls groups,
            InstantSource wallClock,
            MonotonicClock timer,
            Supplier<Deadline> patience,
            Executor tasks) {
        this.sender = sender;
        this.groups = groups;
        this.wallClock = wallClock;
        this.timer = timer;
        this.patience = patience;
        this.tasks = tasks;
    }

    /** Starts what may be started. It never waits. */
    synchronized void dispatch(List<Replica> led) {
        clocks.keySet().retainAll(led.stream().map(Replica::group).collect(Collectors.toSet()));
        List<Replica> inTurn = new ArrayList<>(led);
        Collections.rotate(inTurn, rounds++);
        for (Replica shard : inTurn) {
            Home home = homes.computeIfAbsent(shard.group(), _ -> new Home());
            try {
                home.lastLane = shard.read(NoticeMachine.ID, (view, context) -> {
                    var table = new NoticeTable(view);
                    return dispatch(
                            home, table, clocks.computeIfAbsent(shard.group(), _ -> newClock(table)), context.range());
                });
            } catch (NotApplied _) {
                // The replica has just closed.
            }
        }
        homes.forEach(this::commitResults);
        homes.values().removeIf(home -> home.unsettled.isEmpty() && home.lastLane.isEmpty());
    }

    private NoticeClock newClock(NoticeTable table) {
        return new NoticeClock(
                timer,
                table.lanes(OptionalLong.empty(), Integer.MAX_VALUE).stream()
                        .flatMap(lane -> table.paused(lane).limit(1))
                        .mapToLong(Notice::getDueMillis)
                        .min()
                        .orElse(NoticeClock.AT_ONCE));
    }

    /** Returns the lane after which the next round goes on, if this one did not reach the last. */
    private OptionalLong dispatch(Home home, NoticeTable table, NoticeClock clock, HashRange range) {
        List<NoticeLane> lanes = table.lanes(home.lastLane, LANES_AT_ONCE);
        for (NoticeLane lane : lanes) {
            Window window = windows.get(lane.getId(), _ -> new Window());
            clock.catchUpWith(lane.getFailedMillis());
            Stream<Notice> firsts = table.dueAtOnce(lane);
            Stream<Notice> repeats = table.dueAgain(lane, clock.millis());
            (window.firstsInARow == MAX_FIRSTS_IN_A_ROW
                            ? Stream.concat(repeats, firsts)
                            : Stream.concat(firsts, repeats))
                    .takeWhile(notice -> hasRoom(notice, window, home))
                    .filter(notice -> home.unsettled.add(notice.getPosition()))
                    .forEach(notice -> {
                        if (range.contains(InvocationIds.homeOf(notice.getInvocation()))) {
                            begin(notice, table.recordOf(notice).orElseThrow(), home, window, clock);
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

    /**
     * Half of the room is only for lanes with nothing in flight, and half of that only for servers with little in flight. So a server that
     * hangs cannot take it all, however many keys post to it.
     */
    private boolean hasRoom(Notice notice, Window lane, Home home) {
        Window server = servers.getOrDefault(NoticeMachine.serverOf(notice.getUrl()), new Window());
        boolean isServerQuiet = server.posts < POSTS_OF_A_QUIET_SERVER && server.bytes < BYTES_OF_A_LANE;
        int quarters = lane.posts > 0 ? 2 : isServerQuiet ? 4 : 3;
        return lane.posts < lane.size
                && lane.bytes < BYTES_OF_A_LANE
                && home.unsettled.size() < MAX_UNSETTLED / 4 * quarters
                && ofNode.posts < MAX_POSTS / 4 * quarters
                && ofNode.bytes < MAX_BYTES / 4 * quarters;
    }

    private void count(Notice notice, Window lane, Entry record, int sign) {
        String name = NoticeMachine.serverOf(notice.getUrl());
        Window server = servers.computeIfAbsent(name, _ -> new Window());
        for (Window window : List.of(lane, server, ofNode)) {
            window.posts += sign;
            window.bytes += (long) sign * record.getSerializedSize();
        }
        if (server.posts == 0) {
            servers.remove(name);
        }
    }

    private void begin(Notice notice, Entry record, Home home, Window window, NoticeClock clock) {
        count(notice, window, record, 1);
        window.firstsInARow = notice.getDueMillis() == NoticeClock.AT_ONCE
                ? Math.min(window.firstsInARow + 1, MAX_FIRSTS_IN_A_ROW)
                : 0;
        tasks.execute(() -> {
            Change result = post(notice, record, clock);
            synchronized (this) {
                count(notice, window, record, -1);
                window.size = result.hasAfter() ? 1 : Math.min(window.size + 1, MAX_POSTS_IN_A_LANE);
                home.results.add(result);
            }
        });
    }

    private Change post(Notice notice, Entry record, NoticeClock clock) {
        Change.Builder result = Change.newBuilder().setBefore(notice);
        try {
            sender.post(notice, record);
        } catch (IOException | InterruptedException | RuntimeException e) {
            log.debug("The notice of {} was not taken", notice.getInvocation(), e);
            result.setAfter(
                    NoticeBackoff.afterFailure(notice, String.valueOf(e.getMessage()), clock, wallClock.millis()));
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
