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
import dev.driftwood.store.wire.Content;
import dev.driftwood.store.wire.Cramped;
import dev.driftwood.store.wire.Locate;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.Numbered;
import dev.driftwood.store.wire.Query;
import dev.driftwood.store.wire.Refusal;
import dev.driftwood.store.wire.RestoreFences;
import dev.driftwood.store.wire.Result;
import dev.driftwood.store.wire.SegmentRevision;
import dev.driftwood.store.wire.ShardState;
import dev.driftwood.store.wire.ShardStatus;
import dev.driftwood.store.wire.StoredFile;
import dev.driftwood.store.wire.Write;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Orders the writes to a shard's keys.
 *
 * <p><b>Why a repeat is safe.</b> Every write has an id: a number from its writer (see {@link WriteDeduplicator}) or a ticket.
 * A ticket's result is remembered in the command that applies it, and forgotten only after the log has retired the
 * ticket, from which point it is refused.
 *
 * <p><b>Why a committed file exists.</b> The commit names the file's ticket and the roster that synced it, and is
 * refused if the log has retired either. A replica deletes a file only if, in one state of this machine, its ticket is
 * retired and no version names it; no later state can then name it, however slow its writer is.
 *
 * <p><b>Why a split is safe.</b> Each half keeps the whole table: the clock, the floor of versions, the fences, and every remembered
 * result and mark. So for its own keys it is the same machine as before. The other half's keys are never asked for, are
 * left out of scans, and are collected by later ticks.
 *
 * <p>Age is measured on the shard's own clock, which only ticks in the log move, so every replica agrees on it and no
 * wall clock can retire anything early.
 */
public final class ObjectMachine implements ReplicatedMachine {
    public static final MachineId ID = new MachineId(2);

