package dev.driftwood.invocation.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.home.HomeMachine;
import dev.driftwood.invocation.home.RecordRetention;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.Counters;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.FinalWrite;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.MemoryTable;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.ReplicatedMachine;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** The real {@link HomeMachine}, with one table standing for each shard's log. */
final class SimulatedHomes implements GroupCalls {
    private final ReplicatedMachine machine;
    private final SimulatedStore store;
    private final Map<GroupId, MemoryTable> tables = new HashMap<>();
    private final Map<GroupId, Long> applied = new HashMap<>();
    private final Map<GroupId, HashRange> ranges = new HashMap<>();
    private final Network network;
    private final Sabotage sabotage;
    private final Consumer<Entry> committed;
    private long expiries;

    SimulatedHomes(Network network, SimulatedStore store, Sabotage sabotage, Consumer<Entry> committed) {
        this.network = network;
        this.store = store;
        machine = new HomeMachine((write, _, _) -> store.applyPrepared(write));
        this.sabotage = sabotage;
        this.committed = committed;
    }

    @Override
    public ByteString propose(GroupRecipient to, MachineId id, ByteString command, Deadline deadline)
            throws NotApplied, OutcomeUnknown {
        Command.Accept accept = parse(command).getAccept();
        expiries += parse(command).hasExpire() ? 1 : 0;
        GroupRecipient home = sabotage == Sabotage.CHOOSE_A_PLAIN_KEYS_HOME_BY_ITS_OUTPUT
                        && accept.hasRequest()
                        && !accept.getRequest().getId().contains("@")
                ? KeyHash.of(accept.getRequest().getArguments().split(" ", 2)[0])
                : to;
        return network.change(home, () -> apply(network.shardOf(home), command));
    }

    /** How many of the network's calls were to end a period. */
    long expiries() {
        return expiries;
    }

    /** Has every home forget the invocations that have ended, as if a day had passed. */
    void expireAll() {
        long kept = RecordRetention.DEFAULT.periodsKept();
        var expire = Command.newBuilder()
                .setExpire(Command.Expire.newBuilder().setPeriod(kept).setPeriodsKept(kept));
        network.shards().forEach(shard -> apply(shard, expire.build().toByteString()));
    }

    private static Command parse(ByteString command) {
        try {
            return Command.parseFrom(command);
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    /** Does what a ledger would that was careless with a final write, once the real one has turned it down. */
    private Verdict sabotageFinalWrite(GroupId group, Command command, Verdict verdict)
            throws InvalidProtocolBufferException {
        FirstStep first = command.getAccept().getFirst();
        FinalWrite write = command.hasAccept()
                ? first.getFinalWrite()
                : command.getFinish().getFinalWrite();
        boolean wasTaken = command.hasAccept() ? verdict.getTookStep() : verdict.getGranted();
        if (write.getKey().isEmpty() || wasTaken) {
            return verdict;
        }
        Entry entry = verdict.getEntry();
        if (sabotage == Sabotage.WRITE_BEFORE_LOOKING_FOR_THE_RECORD && entry.hasEnding()) {
            var _ = store.applyPrepared(write.getPrepared());
        } else if (sabotage == Sabotage.APPLY_A_FINAL_WRITE_DESPITE_AN_INTENT
                && command.hasFinish()
                && entry.getIntents() > command.getFinish().getStep()) {
            Command.Builder again = command.toBuilder();
            again.getFinishBuilder().setStep(entry.getIntents());
            return Verdict.parseFrom(machine.apply(again.build().toByteString(), table(group), context(group)));
        }
        return verdict;
    }

    void split(ShardId parent, ShardId child) {
        tables.put(child, table(parent).copy());
        for (ShardId half : List.of(parent, child)) {
            ranges.put(half, network.rangeOf(half));
            applied.merge(half, 1L, Long::sum);
            machine.narrow(table(half), context(half));
        }
    }

    private ByteString apply(GroupId group, ByteString command) {
        applied.merge(group, 1L, Long::sum);
        try {
            if (sabotage == Sabotage.NEVER_SUSPEND && Command.parseFrom(command).hasSuspend()) {
                return ByteString.EMPTY;
            }
            Verdict verdict = Verdict.parseFrom(machine.apply(command, table(group), context(group)));
            verdict = sabotageFinalWrite(group, parse(command), verdict);
            if (verdict.hasEntry()) {
                committed.accept(verdict.getEntry());
            }
            if (sabotage == Sabotage.RAISE_THE_MARK_OF_A_SPLIT_SERIES) {
                ByteString counters =
                        table(group).get(ByteString.copyFromUtf8("c")).orElse(ByteString.EMPTY);
                verdict = verdict.toBuilder()
                        .setMark(Counters.parseFrom(counters).getMark())
                        .build();
            }
            boolean cheats = sabotage == Sabotage.GRANT_EVERY_INTENT
                    && Command.parseFrom(command).hasIntend();
            return verdict.toBuilder()
                    .setGranted(verdict.getGranted() || cheats)
                    .build()
                    .toByteString();
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    @Override
    public ByteString query(GroupRecipient to, MachineId id, ByteString query, Deadline deadline) throws NotApplied {

        return network.ask(to, () -> machine.query(query, table(network.shardOf(to)), context(network.shardOf(to))));
    }

    /** What a replica would show now. It may be kept, to stand for one that lags. */
    Replica snapshot(ShardId shard, boolean leads) {
        return new Snapshot(shard, leads, context(shard), table(shard).copy());
    }

    /** A replica that never lags, which spares a long run from copying its tables. */
    Replica live(ShardId shard, boolean leads) {
        return new Snapshot(shard, leads, context(shard), table(shard));
    }

    private record Snapshot(GroupId group, boolean isLeader, ApplyContext context, MemoryTable table)
            implements Replica {
        @Override
        public long term() {
            return 0;
        }

        @Override
        public <T> T read(MachineId machine, BiFunction<TableView, ApplyContext, T> reader) {
            return reader.apply(table, context());
        }
    }

    private MemoryTable table(GroupId group) {
        return tables.computeIfAbsent(group, _ -> new MemoryTable());
    }

    private ApplyContext context(GroupId group) {
        return new ApplyContext(
                group,
                applied.getOrDefault(group, 0L),
                CommittedMembers.UNKNOWN,
                ranges.getOrDefault(group, HashRange.ALL));
    }
}
