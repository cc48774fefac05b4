package dev.driftwood.store;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CommandGate;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.FileHoldings;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.MemoryTable;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.ReplicatedMachine;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.revival.Revival;
import dev.driftwood.replication.revival.RevivalPlan;
import dev.driftwood.store.catalog.CatalogMachine;
import dev.driftwood.store.heat.ObjectHeat;
import dev.driftwood.store.outbox.Outbox;
import dev.driftwood.store.shard.HomeShardChanges;
import dev.driftwood.store.shard.ObjectMachine;
import dev.driftwood.store.shard.ShardView;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Stage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** One shard's log, shared by every node of a test, whose roster and failures are whatever the test says. */
final class ScriptedLog {
    static final ShardId SHARD = new ShardId(1);

    enum Fate {
        COMMITTED,
        NOT_SENT,
        REPLY_LOST,
        /** Committed only if it may use the disk's reserve. */
        SHORT_OF_ROOM
    }

    /** Runs before each call that one node makes, and may hold it up or fail it. */
    interface Interceptor {
        void before(GroupRecipient to, MachineId machine, boolean isProposal) throws NotApplied;
    }

    private final ReplicatedMachine machine = new ObjectMachine(new ObjectHeat(() -> 0));
    private MemoryTable tables = new MemoryTable();
    private MemoryTable table = tables.of(ObjectMachine.ID);
    /** The catalog is outside the script. It has a table for each of its groups. */
    private final Map<GroupRecipient, MemoryTable> catalog = new HashMap<>();

    private final Queue<Fate> script = new ArrayDeque<>();
    private final Queue<Runnable> interludes = new ConcurrentLinkedQueue<>();
    private Fate afterScript = Fate.COMMITTED;
    private CommittedMembers roster = CommittedMembers.UNKNOWN;
    private HashRange range = HashRange.ALL;
    private MemoryTable upperHalf = new MemoryTable();
    private RecoveryEpoch mapsEra = new RecoveryEpoch(0);
    private RecoveryEpoch shardsEra = new RecoveryEpoch(0);
    private long emptyEntries;
    private volatile Duration commitTime = Duration.ZERO;
    private volatile Optional<NodeId> leader = Optional.empty();
    private volatile CommandGate leadersGate = CommandGate.OPEN;
    private int queries;
    private int applied;
    private long proposedBytes;

    /** What becomes of the next proposals. The last fate holds for all that follow. */
    synchronized void script(Fate... fates) {
        script.addAll(List.of(fates));
        afterScript = fates[fates.length - 1];
    }

    /** From now on a proposal with less time than this is applied, but not confirmed. */
    void commitIn(Duration time) {
        commitTime = time;
    }

    /** Holds the next proposal up while this runs. */
    void beforeNextProposal(Runnable interlude) {
        interludes.add(interlude);
    }

    /** Splits the shard, without any node's map hearing of it. */
    synchronized void split() {
        upperHalf = tables.copy();
        range = HashRange.ALL.lowerHalf();
    }

    /** Returns what revives the map's group from a replica that has heard nothing since this call. */
    synchronized Runnable leaveAReplicaOfTheMapBehind() {
        MemoryTable behind =
                catalog.getOrDefault(GroupId.MAP, new MemoryTable()).copy();
        return () -> reviveMap(behind);
    }

    private synchronized void reviveMap(MemoryTable from) {
        catalog.put(GroupId.MAP, from);
        mapsEra = mapsEra.next(0);
    }

    /** The same for the shard. */
    synchronized Runnable leaveAReplicaOfTheShardBehind() {
        MemoryTable behind = tables.copy();
        return () -> reviveShard(behind);
    }

    private synchronized void reviveShard(MemoryTable from) {
        tables = from;
        table = from.of(ObjectMachine.ID);
        shardsEra = shardsEra.next(0);
    }

    synchronized CommittedMembers roster() {
        return roster;
    }

    synchronized void setRoster(CommittedMembers next) {
        roster = next;
    }

    synchronized int applied() {
        return applied;
    }

    synchronized void loseLongValues() {
        table.loseLongValues();
    }

