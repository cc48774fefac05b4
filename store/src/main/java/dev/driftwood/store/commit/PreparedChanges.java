package dev.driftwood.store.commit;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.shard.RowDecoder;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.shard.WriteResultCodec;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Changes;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.StageRows;
import dev.driftwood.store.wire.Write;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Changes that are ready to be sent, in any of three ways and any number of times. It adapts them to what the shards refuse, and
 * waits for rows that are in their way. For one thread at a time.
 */
public final class PreparedChanges {
    record Pending(ObjectName name, KeyHash hash, WriteEncoder.Encoded encoded) {
        Write.Builder write() {
            return encoded.write();
        }
    }

    private record Reply(Pending change, Applied answer) {}

    private final List<Pending> changes;
    private final StaleOutputGuard inputs;
    private final ShardPort shards;
    private final StagedRowWait wait;
    private final Commits commits;
    private final Committer.Lines lines;
    private final FullShards fullShards;

    /** All but the one that decides the transaction. */
    private List<Pending> staged;

    private Optional<Pending> deciding;

    /** What the home has last been given, in the order of its answer. */
    private List<Pending> sentHome = List.of();

    private boolean hasMetASplit;
    private Optional<ReceiptRequest> receipts = Optional.empty();

    PreparedChanges(
            List<Pending> changes,
            StaleOutputGuard inputs,
            ShardPort shards,
            StagedRowResolver rows,
            Commits commits,
            Committer.Lines lines,
            FullShards fullShards) {
        this.fullShards = fullShards;
        this.lines = lines;
        this.staged = changes;
        this.deciding = changes.size() == 1 ? Optional.of(changes.getFirst()) : Optional.empty();
        this.changes = changes;
        this.inputs = inputs;
        this.shards = shards;
        this.wait = rows.newWait();
        this.commits = commits;
    }

    public List<ObjectName> names() {
        return changes.stream().map(Pending::name).toList();
    }

    /** How many shards have the keys, by this node's map. */
    public int shards() {
        return (int) changes.stream().map(this::shardOf).distinct().count();
    }

    /** For {@code HomeShardChanges.commit} at that home. It is empty if a key is elsewhere, or the changes are too large for one entry. */
    public Optional<ByteString> forOneEntryAt(KeyHash home) {
        sentHome = firstBatchAt(home);
        return Optional.of(sentHome)
                .filter(batch -> batch.size() == changes.size()
                        && !hasMetASplit
                        && !inputs.asRead().checksListings())
                .map(batch -> encode(batch).toByteString());
    }

    /** Reads the answer to that command. It returns nothing once it has removed an obstacle, so that the command can be made anew. */
    public Optional<CommitResult> interpret(ByteString answer, Deadline deadline) {
        List<Reply> replies = pair(sentHome, parse(answer));
        hasMetASplit |= replies.stream().anyMatch(reply -> reply.answer().getIsElsewhere());
        return outcomeOf(replies, Optional.empty(), deadline);
    }

    /** This key's write will {@linkplain Transaction#decidedAt decide} every transaction from now on. Send it once the others are staged. */
    public void leaveUnstaged(ObjectName name) {
        deciding = changes.stream().filter(change -> change.name().equals(name)).findFirst();
        staged = changes.stream().filter(change -> !change.name().equals(name)).toList();
    }

    /** For the transactions that are sent from now on. */
    public void leaveReceipts(ReceiptRequest order) {
        receipts = Optional.of(order);
    }

    /**
     * Applies the only change, or the deciding one, at most once for the transaction and without a row. The result is final. After an exception, {@link Commits#settle}
     * tells what happened. But {@link StoreException.DiskFull} says that it never applies, so the transaction needs no bar.
     *
     * @param mark the sequence below which every transaction of the series is over, so that shards may forget them
     * @param deadlines gives one for each send, and for each wait between two
     */
    public CommitResult commitOne(Transaction transaction, long mark, Supplier<Deadline> deadlines) {
        return commit(
                transaction,
                mark,
                write -> shards.propose(
                        KeyHash.of(write.getName()),
                        Command.newBuilder().setWrite(write).build(),
                        deadlines.get()),
                deadlines);
    }

    /** Like {@link #commitOne}, for a deciding append that has a place in its key's line. */
    public CommitResult commitInLine(Transaction transaction, long mark, Supplier<Deadline> deadlines) {
        return commit(transaction, mark, write -> lines.propose(write, deadlines.get()), deadlines);
    }

    private CommitResult commit(
            Transaction transaction, long mark, Function<Write, Applied> send, Supplier<Deadline> deadlines) {
        Pending only = deciding.orElseThrow(
                () -> new IllegalStateException("only one key can be committed without a row, not " + changes.size()));
        var hasReachedItsLog = new AtomicBoolean();
        try {
            return sendUntilFinal(
                    only,
                    transaction,
                    mark,
                    send.andThen(answer -> {
                        hasReachedItsLog.set(true);
                        return answer;
                    }),
                    deadlines);
        } catch (StoreException.DiskFull full) {
            fullShards.suspect(only.hash());
            if (!hasReachedItsLog.get()) {
                throw full;
            }
            return settleBesideFullDisks(only, transaction, mark, deadlines.get())
                    .orElseThrow(() -> full);
        }
    }

