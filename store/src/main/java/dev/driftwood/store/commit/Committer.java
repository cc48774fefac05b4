package dev.driftwood.store.commit;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.shard.StagedRowConflicts;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.shard.WriteResultCodec;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Write;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** {@link Commits} over any {@link ShardPort}. {@code StagedCommits} has the argument for why they are atomic. Thread-safe. */
public final class Committer implements Commits {
    private final ShardPort shards;
    private final WriteEncoder encoder;
    private final StagedRowResolver rows;
    private final Lines lines;
    private final FullShards fullShards;

    /** Sends a write to its key's leader, which proposes it after those before it in the key's line. */
    public interface Lines {
        Applied propose(Write write, Deadline deadline);
    }

    /** Without lines, appends are applied in the order in which they arrive, and one that is early is a conflict. */
    public Committer(ShardPort shards, WriteEncoder encoder, TransactionDecider homes) {
        this(
                shards,
                encoder,
                homes,
                (write, deadline) -> shards.propose(
                        KeyHash.of(write.getName()),
                        Command.newBuilder().setWrite(write).build(),
                        deadline));
    }

    public Committer(ShardPort shards, WriteEncoder encoder, TransactionDecider homes, Lines lines) {
        this.lines = lines;
        this.shards = shards;
        this.encoder = encoder;
        this.rows = new StagedRowResolver(shards, homes);
        fullShards = new FullShards(shards);
    }

    @Override
    public PreparedChanges prepare(ChangeSet set, Deadline deadline) {
        fullShards.requireRoom(set.changes(), deadline);
        var inputs = new StaleOutputGuard(set, rows, shards);
        var kept = new InheritedMetadata(set, rows, shards, deadline);
        Map<String, Long> bucketIds = set.inputs().bucketIds();
        WriteEncoder ofTheSet = encoder.forAllOf(set.changes(), deadline);
        boolean holdsReaders = set.inputs().checksListings();
        List<PreparedChanges.Pending> changes = shards.inParallel(set.changes(), change -> {
            WriteEncoder.Encoded encoded = ofTheSet.encode(change, set.causes(), deadline);
            inputs.noteIn(change.name(), encoded.write().setTurnHolder(set.turnHolder()));
            encoded.write().setHoldsReaders(holdsReaders);
            kept.noteIn(change, encoded.write());
            refuseIfInAnotherBucket(change.name(), encoded.write(), bucketIds);
            set.inLine()
                    .filter(append -> append.name().equals(change.name()))
                    .ifPresent(append -> append.predictedSize()
                            .ifPresent(
                                    size -> encoded.write().getExpectedBuilder().setSize(size)));
            return new PreparedChanges.Pending(change.name(), change.name().hash(), encoded);
        });
        return new PreparedChanges(changes, inputs, shards, rows, this, lines, fullShards);
    }

    @Override
    public long bucketId(String bucket, Deadline deadline) {
        return encoder.bucketId(bucket, deadline);
    }

    /** The bucket that its writer meant is gone, and the new one of that name may have other readers. */
    private static void refuseIfInAnotherBucket(ObjectName name, Write.Builder write, Map<String, Long> meant) {
        if (!write.getCheck() && write.getBucketId() != meant.getOrDefault(name.bucket(), write.getBucketId())) {
            write.clearAdmittedBy().clearBucketId().setNoSuchBucket(true);
        }
    }

    @Override
    public Map<ObjectName, WriteResult.Written> apply(
            Transaction transaction, Collection<ObjectName> names, Deadline deadline) {
        return rows.apply(transaction, names, deadline);
    }

    @Override
    public void drop(Transaction transaction, Collection<ObjectName> names, Deadline deadline) {
        var _ = rows.drop(transaction, names, deadline);
    }

    @Override
    public void awaitTransactions(ObjectName name, Deadline deadline) {
        rows.newWait()
                .awaitEnds(
                        StagedRowConflicts.byTransaction(
                                List.of(rows.lookUnresolved(name, deadline).getStaged())),
                        deadline);
    }

    @Override
    public Optional<WriteResult.Written> settle(
            Transaction transaction, ObjectName name, long mark, Deadline deadline) {
        return WriteResultCodec.written(
                shards.propose(name.hash(), WriteCommands.settle(transaction.writeId(), mark), deadline));
    }

    @Override
    public Optional<Map<ObjectName, WriteResult.Written>> settleTransaction(
            Transaction transaction, ObjectName deciding, List<ObjectName> names, long mark, Deadline deadline) {
        Applied answer = shards.propose(deciding.hash(), WriteCommands.settle(transaction.writeId(), mark), deadline);
        return WriteResultCodec.written(answer)
                .map(written -> Map.of(deciding, written))
                .or(() -> answer.getWasRevived() && names.size() > 1
                        ? Optional.of(rows.drop(transaction, names, deadline)).filter(made -> !made.isEmpty())
                        : Optional.empty());
    }

    @Override
    public ReceiptSurvey.Answer survey(ReceiptSurvey survey, KeyHash shard, ReceiptSurvey.Visitor visitor) {
        return survey.run(shards, rows, shard, visitor);
    }

    @Override
    public void fence(ReceiptSurvey survey, KeyHash shard, Deadline deadline) {
        var _ = shards.propose(
                shard,
                Command.newBuilder().setFenceRounds(survey.transactions()).build(),
                deadline);
    }
}
