package dev.driftwood.invocation.simulation;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.commit.ShardPort;
import dev.driftwood.store.heat.ObjectHeat;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.shard.ObjectMachine;
import dev.driftwood.store.shard.ShardView;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.ListReceipts;
import dev.driftwood.store.wire.Locate;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.ReceiptPage;
import dev.driftwood.store.wire.Scan;
import dev.driftwood.store.wire.Scanned;
import java.util.List;
import java.util.function.Function;

/** The store's way to its shards. Like the real one, it repeats a call that got no answer, while the first may be on its way. */
record SimulatedPort(Timeline time, Network network, ShardTables tables, SimulatedTurns turns) implements ShardPort {
    private static final int MAX_TRIES = 3;
    private static final ObjectMachine OBJECTS = new ObjectMachine(new ObjectHeat(() -> 0));

    private interface Call<T> {
        T within(Deadline patience) throws NotApplied, OutcomeUnknown;
    }

    @Override
    public ShardId shardOf(KeyHash key) {
        return network.believedShardOf(key);
    }

    @Override
    public Applied propose(KeyHash key, Command command, Deadline deadline) {
        return repeat(
                patience -> {
                    try (var _ = turns.pass(OBJECTS, command.toByteString(), patience)) {
                        return network.change(
                                key, patience, () -> tables.applyToObjects(network.shardOf(key), command));
                    }
                },
                deadline);
    }

    @Override
    public Located locate(KeyHash key, Locate locate, Deadline deadline) {
        return ask(key, view -> view.locate(locate), deadline);
    }

    Scanned scan(KeyHash key, Scan scan, Deadline deadline) {
        return ask(key, view -> view.scan(scan), deadline);
    }

    @Override
    public ReceiptPage listReceipts(KeyHash key, ListReceipts query, Deadline deadline) {
        throw new UnsupportedOperationException("the simulator revives no shard");
    }

    @Override
    public <T, R> List<R> inParallel(List<T> items, Function<T, R> work) {
        return time.inParallel(items, work);
    }

    private <T> T ask(KeyHash key, Function<ShardView, T> question, Deadline deadline) {
        return repeat(
                patience -> network.ask(key, patience, () -> question.apply(tables.view(network.shardOf(key)))),
                deadline);
    }

    private static <T> T repeat(Call<T> call, Deadline deadline) {
        boolean mayApply = false;
        for (int tries = 1; ; tries++) {
            try {
                return call.within(deadline);
            } catch (NotApplied | OutcomeUnknown e) {
                mayApply |= e instanceof OutcomeUnknown;
                if (tries == MAX_TRIES || deadline.hasPassed()) {
                    throw mayApply
                            ? new StoreException.OutcomeUnknown("unconfirmed", e)
                            : e instanceof NotApplied.NoRoom
                                    ? new StoreException.DiskFull("full")
                                    : new StoreException.Unavailable("unreachable", e);
                }
            }
        }
    }
}
