package dev.driftwood.lab.network;

import static java.util.stream.Collectors.joining;

import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.lab.host.HostPrivileges;
import java.util.Set;

/**
 * Drops packets between nodes, silently and after they were sent, as a broken switch would.
 *
 * <p>The rules are in one nftables table named for the lab, and match only its peer addresses. With racks the table is
 * in the fabric. Without, it is on the host's loopback, where it works because a node connects to its peers from its
 * own address.
 */
public record Firewall(AddressBlock block) {
    /** Packets from one node to another, by their numbers. */
    public record Flow(int from, int to) {}

    /** Drops exactly these flows from now on. The change is atomic. With none, the table is removed. */
    public void drop(Set<Flow> flows) {
        HostPrivileges.requireOverNetwork("cutting or healing the network");
        var racks = new Racks(block);
        boolean inFabric = racks.exist();
        String table = "table " + (inFabric ? "bridge " : "ip ") + block.id();
        // Adding first makes the delete succeed whether or not the table was there.
        String script = "add " + table + "\ndelete " + table + "\n";
        if (!flows.isEmpty()) {
            String pairs = flows.stream()
                    .map(flow -> block.peerHost(flow.from()) + " . " + block.peerHost(flow.to()))
                    .collect(joining(", "));
            script += """
                    %s {
                      chain cuts {
                        type filter hook %s priority 0
                        ip saddr . ip daddr { %s } counter drop
                      }
                    }
                    """.formatted(table, inFabric ? "forward" : "input", pairs);
        }
        ExternalCommand nft = ExternalCommand.of("nft", "--file", "-");
        (inFabric ? nft.inside(racks.enteringFabric()) : nft).run(script);
    }
}