    /** A send that was answered may have been repeated, and its other copy may yet apply. */
    private Optional<CommitResult> settleBesideFullDisks(
            Pending only, Transaction transaction, long mark, Deadline deadline) {
        try {
            return commits.settleTransaction(transaction, only.name(), names(), mark, deadline)
                    .map(CommitResult.Applied::new);
        } catch (StoreException.DiskFull full) {
            throw new StoreException.OutcomeUnknown(String.valueOf(full.getMessage()), full);
        }
    }

    private CommitResult sendUntilFinal(
            Pending only,
            Transaction transaction,
            long mark,
            Function<Write, Applied> send,
            Supplier<Deadline> deadlines) {
        // A transaction that has rows must give way to an older one, which may be waiting for them.
        Optional<Transaction> withRows = Optional.of(transaction).filter(_ -> changes.size() > 1);
        while (true) {
            Write.Builder write = only.write().clone().setNumbered(WriteCommands.numbered(transaction.writeId(), mark));
            receipts.ifPresent(order -> write.setReceipt(order.toWire(transaction)));
            Applied answer = send.apply(write.build());
            Optional<CommitResult> outcome = outcomeOf(List.of(new Reply(only, answer)), withRows, deadlines.get());
            if (outcome.isPresent()) {
                // Unless the shard remembers a result, a send that is still on its way could apply.
                // One that was revived may have forgotten an earlier result, by which rows have been applied.
                boolean isFinal = outcome.get() instanceof CommitResult.Applied
                        || (answer.hasResult() && !(answer.getWasRevived() && withRows.isPresent()));
                return isFinal
                        ? outcome.get()
                        : commits.settleTransaction(transaction, only.name(), names(), mark, deadlines.get())
                                .<CommitResult>map(CommitResult.Applied::new)
                                .orElse(outcome.get());
            }
        }
    }

    /** For {@code HomeShardChanges.stage} at that home: as many of its own keys as fit, if it has any. */
    public Optional<ByteString> forPlanAt(KeyHash home) {
        sentHome = firstBatchAt(home);
        return sentHome.isEmpty()
                ? Optional.empty()
                : Optional.of(encode(sentHome).toByteString());
    }

    /**
     * Stages the rows of an open transaction, at all shards at once. Unless that succeeds, some may be left.
     *
     * @param plansAnswer what the home said to the latest {@link #forPlanAt}, if it did so for this transaction
     */
    public CommitResult stage(Transaction transaction, long mark, Optional<ByteString> plansAnswer, Deadline deadline) {
        SequencedSet<Pending> left = new LinkedHashSet<>(staged);
        List<Reply> replies =
                plansAnswer.map(answer -> pair(sentHome, parse(answer))).orElse(List.of());
        while (true) {
            Optional<CommitResult> failure = overcome(replies, Optional.of(transaction), deadline);
            if (failure.isPresent()) {
                return failure.get();
            }
            replies.stream().filter(reply -> reply.answer().getIsDone()).forEach(reply -> left.remove(reply.change()));
            if (left.isEmpty()) {
                return inputs.asRead().checksListings() && inputs.asRead().haveListingsChangedFor(transaction)
                        ? new CommitResult.Conflict(changes.getFirst().name())
                        : new CommitResult.Staged();
            }
            replies =
                    shards.inParallel(batchesOf(left), batch -> stageBatch(transaction, mark, batch, deadline)).stream()
                            .flatMap(List::stream)
                            .toList();
        }
    }

    private List<Reply> stageBatch(Transaction transaction, long mark, List<Pending> batch, Deadline deadline) {
        var stage = StageRows.newBuilder()
                .setRound(transaction.toWire())
                .setMark(mark)
                .setChanges(encode(batch));
        receipts.ifPresent(order -> stage.setReceipt(order.toWire(transaction)));
        Command command = Command.newBuilder().setStage(stage).build();
        try {
            return pair(batch, shards.propose(batch.getFirst().hash(), command, deadline));
        } catch (StoreException.DiskFull full) {
            fullShards.suspect(batch.getFirst().hash());
            throw full;
        }
    }

    /** For changes that are applied as soon as they are judged. */
    private Optional<CommitResult> outcomeOf(
            List<Reply> replies, Optional<Transaction> transaction, Deadline deadline) {
        return replies.stream().allMatch(reply -> WriteResultCodec.hasSucceeded(reply.answer()))
                ? Optional.of(applied(replies))
                : overcome(replies, transaction, deadline);
    }

