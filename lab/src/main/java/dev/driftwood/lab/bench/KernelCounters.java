package dev.driftwood.lab.bench;

import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.HostProcess;
import dev.driftwood.lab.network.Racks;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the kernel has counted for all the nodes of a lab.
 *
 * @param cpuMs of the nodes' own processes
 * @param busyMs of each node's cores, whatever ran on them; empty if the nodes and the load do not each have their own
 * @param diskReadBytes what the page cache did not have
 * @param bytesAcrossRacks null if the lab has no uplinks
 * @param bytesBetweenNodes within racks too; likewise null
 */
public record KernelCounters(
        long cpuMs,
        SortedMap<String, Long> busyMs,
        long diskReadBytes,
        @Nullable Long bytesAcrossRacks,
        @Nullable Long bytesBetweenNodes) {
    public static KernelCounters of(LocalCluster cluster) {
        List<HostProcess> processes = cluster.nodes().stream()
                .map(LabNode::process)
                .flatMap(Optional::stream)
                .toList();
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
                processes.stream().mapToLong(HostProcess::diskReadBytes).sum(),
                cluster.spec().uplink() == null
                        ? null
                        : cluster.uplinkBytes().values().stream()
                                .mapToLong(Racks.UplinkBytes::sent)
                                .sum(),
                cluster.spec().uplink() == null ? null : cluster.bytesBetweenNodes());
    }

    /** All that the nodes' cores did, with the kernel's interrupts and threads where those can be told apart. */
    public long allCpuMs() {
        return busyMs.isEmpty()
                ? cpuMs
                : busyMs.values().stream().mapToLong(Long::longValue).sum();
    }

    KernelCounters since(KernelCounters earlier) {
        var busySince = new TreeMap<>(busyMs);
        busySince.replaceAll((node, ms) -> ms - earlier.busyMs.getOrDefault(node, ms));
        return new KernelCounters(
                cpuMs - earlier.cpuMs,
                busySince,
                diskReadBytes - earlier.diskReadBytes,
                less(bytesAcrossRacks, earlier.bytesAcrossRacks),
                less(bytesBetweenNodes, earlier.bytesBetweenNodes));
    }

    private static @Nullable Long less(@Nullable Long now, @Nullable Long before) {
        return now == null || before == null ? null : now - before;
    }
}
