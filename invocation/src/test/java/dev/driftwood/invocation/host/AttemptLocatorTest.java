package dev.driftwood.invocation.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Budget;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.VirtualClock;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.LoneTransport;
import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.home.MemoryHome;
import dev.driftwood.invocation.home.PendingSubmission;
import dev.driftwood.invocation.memory.GuestMemoryPool;
import dev.driftwood.invocation.memory.SpillFolder;
import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.placement.FunctionProfiles;
import dev.driftwood.invocation.placement.HedgeRule;
import dev.driftwood.invocation.tracing.PhaseTimes.Phase;
import dev.driftwood.invocation.wire.Progress;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A send's attempt has gone from its gateway to a first holder, and on to a second. */
@Timeout(120)
class AttemptLocatorTest {
    private static final Request SEND =
            Request.newBuilder().setId("id").setSeed(1).build();
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private final VirtualClock clock = new VirtualClock(0);
    private final Map<NodeId, Node> nodes = new ConcurrentHashMap<>();
    private Node gateway;
    private Node second;

    private final class Node {
        final WorkerPool pool = new WorkerPool(1);
        final Transport transport;
        final GuestMemoryPool memory;
        final AttemptHeartbeats attempts;
        final AttemptLocator locator;

        @SuppressWarnings("NullAway")
        Node(String name, Path folder) throws IOException {
            transport = LoneTransport.open(
                    new NodeId(name, 1),
                    id -> Optional.ofNullable(nodes.get(id)).map(node -> node.transport.address()));
            memory = new GuestMemoryPool(
                    new Budget("functions", 1 << 20), new SpillFolder(folder.resolve(name), 0), pool);
            attempts = new AttemptHeartbeats(transport, null, null, null, pool);
            locator = new AttemptLocator(transport, attempts, pool, MonotonicClock.SYSTEM);
        }

        LocalAttempt take(Request request) {
            Attempt attempt =
                    Attempt.beginEarly(request, new AttemptTrace.Stop("node", new FunctionProfiles(), _ -> {}, clock));
            var visit = new LocalAttempt(attempt, memory.newLease(0, attempt::heapBytes));
            attempts.add(visit);
            return visit;
        }
    }

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        gateway = add(new Node("gateway", folder));
        Node first = add(new Node("first", folder));
        second = add(new Node("second", folder));
        gateway.locator.noteDeparture(SEND, false, first.transport.self());
        first.locator.noteDeparture(SEND, false, second.transport.self());
    }

    private Node add(Node node) {
        nodes.put(node.transport.self(), node);
        return node;
    }

    @AfterEach
    void stop() {
        nodes.values().forEach(node -> {
            node.transport.close();
            node.memory.close();
        });
    }

    @Test
    void itsGatewayLearnsWhetherItWaitsComputesOrCommits() {
        Attempt attempt = second.take(SEND).attempt();
        attempt.times().enter(Phase.DISK);
        clock.sleep(Duration.ofMillis(400));
        assertThat(find().node()).isEqualTo(second.transport.self());
        assertThat(find().progress().getState()).isEqualTo(Progress.State.WAITS);
        assertThat(find().progress().getLostNanos()).isEqualTo(400_000_000);

        attempt.times().enter(Phase.QUEUE);
        assertThat(find().progress().getLostNanos()).as("its queue has emptied").isZero();

        var duringTurn = new CompletableFuture<Progress>();
        var _ = second.pool.run(attempt, () -> {
            duringTurn.complete(find().progress());
            return Step.Abandoned.CANCELLED;
        });
        assertThat(duringTurn.join().getState()).isEqualTo(Progress.State.COMPUTES);

        attempt.times().enter(Phase.COMMIT);
        while (second.pool.runningTurnOf(attempt).isPresent()) {
            Thread.onSpinWait();
        }
        assertThat(find().progress().getState()).isEqualTo(Progress.State.CANNOT_BE_OVERTAKEN);
    }

    @Test
    void anAttemptIsMissingIfItHasStoppedOrItsNodeCannotBeAsked() {
        var missing = new AttemptLocator.Found(second.transport.self(), Progress.getDefaultInstance());
        assertThat(find()).isEqualTo(missing);

        var gone = new NodeId("gone", 1);
        second.locator.noteDeparture(SEND, false, gone);
        assertThat(find()).isEqualTo(new AttemptLocator.Found(gone, Progress.getDefaultInstance()));
    }

    @Test
    void aLoserIsStoppedWhereverItRunsButNotAnotherSendNorWorkThatOthersAwait() {
        LocalAttempt resend = second.take(SEND.toBuilder().setSeed(2).build());
        LocalAttempt awaited = second.take(SEND);
        awaited.attempt().journey().markAwaited();
        LocalAttempt loser = second.take(SEND);
        second.locator.noteDeparture(SEND, true, gateway.transport.self());

        gateway.locator.stop(SendId.of(SEND));

        while (!loser.lodger().isCancelled()) {
            Thread.onSpinWait();
        }
        assertThat(resend.lodger().isCancelled()).isFalse();
        assertThat(awaited.lodger().isCancelled()).isFalse();
    }

    @Test
    void aCallThatIsStuckAtADiskIsHedgedAndOneThatIsAsOldButCommitsIsNot() {
        Attempt attempt = second.take(SEND).attempt();
        clock.sleep(HedgeRule.FIRST_LOOK);
        var send = new PendingSubmission(new MemoryHome().homes(), SEND, () -> HedgeRule.FIRST_LOOK);
        var watch = new ProgressWatch(gateway.locator, () -> new HedgeRule(Duration.ZERO, 1), () -> PATIENCE, clock);
        List<NodeId> avoided = new ArrayList<>();

        attempt.times().enter(Phase.COMMIT);
        watch.look(send, Duration.ofMillis(100), avoided::add);
        assertThat(avoided).isEmpty();

        attempt.times().enter(Phase.DISK);
        watch.look(send, Duration.ofMillis(100), avoided::add);
        assertThat(avoided).containsExactly(second.transport.self());
    }

    private AttemptLocator.Found find() {
        return gateway.locator.find(SendId.of(SEND), PATIENCE);
    }
}
