package dev.driftwood.invocation.notice;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.invocation.InvocationService;
import dev.driftwood.invocation.failure.FailureSearch;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.wire.Notice;
import dev.driftwood.invocation.wire.NoticeChanges;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.map.ShardId;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/** Everything about notices on one node, wired together. Make it before the node's groups start, and start it after. */
public final class NoticeService implements AutoCloseable {
    /** Commits do not wake it, so that those without a notice pay nothing. */
    private static final Duration INTERVAL = Duration.ofMillis(200);

    /** Under load, one round serves all the posts that have ended in this much time. */
    private static final Duration SHORTEST_INTERVAL = Duration.ofMillis(10);

    private static final int CHANGES_AT_ONCE = 32;

    private final Groups groups;
    private final InstantSource clock;
    private final Supplier<Deadline> patience;
    private final FailureSearch failing;
    private final NoticeDispatcher dispatcher;
    private final PeriodicTask rounds = new PeriodicTask("notices", INTERVAL, this::round);

    public NoticeService(
            InvocationService.Cluster cluster,
            NoticeSender sender,
            InstantSource clock,
            MonotonicClock timer,
            MeterRegistry metrics) {
        groups = cluster.groups();
        this.clock = clock;
        patience = () -> Deadline.after(timer, Duration.ofSeconds(4));
        failing = new FailureSearch(groups, cluster.maps()::current, NoticeMachine.ID);
        dispatcher = new NoticeDispatcher(
                counting(sender, metrics),
                groups,
                clock,
                timer,
                patience,
                task -> Thread.startVirtualThread(() -> {
                    task.run();
                    rounds.wake();
                }));
        groups.register(new NoticeMachine());
    }

    private static NoticeSender counting(NoticeSender sender, MeterRegistry metrics) {
        var posts = Counter.builder("driftwood.notice.posts")
                .description("Posts of notices, by whether their receiver took them")
                .withRegistry(metrics);
        Counter delivered = posts.withTag("outcome", "delivered");
        Counter failed = posts.withTag("outcome", "failed");
        return (notice, record) -> {
            try {
                sender.post(notice, record);
                delivered.increment();
            } catch (IOException e) {
                failed.increment();
                throw e;
            }
        };
    }

    public void start() {
        rounds.start();
    }

    /** The notices whose last post failed. */
    public FailureSearch failing() {
        return failing;
    }

    /** Has them posted at once. Returns for how many that is confirmed. */
    public int retry(List<Notice> notices) {
        return order(
                notices,
                NoticeChanges.Order.newBuilder().setRetryMillis(clock.millis()).build());
    }

    public int discard(List<Notice> notices) {
        return order(notices, NoticeChanges.Order.getDefaultInstance());
    }

    private int order(List<Notice> notices, NoticeChanges.Order order) {
        return notices.stream()
                .gather(Gatherers.mapConcurrent(CHANGES_AT_ONCE, notice -> propose(notice, order)))
                .mapToInt(isConfirmed -> isConfirmed ? 1 : 0)
                .sum();
    }

    private boolean propose(Notice notice, NoticeChanges.Order order) {
        try {
            ByteString command = NoticeChanges.newBuilder()
                    .addOrders(order.toBuilder().setPosition(notice.getPosition()))
                    .build()
                    .toByteString();
            var _ = groups.propose(
                    InvocationIds.homeOf(notice.getInvocation()), NoticeMachine.ID, command, patience.get());
            return true;
        } catch (NotApplied | OutcomeUnknown _) {
            return false;
        }
    }

    private void round() throws InterruptedException {
        dispatcher.dispatch(groups.replicas().stream()
                .filter(replica -> replica.group() instanceof ShardId && replica.isLeader())
                .toList());
        Thread.sleep(SHORTEST_INTERVAL);
    }

    @Override
    public void close() {
        rounds.close();
    }
}
