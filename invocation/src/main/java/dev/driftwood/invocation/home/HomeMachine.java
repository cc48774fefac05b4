package dev.driftwood.invocation.home;

import com.google.protobuf.ByteString;
import dev.driftwood.invocation.failure.FailureIndex;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.ModulesInUse;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.ReplicatedMachine;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.store.commit.Transaction;
import dev.driftwood.store.shard.HomeShardChanges;
import dev.driftwood.store.shard.ObjectWritingMachine;
import dev.driftwood.store.wire.Write;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/**
 * Runs the {@link InvocationLedger} in each shard's log. No id is like the other kinds of query, which are not UTF-8.
 *
 * <pre>
 *   id                                        its entry
 *   0xfb                                      the Counters
 *   0xfc | FailureQuery                       a page of the failed invocations
 *   0xfd | series:8 | sequence:8 | transaction:4    the name of that transaction's state
 *   0xfe | bytes:4 | id                       its entry, or only its size if that is more
 *   0xff                                      the modules in use
 * </pre>
 */
public class HomeMachine implements ReplicatedMachine, ObjectWritingMachine {
    public static final MachineId ID = new MachineId(3);
    static final ByteString COUNTERS = ByteString.fromHex("fb");
    public static final ByteString MODULES_IN_USE = ByteString.fromHex("ff");

    private static final byte ROUND = (byte) 0xfd;
    private static final int ROUND_BYTES = 1 + 2 * Long.BYTES + Integer.BYTES;
    private static final byte LIMITED = (byte) 0xfe;
    private static final int LIMIT_BYTES = 1 + Integer.BYTES;

    private final LedgerHooks.Factory features;

    public HomeMachine(LedgerHooks.Factory features) {
        this.features = features;
    }

    @Override
    public MachineId id() {
        return ID;
    }

    @Override
    public final ByteString apply(ByteString command, Table state, ApplyContext context) {
        return apply(LedgerTable.parse(Command.parser(), command), state, context)
                .toByteString();
    }

    protected Verdict apply(Command command, Table state, ApplyContext context) {
        return new InvocationLedger(state, context, features).apply(command);
    }

    /** Every other command ends an invocation that was accepted, or forgets one. */
    @Override
    public boolean mayUseDiskReserve(ByteString command) {
        Command parsed = LedgerTable.parse(Command.parser(), command);
        return !parsed.hasAccept() && !parsed.hasBeginEarlyRun();
    }

    /** Any other acceptance, and any other plan, is followed by more steps, which would all be late. */
    @Override
    public boolean mayWaitForCompany(ByteString encoded) {
        Command command = LedgerTable.parse(Command.parser(), encoded);
        FirstStep first = command.getAccept().getFirst();
        Command.End end = endOf(command);
        Command.Plan plan = command.hasAccept() ? first.getPlan() : command.getPlan();
        return first.getIsUnderWay()
                || (end.hasEnding() && !end.getIsUrgent())
                || (plan.getRound().getIsAnsweredAtWrite() && !plan.getIsUrgent());
    }

    @Override
    public List<Write> writesOf(ByteString encoded) {
        return HomeShardChanges.writesOf(
                endOf(LedgerTable.parse(Command.parser(), encoded)).getChange());
    }

    private static Command.End endOf(Command command) {
        return command.hasAccept() ? command.getAccept().getFirst().getEnd() : command.getEnd();
    }

    @Override
    public Optional<ByteString> accountOf(ByteString command) {
        Request request =
                LedgerTable.parse(Command.parser(), command).getAccept().getRequest();
        // A cancel is how a key makes room.
        return request.getAccount().isEmpty() || request.getStep().getIsCancelled()
                ? Optional.empty()
                : Optional.of(LedgerTable.accountKey(request.getAccount()));
    }

    static ByteString queryFor(String id, int mostBytes) {
        var limit = ByteBuffer.allocate(LIMIT_BYTES).put(LIMITED).putInt(mostBytes);
        return ByteString.copyFrom(limit.flip()).concat(ByteString.copyFromUtf8(id));
    }

    static ByteString queryFor(Transaction transaction) {
        return ByteString.copyFrom(ByteBuffer.allocate(ROUND_BYTES)
                .put(ROUND)
                .putLong(transaction.series())
                .putLong(transaction.sequence())
                .putInt(transaction.number())
                .flip());
    }

    @Override
    public ByteString query(ByteString query, TableView state, ApplyContext context) {
        if (query.equals(MODULES_IN_USE)) {
            return ModulesInUse.newBuilder()
                    .addAllHashes(new LedgerTable(state)
                            .unfinished()
                            .map(entry -> entry.getRequest().getCode().getHash())
                            .distinct()
                            .toList())
                    .setLastKeyHash(context.range().last())
                    .setLastFence(new LedgerTable(state).counters().getLastFence())
                    .build()
                    .toByteString();
        } else if (query.equals(COUNTERS)) {
            return new LedgerTable(state).counters().toByteString();
        } else if (query.startsWith(FailureIndex.QUERY)) {
            return FailureIndex.search(state, query, context.range()).toByteString();
        } else if (!query.isEmpty() && query.byteAt(0) == ROUND) {
            ByteBuffer transaction = query.substring(1).asReadOnlyByteBuffer();
            long series = transaction.getLong();
            Optional<Entry> entry = new LedgerTable(state)
                    .unfinished(transaction.getLong())
                    .filter(found -> found.getSeries() == series);
            return ByteString.copyFromUtf8(
                    CommitLedger.stateOf(entry, transaction.getInt()).name());
        }
        boolean isLimited = !query.isEmpty() && query.byteAt(0) == LIMITED;
        int mostBytes = isLimited ? query.substring(1).asReadOnlyByteBuffer().getInt() : Integer.MAX_VALUE;
        ByteString id = query.substring(isLimited ? LIMIT_BYTES : 0);
        if (!new LedgerTable(state).isSureOf(id.toStringUtf8(), context)) {
            return InvocationLedger.AWAITS_SURVEY.toByteString();
        }
        Verdict.Builder verdict = Verdict.newBuilder();
        new LedgerTable(state)
                .named(id.toStringUtf8())
                .filter(entry -> !entry.getV37Suspension().getPrecedesStart())
                .ifPresentOrElse(
                        verdict::setEntry, () -> verdict.setHasEarlyRun(EarlyRuns.isNoted(state, id.toStringUtf8())));
        return InvocationLedger.within(mostBytes, verdict.build()).toByteString();
    }

    @Override
    public void narrow(Table state, ApplyContext context) {
        new LedgerTable.Editor(state).narrow(context.range());
    }
}
