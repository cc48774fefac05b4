package dev.driftwood.invocation.simulation;

import dev.driftwood.invocation.home.EarlyRunCounter;
import dev.driftwood.invocation.home.EarlyRunKeeper;
import dev.driftwood.invocation.wire.EarlyRun;
import dev.driftwood.invocation.wire.NoteAnswer;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The way to the notes of early runs. A shard's holders are nodes in a row, and are asked in any order. */
record SimulatedHolders(Simulation world) implements EarlyRunCounter.Holders {
    @Override
    public List<EarlyRunCounter.Holder> of(KeyHash home) {
        ShardId shard = world.network.believedShardOf(home);
        int count = Math.min(world.holdersOfNotes, world.nodes.length);
        int first = world.random.nextInt(count);
        return IntStream.range(0, count)
                .<EarlyRunCounter.Holder>mapToObj(
                        i -> new Holder(world, shard, (shard.value() - 1 + (first + i) % count) % world.nodes.length))
                .toList();
    }

    private record Holder(Simulation world, ShardId shard, int node) implements EarlyRunCounter.Holder {
        @Override
        public CompletableFuture<NoteAnswer.Kind> keep(EarlyRun run) {
            var answer = new CompletableFuture<NoteAnswer.Kind>();
            deliver(keeper -> {
                NoteAnswer.Kind kind = keeper.keep(run);
                if (!world.network.loses()) {
                    answer.complete(kind);
                }
            });
            return answer;
        }

        @Override
        public void drop(EarlyRun run) {
            deliver(keeper -> keeper.drop(run));
        }

        private void deliver(Consumer<EarlyRunKeeper> handler) {
            if (world.network.isUp(shard) && !world.network.loses()) {
                world.time.after(world.network.latency(), () -> {
                    SimulatedNode holder = world.nodes[node];
                    world.time.spawn(holder.life, () -> handler.accept(holder.keeper));
                });
            }
        }
    }
}
