package dev.driftwood.lab.bench.report;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.driftwood.lab.bench.BenchmarkConditions;
import dev.driftwood.lab.bench.LoadRun;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What {@code bench media} found. docs/goodput.md explains each field. Rates are a second, for all cores, and not a
 * number if no chosen row measured them.
 */
public record MediaReport(
        double goodput,
        double goodputPerCore,
        double stolenShare,
        double nativeLimit,
        double goodputOverNative,
        double saturatedThroughput,
        double nativeCpuMs,
        String pageCache,
        @Nullable CallCost callCost,
        List<Finding> findings,
        @JsonUnwrapped Totals totals,
        List<BenchmarkConditions> conditions,
        List<LoadRun> runs)
        implements Report {
    @Override
    public String figures() {
        return (callCost == null ? "" : callCost.lines())
                + findings.stream().map(Finding::line).collect(joining())
                + "Goodput %s/s, or %s a core. Saturated %s/s, native limit %.1f/s (%.1f ms a request on %d cores).%n"
                        .formatted(
                                Plot.number(goodput),
                                Plot.number(goodputPerCore),
                                Plot.number(saturatedThroughput),
                                nativeLimit,
                                nativeCpuMs,
                                conditions.getFirst().cores())
                + "Page cache: %s. The host took %.1f%% of the nodes' cores away.%n"
                        .formatted(pageCache, 100 * stolenShare);
    }
}
