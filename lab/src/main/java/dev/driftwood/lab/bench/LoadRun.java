package dev.driftwood.lab.bench;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.driftwood.lab.load.Send;
import dev.driftwood.lab.load.Tally;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * One stretch of load, with its outputs checked.
 *
 * @param offeredPerSecond null in a closed loop
 * @param correctPerSecond successes whose outputs passed their check
 * @param wrong what was wrong with the others
 * @param usage null for a cluster elsewhere
 */
public record LoadRun(
        String phase,
        double seconds,
        @Nullable Double offeredPerSecond,
        double correctPerSecond,
        List<String> wrong,
        Tally all,
        SortedMap<String, Tally> byFunction,
        @Nullable KernelCounters usage,
        @JsonIgnore List<Send> sends) {
    /** For each success, by the kernel's counters. */
    public double bytesAcrossRacks() {
        Long bytes = usage == null ? null : usage.bytesAcrossRacks();
        return bytes == null ? 0 : (double) bytes / Math.max(1, all.succeeded());
    }

    /** How many cores the native codecs would need for the same work. Unlike a count, it is fair to any draw. */
    public double nativeCores() {
        return correctPerSecond * all.nativeCpuMs() / 1000;
    }

    /** For each success, by the kernel's counters. For a service other than the nodes, that takes cores of its own. */
    public double cpuMs() {
        return usage == null || (usage.busyMs().isEmpty() && all.guestCpuMs() == 0)
                ? Double.NaN
                : (double) usage.allCpuMs() / all.succeeded();
    }

    /** The cores that a hypervisor took from the nodes, on average. */
    public double stolenCores() {
        return usage == null ? Double.NaN : usage.stolenMs() / 1e3 / elapsedSeconds();
    }

    /** The JIT compilers' share of the nodes' CPU time. It is zero where that cannot be seen. */
    double jitShare() {
        return usage == null ? 0 : usage.usageOf(ThreadKind.JIT).cpuNanos() / 1e6 / Math.max(1, usage.cpuMs());
    }

    private double elapsedSeconds() {
        return Math.max(
                seconds,
                sends.stream()
                        .mapToDouble(send -> send.ended().toNanos() / 1e9)
                        .max()
                        .orElse(0));
    }

    String summary() {
        return "%s, %s: %.1f/s correct, %.1f%% on time, wait p50 %.0f p99 %.0f ms, CPU %.1f ms (guest %.1f, JIT %.1f%%), %.1f cores stolen; %d refused, %d failed, %d unsettled, %d wrong"
                .formatted(
                        phase,
                        offeredPerSecond == null ? "closed loop" : "%.1f/s".formatted(offeredPerSecond),
                        correctPerSecond,
                        100.0 * all.onTime() / Math.max(1, all.sent()),
                        all.waitMs().p50(),
                        all.waitMs().p99(),
                        cpuMs(),
                        all.guestCpuMs(),
                        100 * jitShare(),
                        stolenCores(),
                        all.refused(),
                        all.failed(),
                        all.unsettled(),
                        wrong.size());
    }
}
