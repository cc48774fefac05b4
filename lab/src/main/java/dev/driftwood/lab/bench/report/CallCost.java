package dev.driftwood.lab.bench.report;

import dev.driftwood.lab.bench.KernelCounters;
import dev.driftwood.lab.bench.LoadRun;
import dev.driftwood.lab.bench.ThreadKind;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What a successful call costs all the nodes together, on average. Their periodic work is shared among the calls.
 *
 * @param guestCpuMs by the replies' {@code cpu_micros}
 * @param busyShare of the nodes' cores
 * @param requests between nodes, by their kind
 */
public record CallCost(
        double callsPerSecond,
        double busyShare,
        double cpuMs,
        double guestCpuMs,
        double pageFaults,
        double diskMib,
        SortedMap<String, Double> requests,
        List<OfThreads> threads) {
    private static final double LEAST_SHOWN = 0.02;

    public record OfThreads(String kind, double cpuMs, double switches) {}

    /** @param requests how many of each kind arrived during the run */
    public static CallCost of(LoadRun run, Map<String, Double> requests, int cores) {
        KernelCounters usage = Objects.requireNonNull(run.usage());
        double calls = (double) run.all().succeeded();
        var requestsOfACall = new TreeMap<>(requests);
        requestsOfACall.replaceAll((_, count) -> count / calls);
        return new CallCost(
                run.correctPerSecond(),
                run.cpuMs() * run.correctPerSecond() / 1000 / cores,
                run.cpuMs(),
                run.all().guestCpuMs(),
                usage.pageFaults() / calls,
                usage.diskReadBytes() / calls / (1 << 20),
                requestsOfACall,
                Arrays.stream(ThreadKind.values())
                        .map(usage::usageOf)
                        .map(all -> new OfThreads(all.name(), all.cpuNanos() / calls / 1e6, all.switches() / calls))
                        .toList());
    }

    public double allRequests() {
        return requests.values().stream().mapToDouble(Double::doubleValue).sum();
    }

    public double switches() {
        return threads.stream().mapToDouble(OfThreads::switches).sum();
    }

    String lines() {
        return "Threads, in ms (and switches) a call: %s.%nRequests a call: %s.%nAt %.1f/s, a call read %.1f MiB from disk and took %.0f page faults.%n"
                .formatted(
                        threads.stream()
                                .filter(each -> each.cpuMs() >= LEAST_SHOWN)
                                .map(each -> "%s %.2f (%.1f)".formatted(each.kind(), each.cpuMs(), each.switches()))
                                .collect(Collectors.joining(", ")),
                        requests.entrySet().stream()
                                .filter(each -> each.getValue() >= LEAST_SHOWN)
                                .sorted(Map.Entry.<String, Double>comparingByValue()
                                        .reversed())
                                .map(each -> "%s %.2f".formatted(each.getKey(), each.getValue()))
                                .collect(Collectors.joining(", ")),
                        callsPerSecond,
                        diskMib,
                        pageFaults);
    }
}
