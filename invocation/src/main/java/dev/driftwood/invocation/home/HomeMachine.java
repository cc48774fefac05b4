package dev.driftwood.invocation.home;

import com.google.protobuf.ByteString;
import dev.driftwood.cluster.consensus.Context;
import dev.driftwood.cluster.consensus.Era;
import dev.driftwood.cluster.consensus.Machine;
import dev.driftwood.cluster.consensus.MachineId;
import dev.driftwood.cluster.consensus.Table;
import dev.driftwood.cluster.consensus.TableView;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.ModulesInUse;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.store.shard.ObjectMachine;
import java.util.OptionalLong;

/** Runs the {@link Ledger} in each shard's log. A query is an invocation's id, or {@link #MODULES_IN_USE}. */
public final class HomeMachine implements Machine {
    static final MachineId ID = new MachineId(3);
    /** It is not UTF-8, so it is no invocation's id. */
    static final ByteString MODULES_IN_USE = ByteString.fromHex("ff");

    /** The objects of the same shard. */
    public interface LocalObjects {
        /** Returns the version that the write made, or nothing if it changed nothing. */
        OptionalLong apply(ByteString preparedWrite, Table homes, Context context);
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
    public ByteString apply(ByteString command, Table state, Context context) {
        return new Ledger(
                        context.group(),
                        Era.of(context.index()),
                        new Entries.Editor(state),
                        write -> objects.apply(write, state, context),
                        new Deliveries(state))
                .apply(Entries.parse(Command.parser(), command))
                .toByteString();
    }

    /** Every other command ends an invocation that was accepted, or forgets one. */
    @Override
    public boolean mayUseDiskReserve(ByteString command) {
        return !Entries.parse(Command.parser(), command).hasAccept();
    }

    @Override
    public ByteString query(ByteString id, TableView state, Context context) {
        if (id.equals(MODULES_IN_USE)) {
            return ModulesInUse.newBuilder()
                    .addAllHashes(new Entries(state)
                            .unfinished()
                            .map(entry -> entry.getRequest().getCode().getHash())
                            .distinct()
                            .toList())
                    .setLastKeyHash(context.range().last())
                    .build()
                    .toByteString();
        }
        Verdict.Builder verdict = Verdict.newBuilder();
        new Entries(state)
                .named(id.toStringUtf8())
                .filter(entry -> !entry.getSuspension().getPrecedesStart())
                .ifPresent(verdict::setEntry);
        return verdict.build().toByteString();
    }

    @Override
    public void narrow(Table state, Context context) {
        new Entries.Editor(state).narrow(context.range());
    }
}
