package dev.driftwood.lab.cluster;

import dev.driftwood.lab.host.ByteSize;
import dev.driftwood.lab.network.AddressBlock;
import dev.driftwood.lab.network.LinkRate;
import dev.driftwood.tooling.CommandException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster to start. Only {@code memory} and {@code uplink} need rights.
 *
 * @param cores each node is pinned to so many; null for no pinning
 * @param memory each node's cap, which the kernel enforces; null for none
 * @param uplink each rack's uplink; null for no namespaces and no shaping
 * @param settings added to every node's configuration, over the lab's own
 */
public record ClusterSpec(
        int storage,
        int compute,
        int racks,
        @Nullable Integer cores,
        @Nullable ByteSize memory,
        @Nullable LinkRate uplink,
        Map<String, String> settings,
        List<String> jvmOptions) {
    private static final int MOST_RACKS_BY_DEFAULT = 6;

    /** In a setting, it stands for the address at which nodes in namespaces reach this host. */
    public static final String THIS_HOST = "{this host}";

    public ClusterSpec {
        if (storage < 1 || compute < 0 || (long) storage + compute > AddressBlock.MAX_NODES) {
            throw new CommandException("a lab needs at least one storage node, and takes at most "
                    + AddressBlock.MAX_NODES + " nodes in all");
        }
        if (racks < 1 || racks > AddressBlock.MAX_NODES) {
            throw new CommandException("--racks must be between 1 and " + AddressBlock.MAX_NODES);
        }
        if (cores != null && cores < 1) {
            throw new CommandException("--cores must be at least 1");
        }
    }

    /** Each storage node in a rack of its own, up to six racks. */
    public static ClusterSpec of(int storage, int compute) {
        int racks = Math.clamp(storage, 1, MOST_RACKS_BY_DEFAULT);
        return new ClusterSpec(storage, compute, racks, null, null, null, Map.of(), List.of());
    }

    public ClusterSpec withNodes(int storageNodes, int computeNodes) {
        return new ClusterSpec(storageNodes, computeNodes, racks, cores, memory, uplink, settings, jvmOptions);
    }

    /** Racks are named r0, r1 and so on, and are filled in turn. */
    public ClusterSpec withRacks(int count) {
        return new ClusterSpec(storage, compute, count, cores, memory, uplink, settings, jvmOptions);
    }

    public ClusterSpec withCores(@Nullable Integer perNode) {
        return new ClusterSpec(storage, compute, racks, perNode, memory, uplink, settings, jvmOptions);
    }

    public ClusterSpec withMemory(@Nullable ByteSize perNode) {
        return new ClusterSpec(storage, compute, racks, cores, perNode, uplink, settings, jvmOptions);
    }

    public ClusterSpec withUplink(@Nullable LinkRate rate) {
        return new ClusterSpec(storage, compute, racks, cores, memory, rate, settings, jvmOptions);
    }

    public ClusterSpec withSetting(String name, String value) {
        var more = new HashMap<>(settings);
        more.put(name, value);
        return new ClusterSpec(storage, compute, racks, cores, memory, uplink, Map.copyOf(more), jvmOptions);
    }

    public ClusterSpec withJvmOptions(String... options) {
        List<String> more =
                Stream.concat(jvmOptions.stream(), Stream.of(options)).toList();
        return new ClusterSpec(storage, compute, racks, cores, memory, uplink, settings, more);
    }

    /** Whether a running cluster of this kind can become {@code other} just by gaining nodes. */
    boolean canGrowInto(ClusterSpec other) {
        int racksNow = uplink == null ? other.racks : racks;
        return other.equals(
                new ClusterSpec(other.storage, other.compute, racksNow, cores, memory, uplink, settings, jvmOptions));
    }

    int count(Role role) {
        return role == Role.STORAGE ? storage : compute;
    }

    List<String> rackNames() {
        return IntStream.range(0, racks).mapToObj(rack -> "r" + rack).toList();
    }
}
