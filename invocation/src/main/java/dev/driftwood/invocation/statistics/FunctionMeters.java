package dev.driftwood.invocation.statistics;

import dev.driftwood.invocation.wire.Entry;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.Map;

/** Counts calls and CPU time by function. A series never ends, so only the first functions that this process sees get their own. */
final class FunctionMeters {
    private record Series(Counter succeeded, Counter failed, Counter cpuSeconds) {}

    private final Meter.MeterProvider<Counter> calls;
    private final Meter.MeterProvider<Counter> cpu;
    private final Map<String, Series> byFunction = new HashMap<>();

    FunctionMeters(MeterRegistry metrics) {
        calls = Counter.builder("driftwood.function.calls")
                .description("Invocations that were sent through this node, and have ended")
                .withRegistry(metrics);
        cpu = Counter.builder("driftwood.function.cpu")
                .description("What those invocations' own code used, on whichever nodes it ran")
                .baseUnit("seconds")
                .withRegistry(metrics);
    }

    /** Not thread-safe. */
    void count(Entry ended) {
        String function = ended.getRequest().getCode().getFunction();
        Series series = byFunction.computeIfAbsent(
                InvocationStatistics.nameAmong(byFunction.keySet(), function),
                name -> new Series(
                        calls.withTags("function", name, "state", "succeeded"),
                        calls.withTags("function", name, "state", "failed"),
                        cpu.withTag("function", name)));
        (ended.getEnding().hasFault() ? series.failed() : series.succeeded()).increment();
        series.cpuSeconds().increment(ended.getEnding().getCpuMicros() / 1e6);
    }
}
