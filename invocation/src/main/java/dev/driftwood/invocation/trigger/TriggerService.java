package dev.driftwood.invocation.trigger;

import dev.driftwood.base.PeriodicTask;
import dev.driftwood.invocation.InvocationService;
import dev.driftwood.invocation.function.Functions;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.outbox.Outboxes;
import dev.driftwood.store.wire.Walk;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Everything about triggers and jobs on one node, wired together. Make it before the node's groups start, and start it after. */
public final class TriggerService implements AutoCloseable {
    /** A node that knows of a trigger is also woken by its shards' logs. */
    private static final Duration IDLE_INTERVAL = Duration.ofMillis(200);

    /** Under load, one round serves all the commits of this much time. */
    private static final Duration SHORTEST_INTERVAL = Duration.ofMillis(10);

    /** Why none of a trigger's events can be sent. They go on being queued meanwhile. */
    public enum Obstacle {
        NO_SUCH_FUNCTION,
        KEY_REVOKED
    }

    private final Groups groups;
    private final Functions functions;
    private final TriggerCatalog catalog;
    private final TriggerBacklogs backlogs;
    private final TriggerInvoker invoker;
    private final TriggerDispatcher dispatcher;
    private final OutboxMaintenance upkeep;
    private final BackfillDriver walks;
    private final TriggerStarter starter;
    private final BacklogGauges gauges;
    private final PeriodicTask rounds = new PeriodicTask("triggers", IDLE_INTERVAL, this::round);
    private List<OutboxSummary> led = List.of();
    private volatile boolean expectsEvents;

    /** @param grantsOfKey what an access key may reach, or nothing if it has been revoked */
    public TriggerService(
            InvocationService.Cluster cluster,
            InvocationService invocations,
            Function<String, Optional<Grants>> grantsOfKey,
            int cores,
            MeterRegistry metrics) {
        groups = cluster.groups();
        functions = invocations.functions();
        var outboxes = new Outboxes(groups);
        backlogs = new TriggerBacklogs(outboxes, cluster.maps());
        catalog = new TriggerCatalog(cluster.store().catalog());
        invoker = new TriggerInvoker(
                catalog,
                grantsOfKey,
                invocations.invocations(),
                () -> shareLedIn(cluster.maps().current()),
                outboxes);
        dispatcher = new TriggerDispatcher(invoker, cores, Thread::startVirtualThread, System::nanoTime);
        upkeep = new OutboxMaintenance(
                outboxes, id -> catalog.lastKnownWithId(id).isPresent(), catalog::list, Thread::startVirtualThread);
        walks = new BackfillDriver(outboxes, catalog::isGoneForGood, Thread::startVirtualThread);
        starter = new TriggerStarter(
                catalog, outboxes, cluster.maps(), cluster.store().listings()::applyCommitted);
        gauges = new BacklogGauges(metrics, InstantSource.system());
        groups.onApplied(_ -> {
            if (expectsEvents) {
                rounds.wake();
            }
        });
    }

    public void start() {
        rounds.start();
    }

    public TriggerCatalog catalog() {
        return catalog;
    }

    public TriggerStarter starter() {
        return starter;
    }

    public TriggerBacklogs backlogs() {
        return backlogs;
    }

    public Optional<Obstacle> obstacleOf(Trigger trigger) {
        if (invoker.grantsOf(trigger).isEmpty()) {
            return Optional.of(Obstacle.KEY_REVOKED);
        }
        return functions.resolve(trigger.function()).isEmpty()
                ? Optional.of(Obstacle.NO_SUCH_FUNCTION)
                : Optional.empty();
    }

    /** It goes by the map, since a shard that has never split does not know its range. */
    private double shareLedIn(ClusterMap map) {
        return led.stream()
                .flatMap(outbox -> map.rangeOf((ShardId) outbox.shard()).stream())
                .mapToDouble(range -> ((double) range.last() - range.first()) / 0x1p64)
                .sum();
    }

    private void round() throws InterruptedException {
        led = OutboxSummary.among(groups.replicas(), led);
        led.forEach(upkeep::review);
        boolean hasWaitingEvents = dispatcher.dispatch(led);
        var triggers = catalog.lastKnown();
        gauges.update(
                triggers.stream()
                        .collect(Collectors.toMap(
                                entry -> entry.value().getName(),
                                entry -> entry.value().getId())),
                led);
        List<Walk> known = triggers.stream()
                .filter(entry -> entry.value().hasWalk())
                .map(entry -> entry.value().getWalk())
                .toList();
        boolean isWalking = false;
        for (OutboxSummary outbox : led) {
            isWalking |= walks.review(outbox, known);
        }
        if (!hasWaitingEvents
                && led.stream()
                        .flatMap(outbox -> outbox.backlogs().stream())
                        .anyMatch(backlog -> backlog.getShardsBegun() > 0 && backlog.getWaiting() > 0)) {
            // Nothing else would soon tell an idle node that a job has been resumed.
            catalog.refresh();
        }
        // A job that has ended, or is paused, costs the commits nothing.
        expectsEvents = hasWaitingEvents
                || isWalking
                || triggers.stream().anyMatch(entry -> entry.value().getWalk().getGeneration() == 0);
        if (expectsEvents) {
            Thread.sleep(SHORTEST_INTERVAL);
            if (hasWaitingEvents) {
                rounds.wake();
            }
        }
    }

    @Override
    public void close() {
        rounds.close();
    }
}
