package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.ReplicatedMachine;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.store.heat.ObjectHeat;
import dev.driftwood.store.object.WriteId;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Cramped;
import dev.driftwood.store.wire.ExpireMultipart;
import dev.driftwood.store.wire.Locate;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.Numbered;
import dev.driftwood.store.wire.Query;
import dev.driftwood.store.wire.Reservation;
import dev.driftwood.store.wire.RestoreFences;
import dev.driftwood.store.wire.Result;
import dev.driftwood.store.wire.SegmentRevision;
import dev.driftwood.store.wire.ShardState;
import dev.driftwood.store.wire.ShardStatus;
import dev.driftwood.store.wire.StoredFile;
import dev.driftwood.store.wire.Write;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Orders the writes to a shard's keys. {@link StagedCommits} has those that change several keys together.
 *
 * <p><b>Why a repeat is safe.</b> Every write has an id: a number from its writer (see {@link WriteDeduplicator}) or a ticket.
 * A ticket's result is remembered in the command that applies it, and forgotten only after the log has retired the
 * ticket, from which point it is refused.
 *
 * <p><b>Why a committed file exists.</b> The commit names the file's ticket and the roster that synced it, and is
 * refused if the log has retired either. A replica deletes a file only if, in one state of this machine, its ticket is
 * retired and no version or row names it; no later state can then name it, however slow its writer is.
 *
 * <p><b>Why a split is safe.</b> Each half keeps the whole table: the clock, the floor of versions, the fences, and every remembered
 * result and mark. So for its own keys it is the same machine as before. The other half's keys are never asked for, are
 * left out of scans, and are collected by later ticks.
 *
 * <p>Age is measured on the shard's own clock, which only ticks in the log move, so every replica agrees on it and no
 * wall clock can retire anything early.
 */
public final class ObjectMachine implements ReplicatedMachine, ObjectWritingMachine {
    public static final MachineId ID = new MachineId(2);

    /** Content up to this size travels in the log and lives in the shard's database. Anything larger is a file. */
    public static final int MAX_INLINE_BYTES = 256 << 10;

    /** Inline content is kept in extents of at most this size, so that no look-up has to carry more. */
    public static final int MAX_INLINE_EXTENT_BYTES = 64 << 10;

    public static final long MAX_OBJECT_BYTES = 5L << 30;

    private final ObjectHeat heat;

    /** @param heat is told of look-ups, and is no part of the shard's state */
    public ObjectMachine(ObjectHeat heat) {
        this.heat = heat;
    }

    @Override
    public MachineId id() {
        return ID;
    }

    @Override
    public ByteString apply(ByteString encoded, Table table, ApplyContext context) {
        Command command = RowDecoder.parse(encoded, Command.parser());
        return ShardUpdate.run(table, context, shard -> apply(command, shard))
                .build()
                .toByteString();
    }

    /**
     * Applies the final write of an invocation in a log entry of format V37. It has no id and is not remembered, so the other
     * machine must not apply it twice.
     *
     * @return the version that it made. Otherwise nothing has changed, as when its upload's roster has been retired
     */
    public static OptionalLong applyPrepared(ByteString prepared, Table callers, ApplyContext context) {
        Write write = RowDecoder.parse(prepared, Write.parser());
        return ShardUpdate.run(callers.of(ID), context, shard -> {
            var change = new KeyChange(shard, write);
            return WriteGuard.obstacleTo(change, shard).isEmpty()
                            && change.apply() instanceof WriteResult.Written written
                    ? OptionalLong.of(written.version())
                    : OptionalLong.empty();
        });
    }

