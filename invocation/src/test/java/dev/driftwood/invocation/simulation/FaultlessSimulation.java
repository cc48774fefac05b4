package dev.driftwood.invocation.simulation;

import dev.driftwood.replication.map.ShardId;
import java.time.Duration;

/** No node fails, no message is lost, and functions hardly compute. */
abstract class FaultlessSimulation extends Simulation {
    private static final Duration TURN = Duration.ofMillis(5);

    FaultlessSimulation(long seed, Workload workload, int nodeCount) {
        super(seed, workload, Sabotage.NONE, nodeCount, 8);
    }

    @Override
    final void compute(SimulatedNode node) {
        time.sleep(network.upTo(TURN));
    }

    @Override
    final boolean looksDown(ShardId shard) {
        return false;
    }

    final void tickNodesAndHomes() {
        tickNodes();
        network.shards().forEach(shard -> nodes[shard.value() % nodes.length].review(tables.live(shard, true)));
    }
}
