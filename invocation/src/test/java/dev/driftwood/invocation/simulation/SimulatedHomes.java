package dev.driftwood.invocation.simulation;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.delivery.TriggerDeliveries;
import dev.driftwood.invocation.home.HomeMachine;
import dev.driftwood.invocation.home.LedgerTable;
import dev.driftwood.invocation.home.RecordRetention;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.Counters;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.shard.HomeShardChanges;
import java.time.Duration;
import java.util.function.Consumer;

/** The way to the homes. It sees every command and verdict, so it can report on them, or make a ledger seem careless. */
final class SimulatedHomes implements GroupCalls {
    private static final int MOST_ROUNDS = 8;

    private final Network network;
    private final ShardTables tables;
    private final Sabotage sabotage;
    private final SimulatedTurns turns;
    private final Consumer<Entry> committed;
    private Consumer<String> steps = _ -> {};
    private Runnable afterEachStepOfACommit = () -> {};
    private long expiries;

    SimulatedHomes(
            Network network, ShardTables tables, SimulatedTurns turns, Sabotage sabotage, Consumer<Entry> committed) {
        this.turns = turns;
        this.network = network;
        this.tables = tables;
        this.sabotage = sabotage;
        this.committed = committed;
    }

    @Override
    public ByteString propose(GroupRecipient to, MachineId id, ByteString bytes, Deadline deadline)
            throws NotApplied, OutcomeUnknown {
        Command command = LedgerTable.parse(Command.parser(), bytes);
        Command.Accept accept = command.getAccept();
        expiries += command.hasExpire() ? 1 : 0;
        GroupRecipient home = sabotage == Sabotage.CHOOSE_A_PLAIN_KEYS_HOME_BY_ITS_OUTPUT
                        && accept.hasRequest()
                        && !accept.getRequest().getId().contains("@")
                ? KeyHash.of(accept.getRequest().getArguments().split(" ", 2)[0])
                : to;
        try (var _ = turns.pass(new HomeMachine(TriggerDeliveries::new), bytes, deadline)) {
            return network.change(
                    home, deadline, () -> apply(network.shardOf(home), command).toByteString());
        }
    }

    @Override
    public ByteString query(GroupRecipient to, MachineId id, ByteString query, Deadline onTheRealClock)
            throws NotApplied {
        return network.ask(to, network.patience(), () -> tables.queryHomes(network.shardOf(to), query));
    }

    /** The same way, with the command times that one node has measured. */
    GroupCalls from(Timeline.Life node) {
        return new GroupCalls() {
            @Override
            public ByteString propose(GroupRecipient to, MachineId id, ByteString command, Deadline deadline)
                    throws NotApplied, OutcomeUnknown {
                return SimulatedHomes.this.propose(to, id, command, deadline);
            }

            @Override
            public ByteString query(GroupRecipient to, MachineId id, ByteString query, Deadline deadline)
                    throws NotApplied {
                return SimulatedHomes.this.query(to, id, query, deadline);
            }

            @Override
            public ByteString proposeAlong(GroupRecipient to, MachineId id, ByteString command, Deadline deadline)
                    throws NotApplied, OutcomeUnknown {
                var _ = deadline.pause(network.upTo(LONGEST_WAIT_FOR_AN_ENTRY));
                return propose(to, id, command, deadline);
            }

            @Override
            public Duration commandTime(KeyHash key) {
                return network.commandTime(node, network.shardOf(key));
            }
        };
    }

    /** How many of the network's calls were to end a period. */
    long expiries() {
        return expiries;
    }

    /** It is told of each command in words such as {@code DECIDE denied}. */
    void reportStepsTo(Consumer<String> listener) {
        steps = listener;
    }

    /** The hook must not block. */
    void afterEachStepOfACommit(Runnable hook) {
        afterEachStepOfACommit = hook;
    }

    /** Has every home forget the invocations that have ended, as if a day had passed. */
    void expireAll() {
        long kept = RecordRetention.DEFAULT.periodsKept();
        Command expire = Command.newBuilder()
                .setExpire(Command.Expire.newBuilder().setPeriod(kept).setPeriodsKept(kept))
                .build();
        network.shards().forEach(shard -> apply(shard, expire));
    }

    private Verdict apply(ShardId home, Command command) {
        Verdict verdict = sabotage(home, command, applyHonestly(home, command));
        if (verdict.hasEntry()) {
            committed.accept(verdict.getEntry());
        }
        FirstStep first = command.getAccept().getFirst();
        Verdict step = command.hasAccept() ? verdict.getFirstStep() : verdict;
        String name = command.hasPlan() || first.hasPlan()
                ? "PLAN "
                        + (first.hasPlan() ? first.getPlan() : command.getPlan())
                                .getRound()
                                .getPhase()
                : endOf(command).getKeysCount() > 0
                        ? "END with changes"
                        : command.getKindCase().name();
        steps.accept(name + (step.getGranted() ? "" : " denied"));
        if (name.startsWith("PLAN") || command.hasDecide()) {
            afterEachStepOfACommit.run();
        }
        return verdict;
    }

    private Verdict applyHonestly(ShardId home, Command command) {
        return LedgerTable.parse(Verdict.parser(), tables.applyToHomes(home, command.toByteString()));
    }

    private Verdict sabotage(ShardId home, Command command, Verdict verdict) {
        Verdict step = command.hasAccept() ? verdict.getFirstStep() : verdict;
        boolean isDeniedEnd = command.hasEnd() && !verdict.getGranted() && !verdict.hasEntry();
        Command.End end = endOf(command);
        switch (sabotage) {
            case GRANT_EVERY_PLAN, GRANT_EVERY_DECISION -> {
                if (!verdict.hasEntry()
                        && (sabotage == Sabotage.GRANT_EVERY_PLAN ? command.hasPlan() : command.hasDecide())) {
                    return verdict.toBuilder().setGranted(true).build();
                }
            }
            case RAISE_THE_MARK_OF_A_SPLIT_SERIES -> {
                if (command.hasPlan()) {
                    return verdict.toBuilder().setMark(markOf(home)).build();
                }
            }
            case END_THOUGH_THE_CHANGES_WERE_REFUSED -> {
                if (isDeniedEnd && verdict.hasStoreAnswer()) {
                    return applyHonestly(
                            home,
                            command.toBuilder()
                                    .setEnd(end.toBuilder().clearKeys())
                                    .build());
                }
            }
            case WRITE_BEFORE_LOOKING_FOR_THE_RECORD -> {
                if (end.getKeysCount() > 0
                        && !step.getGranted()
                        && verdict.getEntry().hasEnding()) {
                    var _ = tables.inOneEntry(
                            home, (table, context) -> HomeShardChanges.commit(end.getChange(), table, context));
                }
            }
            case END_DESPITE_A_DIRECT_ROUND -> {
                for (int round = 0; isDeniedEnd && round < MOST_ROUNDS; round++) {
                    var barred = command.toBuilder().setEnd(end.toBuilder().setBarredRound(round));
                    Verdict careless = applyHonestly(home, barred.build());
                    if (careless.getGranted()) {
                        return careless;
                    }
                }
            }
            default -> {}
        }
        return verdict;
    }

    private long markOf(ShardId home) {
        ByteString counters = tables.inOneEntry(home, (table, _) -> table.get(ByteString.copyFromUtf8("c")))
                .orElse(ByteString.EMPTY);
        return LedgerTable.parse(Counters.parser(), counters).getMark();
    }

    private static Command.End endOf(Command command) {
        return command.hasAccept() ? command.getAccept().getFirst().getEnd() : command.getEnd();
    }
}