    private static Applied.Builder apply(Command command, ShardUpdate shard) {
        Table table = shard.table();
        ShardState.Builder state = shard.state();
        ApplyContext context = shard.context();
        Applied.Builder applied = switch (command.getKindCase()) {
            case WRITE -> write(command.getWrite(), shard);
            case SETTLE -> settle(command.getSettle().getNumbered(), table);
            case STAGE -> new StagedCommits(shard).stage(command.getStage());
            case APPLY_ROWS -> new StagedCommits(shard).apply(command.getApplyRows());
            case DROP_ROWS -> new StagedCommits(shard).drop(command.getDropRows());
            case FENCE_ROUNDS -> {
                Receipts.fence(table, command.getFenceRounds());
                yield Applied.newBuilder();
            }
            case FORGET_DELETES -> {
                OriginDeletes.forget(table, command.getForgetDeletes());
                yield Applied.newBuilder();
            }
            case RESERVE -> reserve(command.getReserve(), shard.rows());
            case UNRESERVE -> unreserve(command.getUnreserve(), shard.rows());
            case TICK ->
                Applied.newBuilder()
                        .setMore(new ExpiredRowCollector(table, state, context.range()).tick(command.getTick()));
            case CRAMPED -> note(command.getCramped(), state);
            case RELEASE_DELETES_THROUGH -> {
                state.setDeletesReleased(Math.clamp(
                        command.getReleaseDeletesThrough(), state.getDeletesReleased(), state.getDeletesKept()));
                yield Applied.newBuilder();
            }
            case DROP_KEPT_DELETE -> {
                KeptDeletes.dropEarly(shard, command.getDropKeptDelete());
                yield Applied.newBuilder();
            }
            case KEPT_NO_DELETES_UNTIL -> {
                KeptDeletes.noteUnkeptUntil(state, command.getKeptNoDeletesUntil());
                yield Applied.newBuilder();
            }
            case GIVE_UP_METADATA -> {
                VersionRows.giveUpMetadata(table, command.getGiveUpMetadata());
                yield Applied.newBuilder();
            }
            case FENCE -> fence(command.getFence(), table, context);
            case RESTORE_FENCES -> restoreFences(command.getRestoreFences(), table, state, context);
            case ABORT_MULTIPART ->
                WriteResultCodec.answer(MultipartEndGuard.abort(table, state.getClock(), command.getAbortMultipart()));
            case EXPIRE_MULTIPART -> expire(command.getExpireMultipart(), shard);
            case SEVERAL -> {
                Applied.Builder all = Applied.newBuilder();
                for (Command each : command.getSeveral().getCommandsList()) {
                    all.addEach(apply(each, shard));
                    if (table.isEntryFull()) {
                        break;
                    }
                }
                yield all;
            }
            case KIND_NOT_SET -> throw new IllegalStateException("a command from a newer version: upgrade");
        };
        return applied.setClock(state.getClock()).setWasRevived(shard.era().revival() > 0);
    }

    /** A numbered or staged write is that of an accepted invocation, which is owed an end. */
    @Override
    public boolean mayUseDiskReserve(ByteString encoded) {
        return !addsClientsData(RowDecoder.parse(encoded, Command.parser()));
    }

    @Override
    public List<Write> writesOf(ByteString encoded) {
        Command command = RowDecoder.parse(encoded, Command.parser());
        return (command.hasSeveral() ? command.getSeveral().getCommandsList() : List.of(command))
                .stream().filter(Command::hasWrite).map(Command::getWrite).toList();
    }

    private static boolean addsClientsData(Command command) {
        Write write = command.getWrite();
        return write.getNeedsRoom()
                || write.hasSetAttribute()
                || ((write.hasPut() || write.hasAppend()) && !write.hasNumbered() && write.getContentOfVersion() == 0)
                || command.getSeveral().getCommandsList().stream().anyMatch(ObjectMachine::addsClientsData);
    }

    @Override
    public ByteString query(ByteString encoded, TableView table, ApplyContext context) {
        Query query = RowDecoder.parse(encoded, Query.parser());
        ShardView view = new ShardView(table, context.range(), RecoveryEpoch.of(context.index()));
        return switch (query.getKindCase()) {
            case LOCATE -> locate(query.getLocate(), view).toByteString();
            case SCAN -> view.scan(query.getScan()).toByteString();
            case RECEIPTS ->
                Receipts.list(table, view.stagedKeys(), context.range(), query.getReceipts())
                        .toByteString();
            case DELETED_SINCE ->
                RecentDeletions.since(
                                query.getDeletedSince(), table, context.range(), RecoveryEpoch.of(context.index()))
                        .toByteString();
            case STATUS -> status(view, context).toByteString();
            case FILE_NAMED ->
                view.fileNamed(query.getFileNamed())
                        .orElseGet(StoredFile::getDefaultInstance)
                        .toByteString();
            case END_OF_MULTIPART ->
                MultipartEndGuard.find(table, view.state().getClock(), query.getEndOfMultipart())
                        .map(WriteResultCodec::answer)
                        .orElseGet(Applied::newBuilder)
                        .build()
                        .toByteString();
            case KIND_NOT_SET -> throw new IllegalArgumentException("a query from a newer version");
        };
    }

    @Override
    public void narrow(Table table, ApplyContext context) {
        table.put(
                RowKeys.STATE,
                RowDecoder.state(table).toBuilder()
                        .setStraysFrom(RowKeys.HEADS)
                        .build()
                        .toByteString());
    }

