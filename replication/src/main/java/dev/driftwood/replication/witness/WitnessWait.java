package dev.driftwood.replication.witness;

import dev.driftwood.net.identity.NodeId;
import java.util.List;

/**
 * A node's replicas are held back because too few of its witnesses answer.
 *
 * @param isAfterRestart whether its disk has yet to be checked. If not, it kept running and lost touch with them
 */
public record WitnessWait(boolean isAfterRestart, List<NodeId> silent) {
    public List<String> silentNames() {
        return silent.stream().map(NodeId::name).toList();
    }
}
