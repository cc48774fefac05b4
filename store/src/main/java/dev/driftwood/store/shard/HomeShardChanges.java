package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.Table;
import dev.driftwood.store.commit.PreparedChanges;
import dev.driftwood.store.commit.ReceiptRequest;
import dev.driftwood.store.commit.Transaction;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Changes;
import dev.driftwood.store.wire.Result;
import dev.driftwood.store.wire.RoundRows;
import dev.driftwood.store.wire.StageRows;
import dev.driftwood.store.wire.Write;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Lets a transaction's home change its own shard's keys within its own commands. Each method takes that machine's table. */
public final class HomeShardChanges {
    private HomeShardChanges() {}

    /**
     * @param isDone whether every key was committed, or staged
     * @param contested the first key that another writer has changed, or stands in the way of
     * @param encoded for the {@link PreparedChanges} that made the command
     */
    public record Answer(
            boolean isDone,
            Map<ObjectName, WriteResult.Written> writes,
            Optional<ObjectName> contested,
            ByteString encoded) {}

    /** Applies all of the changes or none. They are not remembered, so the caller must not apply them twice. */
    public static Answer commit(ByteString forOneEntry, Table callers, ApplyContext context) {
        Changes changes = RowDecoder.parse(forOneEntry, Changes.parser());
        return answer(changes, run(callers, context, commits -> commits.commit(changes, (_, _) -> {})));
    }

    /** The same, and leaves a receipt for each version, as that transaction would have. */
    public static Answer commit(
            ByteString forOneEntry, Transaction as, ReceiptRequest receipts, Table callers, ApplyContext context) {
        Changes changes = RowDecoder.parse(forOneEntry, Changes.parser());
        Applied.Builder answers = ShardUpdate.run(
                callers.of(ObjectMachine.ID),
                context,
                shard -> new StagedCommits(shard).commit(changes, (write, result) -> {
                    if (!write.getCheck()) {
                        var _ = Receipts.leave(
                                shard,
                                as.writeId(),
                                write.toBuilder()
                                        .setReceipt(receipts.toWire(as))
                                        .build(),
                                result);
                    }
                }));
        return answer(changes, answers.build());
    }

    public static List<Write> writesOf(ByteString forOneEntry) {
        return RowDecoder.parse(forOneEntry, Changes.parser()).getWritesList();
    }

    public static Answer stage(
            Transaction transaction,
            long mark,
            ByteString forPlan,
            Optional<ReceiptRequest> receipts,
            Table callers,
            ApplyContext context) {
        StageRows.Builder stage = StageRows.newBuilder()
                .setRound(transaction.toWire())
                .setMark(mark)
                .setChanges(RowDecoder.parse(forPlan, Changes.parser()));
        receipts.ifPresent(order -> stage.setReceipt(order.toWire(transaction)));
        return answer(stage.getChanges(), run(callers, context, commits -> commits.stage(stage.build())));
    }

    /** Applies the rows that are in this shard, as far as they fit into the entry. The transaction must be committed. */
    public static Map<ObjectName, WriteResult.Written> apply(
            Transaction transaction, Collection<ObjectName> names, Table callers, ApplyContext context) {
        RoundRows rows = WriteCommands.rowsOf(transaction.toWire(), names);
        return WriteResultCodec.writesAmong(List.copyOf(names), run(callers, context, commits -> commits.apply(rows)));
    }

    private static Applied run(Table callers, ApplyContext context, Function<StagedCommits, Applied.Builder> step) {
        return ShardUpdate.run(callers.of(ObjectMachine.ID), context, shard -> step.apply(new StagedCommits(shard)))
                .build();
    }

    private static Answer answer(Changes changes, Applied answers) {
        List<ObjectName> names = changes.getWritesList().stream()
                .map(write -> ObjectName.ofStored(write.getName()))
                .toList();
        return new Answer(
                answers.getEachList().stream().allMatch(WriteResultCodec::hasSucceeded),
                WriteResultCodec.writesAmong(names, answers),
                IntStream.range(0, answers.getEachCount())
                        .filter(i -> isContested(answers.getEach(i)))
                        .mapToObj(names::get)
                        .findFirst(),
                answers.toByteString());
    }

    private static boolean isContested(Applied answer) {
        return answer.hasBlockedBy()
                || answer.hasMayBeOlderThan()
                || answer.getResult().getKind() == Result.Kind.CONDITION_FAILED;
    }
}
