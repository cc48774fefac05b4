package dev.driftwood.invocation.home;

import com.google.protobuf.ByteString;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.ModulesInUse;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.ReplicatedMachine;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.store.shard.ObjectMachine;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Runs the {@link InvocationLedger} in each shard's log. No id is like the second or the third kind of query, which are not UTF-8.
 *
 * <pre>
 *   id                          its entry
 *   0xfe | bytes:4 | id         its entry, or only its size if that is more
 *   0xff                        the modules in use
 * </pre>
 */
public final class HomeMachine implements ReplicatedMachine {
    static final MachineId ID = new MachineId(3);
    static final ByteString MODULES_IN_USE = ByteString.fromHex("ff");

    private static final byte LIMITED = (byte) 0xfe;
    private static final int LIMIT_BYTES = 1 + Integer.BYTES;

    /** The objects of the same shard. */
    public interface LocalObjects {
        /** Returns the version that the write made, or nothing if it changed nothing. */
        OptionalLong apply(ByteString preparedWrite, Table homes, ApplyContext context);
    }

    private final LocalObjects objects;

    public HomeMachine() {
        this(ObjectMachine::applyPrepared);
    }

    public HomeMachine(LocalObjects objects) {
        this.objects = objects;
    }

    @Override
    public MachineId id() {
        return ID;
    }

    @Override
    public ByteString apply(ByteString command, Table state, ApplyContext context) {
        return new InvocationLedger(
                        context.group(),
                        RecoveryEpoch.of(context.index()),
                        new LedgerTable.Editor(state),
                        write -> objects.apply(write, state, context),
                        new TriggerDeliveries(state))
                .apply(LedgerTable.parse(Command.parser(), command))
                .toByteString();
    }

    /** Every other command ends an invocation that was accepted, or forgets one. */
    @Override
    public boolean mayUseDiskReserve(ByteString command) {
        return !LedgerTable.parse(Command.parser(), command).hasAccept();
    }

    @Override
    public Optional<ByteString> accountOf(ByteString command) {
        String account = LedgerTable.parse(Command.parser(), command)
                .getAccept()
                .getRequest()
                .getAccount();
        return account.isEmpty() ? Optional.empty() : Optional.of(LedgerTable.accountKey(account));
    }

    static ByteString queryFor(String id, int mostBytes) {
        var limit = ByteBuffer.allocate(LIMIT_BYTES).put(LIMITED).putInt(mostBytes);
        return ByteString.copyFrom(limit.flip()).concat(ByteString.copyFromUtf8(id));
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
        }
        boolean isLimited = !query.isEmpty() && query.byteAt(0) == LIMITED;
        int mostBytes = isLimited ? query.substring(1).asReadOnlyByteBuffer().getInt() : Integer.MAX_VALUE;
        ByteString id = query.substring(isLimited ? LIMIT_BYTES : 0);
        Verdict.Builder verdict = Verdict.newBuilder();
        new LedgerTable(state)
                .named(id.toStringUtf8())
                .filter(entry -> !entry.getSuspension().getPrecedesStart())
                .ifPresent(verdict::setEntry);
        return InvocationLedger.within(mostBytes, verdict.build()).toByteString();
    }

    @Override
    public void narrow(Table state, ApplyContext context) {
        new LedgerTable.Editor(state).narrow(context.range());
    }
}
