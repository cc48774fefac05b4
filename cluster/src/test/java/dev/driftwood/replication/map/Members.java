package dev.driftwood.replication.map;

import dev.driftwood.cluster.balance.InitialLayout;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import java.util.Random;
import java.util.stream.IntStream;

/** Made-up members and maps, the same in every run. */
public final class Members {
    private Members() {}

    public static Member storage(int number, int racks) {
        var id = new NodeId("s" + number, new Random(number).nextLong());
        return new Member(id, Role.STORAGE, "r" + number % racks, new Address("s" + number, 7401));
    }

    /** The same node with an empty disk. */
    public static Member withNewDisk(Member member) {
        return new Member(
                new NodeId(member.name(), member.id().disk() + 1), member.role(), member.rack(), member.address());
    }

    public static ClusterMap founded(int nodes, int racks) {
        var founders = IntStream.range(0, nodes)
                .mapToObj(number -> storage(number, racks))
                .toList();
        return InitialLayout.of(1, founders, nodes * InitialLayout.SHARDS_PER_NODE);
    }
}
