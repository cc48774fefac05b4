package dev.driftwood.lab.bench;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.HostProcess;
import dev.driftwood.lab.host.ThreadUsage;
import dev.driftwood.lab.network.Racks;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the kernel has counted for all the nodes of a lab.
 *
 * @param cpuMs of the nodes' own processes
 * @param busyMs of each node's cores, whatever ran on them; empty if the nodes and the load do not each have their own
 * @param stolenMs what a hypervisor took of the nodes' cores
 * @param diskReadBytes what the page cache did not have
 * @param bytesAcrossRacks null if the lab has no uplinks
 * @param bytesBetweenNodes within racks too; likewise null
 * @param threads by their ids. One that has ended is missing
 */
public record KernelCounters(
        long cpuMs,
        SortedMap<String, Long> busyMs,
        long stolenMs,
        long pageFaults,
        long diskReadBytes,
        @Nullable Long bytesAcrossRacks,
        @Nullable Long bytesBetweenNodes,
        @JsonIgnore Map<Long, ThreadUsage> threads) {
    public static KernelCounters of(LocalCluster cluster) {
        List<HostProcess> processes = cluster.nodes().stream()
                .map(LabNode::process)
                .flatMap(Optional::stream)
                .toList();
        var threads = new HashMap<Long, ThreadUsage>();
        processes.forEach(process -> threads.putAll(process.threadUsage()));
        var busyMs = new TreeMap<String, Long>();
        if (cluster.spec().cores() != null && cluster.spareCores().count() > 0) {
            cluster.nodes()
                    .forEach(node ->
                            busyMs.put(node.name(), node.cores().busyTime().toMillis()));
        }
        return new KernelCounters(
                processes.stream()
                        .mapToLong(process -> process.cpuTime().toMillis())
                        .sum(),
                busyMs,
                cluster.nodeCores().stolenTime().toMillis(),
                processes.stream().mapToLong(HostProcess::pageFaults).sum(),
                processes.stream().mapToLong(HostProcess::diskReadBytes).sum(),
                cluster.spec().uplink() == null
                        ? null
                        : cluster.uplinkBytes().values().stream()
                                .mapToLong(Racks.UplinkBytes::sent)
                                .sum(),
                cluster.spec().uplink() == null ? null : cluster.bytesBetweenNodes(),
                threads);
    }

    /** All that the nodes' cores did, with the kernel's interrupts and threads where those can be told apart. */
    public long allCpuMs() {
        return busyMs.isEmpty()
                ? cpuMs
                : busyMs.values().stream().mapToLong(Long::longValue).sum();
    }

    public ThreadUsage usageOf(ThreadKind kind) {
        return threads.values().stream()
                .filter(thread -> ThreadKind.of(thread.name()) == kind)
                .reduce(new ThreadUsage(kind.name().toLowerCase(Locale.ROOT), 0, 0), ThreadUsage::plus);
    }

    public KernelCounters since(KernelCounters earlier) {
        var threadsSince = new HashMap<>(threads);
        threadsSince.replaceAll((id, thread) -> thread.since(earlier.threads.get(id)));
        var busySince = new TreeMap<>(busyMs);
        busySince.replaceAll((node, ms) -> ms - earlier.busyMs.getOrDefault(node, ms));
        return new KernelCounters(
                cpuMs - earlier.cpuMs,
                busySince,
                stolenMs - earlier.stolenMs,
                pageFaults - earlier.pageFaults,
                diskReadBytes - earlier.diskReadBytes,
                less(bytesAcrossRacks, earlier.bytesAcrossRacks),
                less(bytesBetweenNodes, earlier.bytesBetweenNodes),
                threadsSince);
    }

    private static @Nullable Long less(@Nullable Long now, @Nullable Long before) {
        return now == null || before == null ? null : now - before;
    }
}
