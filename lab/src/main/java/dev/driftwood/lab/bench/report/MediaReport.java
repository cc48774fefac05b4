package dev.driftwood.lab.bench.report;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.driftwood.lab.bench.BenchmarkConditions;
import dev.driftwood.lab.bench.LoadRun;
import java.util.List;

/**
 * What {@code bench media} found. docs/goodput.md explains each field. Rates are a second, for all cores, and not a
 * number if no chosen row measured them.
 */
public record MediaReport(
        double goodput,
        double nativeLimit,
        double goodputOverNative,
        double saturatedThroughput,
        double nativeCpuMs,
        String pageCache,
        List<Finding> findings,
        @JsonUnwrapped Totals totals,
        List<BenchmarkConditions> conditions,
        List<LoadRun> runs)
        implements Report {
    @Override
    public String figures() {
        return "Goodput %s/s, saturated %s/s, native limit %.1f/s (%.1f ms a request on %d cores). Page cache: %s.%n"
                        .formatted(
                                Plot.number(goodput),
                                Plot.number(saturatedThroughput),
                                nativeLimit,
                                nativeCpuMs,
                                conditions.getFirst().cores(),
                                pageCache)
                + findings.stream().map(Finding::line).collect(joining());
    }
}
