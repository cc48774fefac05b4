package dev.driftwood.invocation.trigger;

import dev.driftwood.store.outbox.Outbox;
import dev.driftwood.store.wire.Backlog;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Each trigger's backlog in the shards that this node leads. Add the nodes' values up, or take the greatest age. */
final class BacklogGauges {
    private record Family(MultiGauge gauges, ToDoubleFunction<Backlog> value) {}

    private final List<Family> families;
    private volatile Map<String, Backlog> byName = Map.of();
    private volatile long unmatched;

    BacklogGauges(MeterRegistry metrics, InstantSource clock) {
        families = List.of(
                new Family(
                        MultiGauge.builder("driftwood.trigger.backlog")
                                .description("Versions whose triggered invocation is waiting or running")
                                .register(metrics),
                        backlog -> backlog.getWaiting() + backlog.getRunning()),
                new Family(
                        MultiGauge.builder("driftwood.trigger.backlog.age")
                                .description("How long ago the version at the head of the backlog was written")
                                .baseUnit("seconds")
                                .register(metrics),
                        backlog -> TriggerBacklogs.ageOf(backlog, clock).toMillis() / 1000.0),
                new Family(
                        MultiGauge.builder("driftwood.trigger.failures")
                                .description("Versions whose triggered invocation failed, and that wait for a person")
                                .register(metrics),
                        backlog -> (double) backlog.getFailed()));
        Gauge.builder("driftwood.trigger.unmatched", () -> unmatched)
                .description(
                        "Versions that were written without the catalog or in a large commit, and wait to be queued")
                .register(metrics);
    }

    /** Call it from one thread. */
    void update(Map<String, Long> idsByName, List<OutboxSummary> outboxes) {
        Map<Long, Backlog> byId = TriggerBacklogs.sum(
                outboxes.stream().map(OutboxSummary::backlogs).toList());
        unmatched = byId.getOrDefault(Outbox.UNMATCHED, Backlog.getDefaultInstance())
                .getWaiting();
        Map<String, Backlog> before = byName;
        byName = idsByName.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, row -> byId.getOrDefault(row.getValue(), Backlog.getDefaultInstance())));
        if (!before.keySet().equals(idsByName.keySet())) {
            families.forEach(family -> family.gauges()
                    .register(idsByName.keySet().stream()
                            .map(name -> row(name, family.value()))
                            .toList()));
        }
    }

    private MultiGauge.Row<?> row(String name, ToDoubleFunction<Backlog> value) {
        return MultiGauge.Row.of(
                Tags.of("trigger", name),
                () -> value.applyAsDouble(byName.getOrDefault(name, Backlog.getDefaultInstance())));
    }
}