    private static CommitResult applied(List<Reply> replies) {
        var writes = new LinkedHashMap<ObjectName, WriteResult.Written>();
        replies.forEach(reply -> WriteResultCodec.written(reply.answer())
                .ifPresent(written -> writes.put(reply.change().name(), written)));
        return new CommitResult.Applied(writes);
    }

    /** Removes whatever stood in the way of these changes, or returns why it cannot. */
    private Optional<CommitResult> overcome(List<Reply> replies, Optional<Transaction> transaction, Deadline deadline) {
        return replies.stream()
                .flatMap(reply -> failureOf(reply).stream())
                .findFirst()
                .or(() -> checkInputs(select(replies, Applied::hasMayBeOlderThan), deadline))
                .or(() -> makeWay(select(replies, Applied::hasBlockedBy), transaction, deadline))
                .or(() -> adapt(select(replies, answer -> answer.hasRefusal() || answer.hasUnfencedEra()), deadline));
    }

    private static Optional<CommitResult> failureOf(Reply reply) {
        ObjectName name = reply.change().name();
        // The key's holder is about to change it, and may be waiting for this transaction's other rows.
        if (reply.answer().getBlockedBy().getReservedFor() != 0
                && reply.change().write().hasExpected()) {
            return Optional.of(new CommitResult.Conflict(name));
        }
        if (!reply.answer().hasResult()) {
            return Optional.empty();
        }
        return switch (WriteResultCodec.decode(reply.answer().getResult())) {
            case WriteResult.Written _ -> Optional.empty();
            case WriteResult.ConditionFailed _ -> Optional.of(new CommitResult.Conflict(name));
            case WriteResult.Rejected(var reason) -> Optional.of(new CommitResult.Rejected(name, reason));
            case WriteResult.Barred _, WriteResult.Forgotten _ -> Optional.of(new CommitResult.Barred());
        };
    }

    private Optional<CommitResult> checkInputs(List<Reply> suspects, Deadline deadline) {
        if (suspects.isEmpty()) {
            return Optional.empty();
        }
        Optional<ObjectName> overtaken = inputs.asRead()
                .findOvertaken(suspects.stream()
                        .collect(Collectors.toMap(
                                reply -> reply.change().name(),
                                reply -> reply.answer().getMadeFrom())));
        if (overtaken.isPresent()) {
            return Optional.of(new CommitResult.Rejected(overtaken.get(), WriteResult.Reason.OVERTAKEN));
        }
        Optional<ObjectName> changed = suspects.stream()
                .filter(reply -> !inputs.wasFoundBeforeReading(reply.change().name(), reply.answer()))
                .findFirst()
                .flatMap(reply -> inputs.findChangedFor(reply.change().name(), deadline));
        if (changed.isEmpty()) {
            suspects.forEach(reply -> reply.change()
                    .write()
                    .getMadeFromBuilder()
                    .setClearedThrough(reply.answer().getMayBeOlderThan()));
        }
        return changed.map(CommitResult.Conflict::new);
    }

    private Optional<CommitResult> makeWay(List<Reply> blocked, Optional<Transaction> transaction, Deadline deadline) {
        List<StagedRowWait.Blocked> writes = blocked.stream()
                .map(reply -> new StagedRowWait.Blocked(
                        reply.change().write(), reply.answer().getBlockedBy()))
                .toList();
        return wait.makeWay(writes, transaction, deadline).map(CommitResult.GaveWay::new);
    }

    private Optional<CommitResult> adapt(List<Reply> refused, Deadline deadline) {
        var _ = shards.inParallel(refused, reply -> {
            reply.change().encoded().adaptTo(reply.answer(), deadline);
            return reply;
        });
        return Optional.empty();
    }

    private List<Pending> firstBatchAt(KeyHash home) {
        ShardId shard = shards.shardOf(home);
        List<Pending> own =
                staged.stream().filter(change -> shardOf(change).equals(shard)).toList();
        return own.size() <= 1 ? own : batchesOf(own).getFirst();
    }

    private List<List<Pending>> batchesOf(Collection<Pending> some) {
        return KeyBatcher.of(
                some, this::shardOf, change -> change.write().build().getSerializedSize());
    }

    private ShardId shardOf(Pending change) {
        return shards.shardOf(change.hash());
    }

    private static List<Reply> select(List<Reply> replies, Predicate<Applied> kind) {
        return replies.stream().filter(reply -> kind.test(reply.answer())).toList();
    }

    private static List<Reply> pair(List<Pending> batch, Applied answer) {
        return IntStream.range(0, batch.size())
                .mapToObj(i -> new Reply(batch.get(i), answer.getEach(i)))
                .toList();
    }

    private static Changes encode(List<Pending> batch) {
        Changes.Builder wire = Changes.newBuilder();
        batch.forEach(change -> wire.addWrites(change.write()));
        return wire.build();
    }

    private static Applied parse(ByteString answer) {
        return RowDecoder.parse(answer, Applied.parser());
    }
}
