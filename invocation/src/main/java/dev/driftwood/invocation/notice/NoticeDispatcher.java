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
import java.time.Duration;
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
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Posts the due notices of the shards that this node leads, and commits what became of them in batches.
 *
 * <p>All its state is soft. A notice whose result is lost is posted again.
 */
final class NoticeDispatcher {
    private static final Logger log = LoggerFactory.getLogger(NoticeDispatcher.class);

    /** First posts go before repeats, but a backlog of them must not hold those back for good. */
    private static final int MAX_FIRSTS_IN_A_ROW = 16;

    private static final int LANES_AT_ONCE = 64;

    /** Bounds the results that wait for a slow shard, and so the size of its command. */
    private static final int MAX_UNSETTLED = 128;

    private static final class Lane {
        final NoticePostLimiter.Share share = new NoticePostLimiter.Share();
        int firstsInARow;
    }

    private static final class Home {
        final Set<SendPosition> unsettled = new HashSet<>();
        final List<Change> results = new ArrayList<>();
        OptionalLong lastLane = OptionalLong.empty();
        int posts;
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
    private final Cache<Long, Lane> knownLanes =
            Caffeine.newBuilder().maximumSize(4096).executor(Runnable::run).build();
    private final NoticePostLimiter budget;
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
        this.budget = new NoticePostLimiter(timer);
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
            Lane state = knownLanes.get(lane.getId(), _ -> new Lane());
            clock.catchUpWith(lane.getFailedMillis());
            Stream<Notice> firsts = table.dueAtOnce(lane);
            Stream<Notice> repeats = table.dueAgain(lane, clock.millis());
            (state.firstsInARow == MAX_FIRSTS_IN_A_ROW
                            ? Stream.concat(repeats, firsts)
                            : Stream.concat(firsts, repeats))
                    .takeWhile(notice -> hasRoom(notice, state, home))
                    .filter(notice -> home.unsettled.add(notice.getPosition()))
                    .forEach(notice -> {
                        if (range.contains(InvocationIds.homeOf(notice.getInvocation()))) {
                            begin(notice, table.recordOf(notice).orElseThrow(), home, state, clock);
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

    private boolean hasRoom(Notice notice, Lane lane, Home home) {
        return home.unsettled.size() - home.posts < MAX_UNSETTLED
                && budget.admits(
                        lane.share,
                        NoticeMachine.serverOf(notice.getUrl()),
                        (double) home.unsettled.size() / MAX_UNSETTLED);
    }

    private void begin(Notice notice, Entry record, Home home, Lane lane, NoticeClock clock) {
        lane.firstsInARow =
                notice.getDueMillis() == NoticeClock.AT_ONCE ? Math.min(lane.firstsInARow + 1, MAX_FIRSTS_IN_A_ROW) : 0;
        var sending = new FutureTask<>(() -> {
            sender.post(notice, record);
            return notice;
        });
        NoticePostLimiter.Post post =
                budget.begin(lane.share, NoticeMachine.serverOf(notice.getUrl()), record.getSerializedSize(), sending);
        home.posts++;
        tasks.execute(() -> {
            sending.run();
            Change result = resultOf(sending, notice, clock);
            synchronized (this) {
                budget.end(post);
                home.posts--;
                home.results.add(result);
            }
        });
    }

    private Change resultOf(FutureTask<?> sent, Notice notice, NoticeClock clock) {
        Change.Builder result = Change.newBuilder().setBefore(notice);
        if (sent.state() != Future.State.SUCCESS) {
            String error = sent.isCancelled()
                    ? "The receiver had not answered when other notices needed the room."
                    : String.valueOf(sent.exceptionNow().getMessage());
            log.debug("The notice of {} was not taken: {}", notice.getInvocation(), error);
            Duration askedFor = !sent.isCancelled() && sent.exceptionNow() instanceof NoticeSender.Refused refusal
                    ? refusal.retryAfter()
                    : Duration.ZERO;
            result.setAfter(NoticeBackoff.afterFailure(notice, error, askedFor, clock, wallClock.millis()));
        }
        return result.build();
    }

    private void commitResults(GroupId shard, Home home) {
        if (home.isCommitting || home.results.isEmpty()) {
            return;
        }
        List<Change> oldest = home.results.subList(0, Math.min(home.results.size(), MAX_UNSETTLED));
        NoticeChanges batch = NoticeChanges.newBuilder().addAllChanges(oldest).build();
        oldest.clear();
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
