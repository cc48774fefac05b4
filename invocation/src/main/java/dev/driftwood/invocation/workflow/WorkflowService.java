package dev.driftwood.invocation.workflow;

import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.invocation.CallForwarder;
import dev.driftwood.invocation.InvocationService;
import dev.driftwood.invocation.failure.FailureSearch;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Mutation;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import java.util.function.Function;

/** Everything about workflows on one node, wired together. Make it before the node's groups start, and start it after. */
public final class WorkflowService implements AutoCloseable {
    /** Commits do not wake it, so that plain calls pay nothing. A step that it has sent does. */
    private static final Duration INTERVAL = Duration.ofMillis(200);

    /** A step spends much of its time on commits, so it takes several to keep a core busy. */
    private static final int STEPS_FOR_EACH_CORE = 4;

    private final Workflows workflows;
    private final FailureSearch index;
    private final PeriodicTask rounds;

    /** @param grantsOfKey what an access key may reach, or nothing if it has been revoked */
    public WorkflowService(
            InvocationService.Settings settings,
            InvocationService.Cluster cluster,
            CallForwarder calls,
            Function<String, Optional<Grants>> grantsOfKey,
            InstantSource wallClock,
            MonotonicClock clock) {
        Groups groups = cluster.groups();
        workflows = new Workflows(groups, wallClock, clock);
        index = new FailureSearch(groups, cluster.maps()::current, WorkflowMachine.ID);
        var dispatcher = new WorkflowDispatcher(
                workflows,
                new StepInvoker(calls, grantsOfKey),
                state ->
                        cluster.store().write(new Mutation.Delete(state, new Condition.Always()), workflows.deadline()),
                settings.retention().longest(),
                STEPS_FOR_EACH_CORE * settings.cores(),
                Thread::startVirtualThread);
        rounds = new PeriodicTask(
                "workflows",
                INTERVAL,
                () -> dispatcher.review(groups.replicas().stream()
                        .filter(replica -> replica.group() instanceof ShardId && replica.isLeader())
                        .toList()));
        groups.register(new WorkflowMachine());
    }

    public void start() {
        rounds.start();
    }

    public Workflows workflows() {
        return workflows;
    }

    /** Of all workflows, the newest first. */
    public FailureSearch index() {
        return index;
    }

    @Override
    public void close() {
        rounds.close();
    }
}