    synchronized boolean hasLostValues() {
        return table.hasLostValues();
    }

    synchronized int rows() {
        return table.size();
    }

    synchronized <T> T view(Function<ShardView, T> reader) {
        return reader.apply(new ShardView(table, range, shardsEra));
    }

    synchronized boolean hasUnmatchedEvents() {
        return Outbox.beside(table)
                .events(Outbox.UNMATCHED, Stage.WAITING, 0)
                .findAny()
                .isPresent();
    }

    synchronized int queries() {
        return queries;
    }

    synchronized long proposedBytes() {
        return proposedBytes;
    }

    synchronized ByteString apply(Command.Builder command) {
        return machine.apply(command.build().toByteString(), table, context());
    }

    /** As the home of that hash would, within a command of its own. */
    synchronized HomeShardChanges.Answer commitAtHome(KeyHash home, ByteString changes) {
        return HomeShardChanges.commit(changes, isInUpperHalf(home) ? upperHalf : tables, contextOf(home));
    }

    private ByteString proposeThroughGate(GroupRecipient to, ByteString command, Deadline deadline)
            throws NotApplied, OutcomeUnknown {
        try (var _ = leadersGate.enter(machine, command, deadline).orElseThrow(() -> new NotApplied("locked"))) {
            return propose(to, command);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new NotApplied("interrupted");
        }
    }

    private synchronized ByteString propose(GroupRecipient to, ByteString command) throws NotApplied, OutcomeUnknown {
        proposedBytes += command.size();
        Fate fate = script.isEmpty() ? afterScript : script.remove();
        if (fate == Fate.NOT_SENT) {
            throw new NotApplied("scripted");
        }
        if (fate == Fate.SHORT_OF_ROOM && !machine.mayUseDiskReserve(command)) {
            throw new NotApplied.NoRoom("scripted");
        }
        try {
            if (table.hasLostValues()) {
                var _ = machine.apply(command, table.copy(), contextOf(to));
            }
        } catch (MemoryTable.LostValue _) {
            throw new NotApplied.Damaged("it needs a lost row");
        }
        applied++;
        ByteString result = machine.apply(command, tableOf(to), contextOf(to));
        if (fate == Fate.REPLY_LOST) {
            throw new OutcomeUnknown("scripted");
        }
        return result;
    }

    private synchronized ByteString query(GroupRecipient to, ByteString query) {
        queries++;
        return machine.query(query, tableOf(to), contextOf(to));
    }

    private boolean isInUpperHalf(GroupRecipient to) {
        return to instanceof KeyHash hash && !range.contains(hash);
    }

    private MemoryTable tableOf(GroupRecipient to) {
        return isInUpperHalf(to) ? upperHalf.of(ObjectMachine.ID) : table;
    }

    private ApplyContext contextOf(GroupRecipient to) {
        return isInUpperHalf(to) ? new ApplyContext(new ShardId(2), 0, roster, HashRange.ALL.upperHalf()) : context();
    }

    private synchronized ByteString applyToCatalog(GroupRecipient to, ByteString command) {
        return new CatalogMachine()
                .apply(command, catalog.computeIfAbsent(to, _ -> new MemoryTable()), catalogContext(to));
    }

    private synchronized ByteString queryCatalog(GroupRecipient to, ByteString query) {
        return new CatalogMachine()
                .query(query, catalog.computeIfAbsent(to, _ -> new MemoryTable()), catalogContext(to));
    }

    private ApplyContext catalogContext(GroupRecipient to) {
        return new ApplyContext(SHARD, to.equals(GroupId.MAP) ? mapsEra.firstIndex() : 0, roster, range);
    }

    private synchronized <T> T read(BiFunction<TableView, ApplyContext, T> reader) {
        return reader.apply(table, context());
    }

    /** Its index otherwise stands still. */
    synchronized void applyAnEmptyEntry() {
        emptyEntries++;
    }

    private synchronized ApplyContext context() {
        return new ApplyContext(SHARD, shardsEra.firstIndex() + emptyEntries, roster, range);
    }