    /** Content up to this size travels in the log and lives in the table. Anything larger is a file. */
    public static final int MAX_INLINE_BYTES = 64 << 10;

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
        ShardState before = RowDecoder.state(table);
        ShardState.Builder state = before.toBuilder();
        Applied.Builder applied = apply(command, table, state, context);
        save(table, before, state.build());
        return applied.build().toByteString();
    }

    /**
     * Applies a {@link dev.driftwood.store.object.PreparedWrite} within another machine's command. It has no id and is not
     * remembered, so that machine must not apply it twice.
     *
     * @return the version that it made. Otherwise nothing has changed, as when its upload's roster has been retired
     */
    public static OptionalLong applyPrepared(ByteString prepared, Table callers, ApplyContext context) {
        Write write = RowDecoder.parse(prepared, Write.parser());
        Table table = callers.of(ID);
        ShardState before = RowDecoder.state(table);
        ShardState.Builder state = before.toBuilder();
        if (mayLackItsFence(write, state, context)
                || refusal(write, table, state, context.roster()).isPresent()
                || !(new KeyChange(table, state, write, RecoveryEpoch.of(context.index())).apply()
                        instanceof WriteResult.Written written)) {
            return OptionalLong.empty();
        }
        save(table, before, state.build());
        return OptionalLong.of(written.version());
    }

    private static void save(Table table, ShardState before, ShardState after) {
        if (!after.equals(before)) {
            table.put(RowKeys.STATE, after.toByteString());
        }
    }

    private static Applied.Builder apply(Command command, Table table, ShardState.Builder state, ApplyContext context) {
        Applied.Builder applied = switch (command.getKindCase()) {
            case WRITE -> write(command.getWrite(), table, state, context);
            case SETTLE -> settle(command.getSettle().getNumbered(), table);
            case TICK ->
                Applied.newBuilder()
                        .setMore(new ExpiredRowCollector(table, state, context.range()).tick(command.getTick()));
            case CRAMPED -> note(command.getCramped(), state);
            case FENCE -> fence(command.getFence(), table, context);
            case RESTORE_FENCES -> restoreFences(command.getRestoreFences(), table, state, context);
            case ABORT_MULTIPART ->
                ended(MultipartEndGuard.abort(table, state.getClock(), command.getAbortMultipart()));
            case SEVERAL -> {
                Applied.Builder all = Applied.newBuilder();
                for (Command each : command.getSeveral().getCommandsList()) {
                    all.addEach(apply(each, table, state, context));
                    if (table.isEntryFull()) {
                        break;
                    }
                }
                yield all;
            }
            case KIND_NOT_SET -> throw new IllegalStateException("a command from a newer version: upgrade");
        };
        return applied.setClock(state.getClock());
    }

    /** A numbered write is that of an accepted invocation, which is owed an end. */
    @Override
    public boolean mayUseDiskReserve(ByteString encoded) {
        return !addsClientsData(RowDecoder.parse(encoded, Command.parser()));
    }

    private static boolean addsClientsData(Command command) {
        Write write = command.getWrite();
        return write.getNeedsRoom()
                || ((write.hasPut() || write.hasAppend()) && !write.hasNumbered())
                || command.getSeveral().getCommandsList().stream().anyMatch(ObjectMachine::addsClientsData);
    }

    @Override
    public ByteString query(ByteString encoded, TableView table, ApplyContext context) {
        Query query = RowDecoder.parse(encoded, Query.parser());
        ShardView view = new ShardView(table, context.range(), RecoveryEpoch.of(context.index()));
        return switch (query.getKindCase()) {
            case LOCATE -> locate(query.getLocate(), view).toByteString();
            case SCAN -> view.scan(query.getScan()).toByteString();
            case STATUS -> status(view, context).toByteString();
            case FILE_NAMED ->
                view.fileNamed(query.getFileNamed())
                        .orElseGet(StoredFile::getDefaultInstance)
                        .toByteString();
            case END_OF_MULTIPART ->
                MultipartEndGuard.find(table, view.state().getClock(), query.getEndOfMultipart())
                        .map(ObjectMachine::ended)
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
        return located.toBuilder()
                .setMayBeOrphan(locate.getVersion() == 0 && view.mayBeOrphan(located.getVersion()))
                .setLookUpsASecond(heat.noteServed(locate.getName(), locate.getCallers()))
                .build();
    }

    private static Applied.Builder write(Write write, Table table, ShardState.Builder state, ApplyContext context) {
        Optional<WriteResult> earlier = recall(write, table)
                .or(() -> write.hasCompletes()
                        ? MultipartEndGuard.find(table, state.getClock(), write.getCompletes())
                        : Optional.empty());
        if (earlier.isPresent()) {
            return ended(earlier.get());
        }
        if (mayLackItsFence(write, state, context)) {
            return Applied.newBuilder()
                    .setUnfencedEra(RecoveryEpoch.of(context.index()).number());
        }
        Optional<Refusal> refusal = refusal(write, table, state, context.roster());
        if (refusal.isPresent()) {
            return Applied.newBuilder().setRefusal(refusal.get());
        }
        WriteResult result = new KeyChange(table, state, write, RecoveryEpoch.of(context.index())).apply();
        if (write.hasCompletes() && result instanceof WriteResult.Written) {
            MultipartEndGuard.remember(table, write.getCompletes(), result);
        }
        if (write.hasNumbered()) {
            WriteDeduplicator.remember(table, idOf(write.getNumbered()), result);
        } else {
            table.put(ticketKey(write), WriteResultCodec.encode(result).toByteString());
        }
        return ended(result);
    }

    private static Optional<WriteResult> recall(Write write, Table table) {
        Numbered numbered = write.getNumbered();
        return write.hasNumbered()
                ? WriteDeduplicator.recall(table, idOf(numbered), numbered.getMark())
                : RowDecoder.get(table, ticketKey(write), Result.parser()).map(WriteResultCodec::decode);
    }

    private static Optional<Refusal> refusal(
            Write write, Table table, ShardState.Builder state, CommittedMembers roster) {
        Content content = write.hasAppend() ? write.getAppend() : write.getPut();
        long oldestLive = state.getTicketsRetiredBefore();
        if (write.hasTicket() && write.getTicket().getIssuedAt() < oldestLive) {
            return Optional.of(Refusal.TICKET_RETIRED);
        }
        if (write.hasAdmittedBy() && isFencedOff(write.getAdmittedBy(), table)) {
            return Optional.of(Refusal.FENCED);
        }
        if (content.hasFile() && content.getFile().getTicket().getIssuedAt() < oldestLive) {
            return Optional.of(Refusal.UPLOAD_RETIRED);
        }
        if (content.hasFile() && content.getSyncedTo() != roster.index()) {
            return Optional.of(Refusal.ROSTER_RETIRED);
        }
        boolean carriesBytes = !content.getInline().isEmpty()
                || !content.getShared().getBytes().isEmpty();
        if (content.hasShared() && !carriesBytes && !DeduplicatedContent.areKept(table, content.getShared())) {
            return Optional.of(Refusal.BYTES_UNKNOWN);
        }
        if (carriesBytes && state.getCrampedCount() > 0) {
            return Optional.of(Refusal.NO_ROOM_INLINE);
        }
        // Empty or shared content needs no file, so nothing else would keep its rows from filling the reserve.
        if ((write.hasPut() || write.hasAppend()) && !content.hasFile() && isMajorityCramped(state, roster)) {
            return Optional.of(Refusal.NO_ROOM);
        }
        return Optional.empty();
    }

    private static boolean isFencedOff(SegmentRevision seen, Table table) {
        return seen.getRevision() < RowDecoder.number(table, RowKeys.fence(seen.getSegment()), 0);
    }

    /** A fence only rises, so this may be repeated, or arrive late. */
    private static Applied.Builder fence(SegmentRevision least, Table table, ApplyContext context) {
        if (!isFencedOff(least, table)) {
            table.put(RowKeys.fence(least.getSegment()), RowKeys.number(least.getRevision()));
        }
        return Applied.newBuilder().setLastHash(context.range().last());
    }

    private static boolean mayLackItsFence(Write write, ShardState.Builder state, ApplyContext context) {
        return write.hasAdmittedBy()
                && state.getFencedEra() < RecoveryEpoch.of(context.index()).number();
    }

    private static Applied.Builder restoreFences(
            RestoreFences fences, Table table, ShardState.Builder state, ApplyContext context) {
        for (SegmentRevision least : fences.getLeastList()) {
            var _ = fence(least, table, context);
        }
        state.setFencedEra(Math.max(state.getFencedEra(), fences.getEra()));
        return Applied.newBuilder();
    }

    private static boolean isMajorityCramped(ShardState.Builder state, CommittedMembers roster) {
        return state.getCrampedCount() >= roster.majority()
                && roster.voters().stream()
                                .filter(voter -> state.containsCramped(voter.name()))
                                .count()
                        >= roster.majority();
    }

    private static Applied.Builder settle(Numbered numbered, Table table) {
        return ended(WriteDeduplicator.settle(table, idOf(numbered), numbered.getMark()));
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

    private static Applied.Builder ended(WriteResult result) {
        return Applied.newBuilder().setResult(WriteResultCodec.encode(result));
    }

    private static ByteString ticketKey(Write write) {
        return RowKeys.ticket(write.getTicket().getIssuedAt(), write.getTicket().getNonce());
    }

    private static WriteId idOf(Numbered numbered) {
        return new WriteId(numbered.getWriter(), numbered.getSequence(), numbered.getStep());
    }
}
