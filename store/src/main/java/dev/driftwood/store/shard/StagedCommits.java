package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.store.object.WriteId;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Changes;
import dev.driftwood.store.wire.RoundName;
import dev.driftwood.store.wire.RoundRows;
import dev.driftwood.store.wire.StageRows;
import dev.driftwood.store.wire.Write;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * A shard's part in a commit of several keys. Each command answers for each of its keys.
 *
 * <pre>
 *   stage --> row --apply--> version, and its trigger events      the transaction's home has committed it
 *              `----drop---> nothing                              the home says that the transaction is over
 * </pre>
 *
 * <p><b>Why the keys change at one moment.</b> A row keeps out every write that could change what it has judged, and every reader
 * who meets it asks the transaction's home. So from the home's decision on, each key behaves as if its row had been applied.
 *
 * <p><b>Why applying cannot fail.</b> The version, the bucket, the size, the room and the files are all judged when the row is staged.
 * The row names its files. A bucket is not deleted while it has a row. A split leaves each row with its key.
 *
 * <p><b>Why a row applies once.</b> Its result is remembered in the command that applies it, and staging it again then does nothing.
 * The result is forgotten only below the mark, where nothing is staged. A row that is staged again after a drop is of a transaction that is over.
 */
final class StagedCommits {
    private final ShardUpdate shard;
    private final StagedRows rows;

    StagedCommits(ShardUpdate shard) {
        this.shard = shard;
        this.rows = shard.rows();
    }

    /** Applies all of the writes at once, or none. They are not remembered, so the caller must not do it twice. */
    Applied.Builder commit(Changes changes, BiConsumer<Write, WriteResult> onEachResult) {
        List<KeyChange> keys = changes.getWritesList().stream()
                .map(write -> new KeyChange(shard, write))
                .toList();
        List<Optional<Applied.Builder>> objections = keys.stream()
                .map(key -> shard.owns(key.write().getNameBytes()) ? objectionTo(key) : Optional.of(elsewhere()))
                .toList();
        boolean isTaken = objections.stream().allMatch(Optional::isEmpty);
        Applied.Builder answers = Applied.newBuilder();
        for (int i = 0; i < keys.size(); i++) {
            answers.addEach(
                    isTaken
                            ? commit(keys.get(i), onEachResult)
                            : objections.get(i).orElseGet(Applied::newBuilder));
        }
        return answers;
    }

    private Applied.Builder commit(KeyChange key, BiConsumer<Write, WriteResult> onResult) {
        rows.endReservationPassedBy(key.write());
        WriteResult result = key.perform();
        onResult.accept(key.write(), result);
        return WriteResultCodec.answer(result);
    }

    /** Stages all of the writes that are this shard's own, or none. */
    Applied.Builder stage(StageRows stage) {
        WriteId id = idOf(stage.getRound());
        boolean isOver =
                WriteDeduplicator.recall(shard.table(), id, stage.getMark()).isPresent()
                        || Receipts.isFenced(shard.table(), stage.getRound().getHome(), id.writer());
        Applied.Builder answers = Applied.newBuilder();
        var fresh = new LinkedHashMap<Integer, Write>();
        boolean isTaken = true;
        for (Write write : stage.getChanges().getWritesList()) {
            ByteString name = write.getNameBytes();
            if (!shard.owns(name)) {
                answers.addEach(elsewhere());
            } else if (isOver) {
                answers.addEach(WriteResultCodec.answer(new WriteResult.Barred()));
            } else if (rows.find(name, stage.getRound()).isPresent()
                    || WriteDeduplicator.recallAt(shard.table(), id, name).isPresent()) {
                answers.addEach(done());
            } else {
                Optional<Applied.Builder> objection = objectionTo(new KeyChange(shard, write));
                isTaken &= objection.isEmpty();
                fresh.put(answers.getEachCount(), write);
                answers.addEach(objection.orElseGet(Applied::newBuilder));
            }
        }
        if (isTaken) {
            fresh.forEach((at, write) -> {
                rows.add(
                        stage.getRound(),
                        stage.hasReceipt() && !write.getCheck()
                                ? write.toBuilder()
                                        .setReceipt(stage.getReceipt())
                                        .build()
                                : write);
                rows.endReservationPassedBy(write);
                answers.setEach(at, done());
            });
        }
        return answers;
    }

    private Optional<Applied.Builder> objectionTo(KeyChange key) {
        return WriteGuard.obstacleTo(key, shard).or(() -> key.failure().map(WriteResultCodec::answer));
    }

    Applied.Builder apply(RoundRows transaction) {
        WriteId id = idOf(transaction.getRound());
        return forEachThatFits(
                transaction,
                name -> rows.find(name, transaction.getRound())
                        .map(row -> rows.take(name, row))
                        .filter(write -> !write.getCheck())
                        .map(write -> WriteDeduplicator.rememberAt(
                                shard.table(),
                                id,
                                name,
                                Receipts.leave(shard, id, write, KeyChange.performStaged(shard, write))))
                        .or(() -> WriteDeduplicator.recallAt(shard.table(), id, name))
                        .map(WriteResultCodec::answer)
                        .orElseGet(StagedCommits::done));
    }

    /** A key whose row has been applied answers with its version. */
    Applied.Builder drop(RoundRows transaction) {
        return forEachThatFits(transaction, name -> {
            rows.find(name, transaction.getRound()).ifPresent(row -> rows.drop(name, row));
            return WriteDeduplicator.recallAt(shard.table(), idOf(transaction.getRound()), name)
                    .map(WriteResultCodec::answer)
                    .orElseGet(StagedCommits::done);
        });
    }

    private Applied.Builder forEachThatFits(RoundRows transaction, Function<ByteString, Applied.Builder> step) {
        Applied.Builder answers = Applied.newBuilder();
        for (ByteString name : transaction.getNamesList().asByteStringList()) {
            answers.addEach(shard.owns(name) ? step.apply(name) : elsewhere());
            if (shard.table().isEntryFull()) {
                break;
            }
        }
        return answers;
    }

    private static Applied.Builder done() {
        return Applied.newBuilder().setIsDone(true);
    }

    private static Applied.Builder elsewhere() {
        return Applied.newBuilder().setIsElsewhere(true);
    }

    private static WriteId idOf(RoundName transaction) {
        return new WriteId(transaction.getSeries(), transaction.getSequence(), transaction.getNumber());
    }
}