    private Located locate(Locate locate, ShardView view) {
        Located located = view.locate(locate);
        if (locate.hasNumbered()) {
            return located;
        }
        return located.toBuilder()
                .setMayBeOrphan(locate.getVersion() == 0
                        && (view.mayBeOrphan(located.getVersion())
                                || located.getHistoryList().stream().anyMatch(view::mayBeOrphan)))
                .setLookUpsASecond(heat.noteServed(locate.getName(), locate.getCallers()))
                .build();
    }

    private static Applied.Builder write(Write write, ShardUpdate shard) {
        Table table = shard.table();
        Optional<WriteResult> earlier = recall(write, table)
                .or(() -> write.hasCompletes()
                        ? MultipartEndGuard.find(table, shard.state().getClock(), write.getCompletes())
                        : Optional.empty());
        if (earlier.isPresent()) {
            return WriteResultCodec.answer(earlier.get());
        } else if (write.hasReceipt()
                && Receipts.isFenced(
                        table, write.getReceipt().getHome(), write.getNumbered().getWriter())) {
            return settle(write.getNumbered(), table);
        }
        var change = new KeyChange(shard, write);
        Optional<Applied.Builder> obstacle = WriteGuard.obstacleTo(change, shard);
        if (obstacle.isPresent()) {
            return obstacle.get();
        }
        WriteResult result = change.apply();
        shard.rows().endReservationPassedBy(write);
        if (write.hasCompletes() && result instanceof WriteResult.Written) {
            MultipartEndGuard.remember(table, write.getCompletes(), result);
        }
        if (write.hasNumbered()) {
            WriteId id = idOf(write.getNumbered());
            WriteDeduplicator.remember(table, id, Receipts.leave(shard, id, write, result));
        } else {
            table.put(ticketKey(write), WriteResultCodec.encode(result).toByteString());
        }
        return WriteResultCodec.answer(result);
    }

    private static Applied.Builder expire(ExpireMultipart expiry, ShardUpdate shard) {
        return WriteGuard.fenceAgainst(expiry.getAdmittedBy(), shard)
                .orElseGet(() -> WriteResultCodec.answer(
                        MultipartEndGuard.abort(shard.table(), shard.state().getClock(), expiry.getUpload())));
    }

    private static Optional<WriteResult> recall(Write write, Table table) {
        Numbered numbered = write.getNumbered();
        return write.hasNumbered()
                ? WriteDeduplicator.recall(table, idOf(numbered), numbered.getMark())
                : RowDecoder.get(table, ticketKey(write), Result.parser()).map(WriteResultCodec::decode);
    }

    private static Applied.Builder reserve(Reservation reservation, StagedRows rows) {
        rows.reserve(reservation);
        return Applied.newBuilder();
    }

    private static Applied.Builder unreserve(Reservation reservation, StagedRows rows) {
        rows.unreserve(reservation.getNameBytes(), reservation.getHolder());
        return Applied.newBuilder();
    }

    /** A fence only rises, so this may be repeated, or arrive late. */
    private static Applied.Builder fence(SegmentRevision least, Table table, ApplyContext context) {
        WriteGuard.raiseFence(least, table);
        return Applied.newBuilder().setLastHash(context.range().last());
    }

    private static Applied.Builder restoreFences(
            RestoreFences fences, Table table, ShardState.Builder state, ApplyContext context) {
        for (SegmentRevision least : fences.getLeastList()) {
            var _ = fence(least, table, context);
        }
        state.setFencedEra(Math.max(state.getFencedEra(), fences.getEra()));
        return Applied.newBuilder();
    }

    private static Applied.Builder settle(Numbered numbered, Table table) {
        return WriteResultCodec.answer(WriteDeduplicator.settle(table, idOf(numbered), numbered.getMark()));
    }

    private static Applied.Builder note(Cramped notice, ShardState.Builder state) {
        if (notice.getCramped()) {
            state.putCramped(notice.getHolder(), state.getClock());
        } else {
            state.removeCramped(notice.getHolder());
        }
        return Applied.newBuilder();
    }

    private static ShardStatus status(ShardView view, ApplyContext context) {
        CommittedMembers roster = context.roster();
        ShardStatus.Builder status = ShardStatus.newBuilder()
                .setClock(view.state().getClock())
                .setRosterIndex(roster.index())
                .setFirstHash(context.range().first())
                .setLastHash(context.range().last());
        roster.voters().forEach(voter -> status.addVoters(voter.toString()));
        roster.listeners().forEach(listener -> status.addListeners(listener.toString()));
        return status.build();
    }

    private static ByteString ticketKey(Write write) {
        return RowKeys.ticket(write.getTicket().getIssuedAt(), write.getTicket().getNonce());
    }

    static WriteId idOf(Numbered numbered) {
        return new WriteId(numbered.getWriter(), numbered.getSequence(), numbered.getStep());
    }
}
