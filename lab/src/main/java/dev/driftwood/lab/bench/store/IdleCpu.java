package dev.driftwood.lab.bench.store;

import dev.driftwood.lab.cluster.LocalCluster;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** What each node's process uses while no client asks for anything, in percent of one core. */
public record IdleCpu(double worstPercent, List<Double> percent) {
    private static final Duration SETTLING = Duration.ofSeconds(20);
    private static final Duration WINDOW = Duration.ofSeconds(20);

    public static IdleCpu measure(LocalCluster cluster) {
        StoreBenchmark.sleep(SETTLING);
        List<Duration> before = cpuTimes(cluster);
        StoreBenchmark.sleep(WINDOW);
        List<Duration> after = cpuTimes(cluster);
        List<Double> percent = IntStream.range(0, before.size())
                .mapToObj(
                        i -> 100.0 * (double) after.get(i).minus(before.get(i)).toMillis() / (double) WINDOW.toMillis())
                .toList();
        return new IdleCpu(Collections.max(percent), percent);
    }

    private static List<Duration> cpuTimes(LocalCluster cluster) {
        return cluster.nodes().stream()
                .map(node -> node.process().orElseThrow().cpuTime())
                .toList();
    }
}
