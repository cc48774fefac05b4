package dev.driftwood.replication.replica;

import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.state.MachineRegistry;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.wire.Batch;
import dev.driftwood.replication.wire.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a command that needs a damaged row out of the log. Once it was committed, no replica could skip it, since it may have
 * been applied and confirmed while the row could still be read. The whole group would then stand still.
 */
record CommandDryRun(ReplicaDatabase state, MachineRegistry machines, BatchingProposer.Log log)
        implements BatchingProposer.Log {
    @Override
    public CompletableFuture<List<Reply>> commit(Batch batch) {
        Batch.Builder rest = batch.toBuilder();
        var refused = new ArrayList<Integer>();
        try {
            OptionalInt bad = state.firstToMeetDamage(batch.getCommandsList(), machines);
            while (bad.isPresent()) {
                rest.removeCommands(bad.getAsInt());
                refused.add(bad.getAsInt());
                bad = state.firstToMeetDamage(rest.getCommandsList(), machines);
            }
        } catch (NotApplied e) {
            return CompletableFuture.failedFuture(e);
        }
        if (rest.getCommandsCount() == 0) {
            return CompletableFuture.completedFuture(withRefusals(List.of(), refused));
        }
        // A dependent stage would wrap the failure.
        var all = new CompletableFuture<List<Reply>>();
        var _ = log.commit(rest.build())
                .handle((replies, failure) -> failure == null
                        ? all.complete(withRefusals(replies, refused))
                        : all.completeExceptionally(failure));
        return all;
    }

    /** Whatever follows a deferred command is deferred too. */
    private List<Reply> withRefusals(List<Reply> replies, List<Integer> refused) {
        var all = new ArrayList<>(replies);
        for (int place : refused.reversed()) {
            all.add(
                    place,
                    place > 0 && all.get(place - 1).getDeferred()
                            ? all.get(place - 1)
                            : Reply.newBuilder()
                                    .setDamaged("it needs a part of "
                                            + state.context().group() + " that is damaged")
                                    .build());
        }
        return all;
    }
}