    /** The log as one node sees it. Unless one is told to lead, the shard's clock moves only when the test moves it. */
    final class View implements Groups, Replica {
        private final NodeId self;
        private Predicate<Replica> promotion = _ -> true;
        private volatile Interceptor interceptor = (_, _, _) -> {};
        private volatile Runnable beforeLocalRead = () -> {};
        private Supplier<FileHoldings> holdings = () -> FileHoldings.NO_FILES;
        private volatile boolean leads;
        private volatile Optional<NodeId> relay = Optional.empty();
        private volatile CommandGate gate = CommandGate.OPEN;

        View(NodeId self) {
            this.self = self;
        }

        void lead() {
            leader = Optional.of(self);
            leads = true;
            leadersGate = gate;
        }

        void intercept(Interceptor next) {
            interceptor = next;
        }

        void beforeEachLocalRead(Runnable interlude) {
            beforeLocalRead = interlude;
        }

        boolean isBehind() {
            return files().lacksSome();
        }

        FileHoldings files() {
            return holdings.get();
        }

        @Override
        public void reportFiles(Supplier<FileHoldings> source) {
            holdings = source;
        }

        boolean mayBePromoted() {
            return promotion.test(this);
        }

        @Override
        public void register(ReplicatedMachine same) {}

        @Override
        public void guardWith(CommandGate next) {
            gate = next;
        }

        @Override
        public ByteString propose(GroupRecipient to, MachineId id, ByteString command, Deadline deadline)
                throws NotApplied, OutcomeUnknown {
            interceptor.before(to, id, true);
            Optional.ofNullable(interludes.poll()).ifPresent(Runnable::run);
            ByteString result = id.equals(CatalogMachine.ID)
                    ? applyToCatalog(to, command)
                    : proposeThroughGate(to, command, deadline);
            if (commitTime.isPositive() && deadline.remaining().compareTo(commitTime) < 0) {
                throw new OutcomeUnknown("the caller did not wait for it");
            }
            return result;
        }

        @Override
        public ByteString query(GroupRecipient to, MachineId id, ByteString query, Deadline deadline)
                throws NotApplied {
            interceptor.before(to, id, false);
            return id.equals(CatalogMachine.ID) ? queryCatalog(to, query) : ScriptedLog.this.query(to, query);
        }

        @Override
        public Set<NodeId> banned() {
            return Set.of();
        }

        @Override
        public Optional<NodeId> askForLeader(GroupId group, Deadline deadline) {
            return leader(group);
        }

        @Override
        public Optional<NodeId> askForWayToLeader(GroupId group, Deadline deadline) {
            return relay.or(() -> leader);
        }

        /** From now on it finds no leader, but only this follower. */
        void reachLeaderOnlyBy(NodeId follower) {
            relay = Optional.of(follower);
        }

        @Override
        public Optional<NodeId> leader(GroupId group) {
            return leader.filter(_ -> relay.isEmpty());
        }

        @Override
        public RevivalPlan revive(Revival.Request request, Deadline deadline) {
            throw new UnsupportedOperationException("the store never asks for that");
        }

        @Override
        public void split(ShardId shard, Deadline deadline) {
            throw new UnsupportedOperationException("the store never asks for one");
        }

        @Override
        public List<Replica> replicas() {
            return replica(SHARD).stream().toList();
        }

        @Override
        public Optional<Replica> replica(GroupId group) {
            return roster().names(self) ? Optional.of(this) : Optional.empty();
        }

        @Override
        public void onApplied(Consumer<Replica> listener) {
            throw new UnsupportedOperationException("the store polls");
        }

        @Override
        public void promoteWhen(Predicate<Replica> condition) {
            promotion = condition;
        }

        @Override
        public GroupId group() {
            return SHARD;
        }

        @Override
        public boolean isLeader() {
            return leads;
        }

        @Override
        public long term() {
            return 1;
        }

        @Override
        public ApplyContext context() {
            return ScriptedLog.this.context();
        }

        @Override
        public <T> T read(MachineId id, BiFunction<TableView, ApplyContext, T> reader) {
            beforeLocalRead.run();
            return ScriptedLog.this.read(reader);
        }
    }
}
