package dev.driftwood.replication.state;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.driftwood.base.FatalError;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.CompletedSplit;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.ReplicatedMachine;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.wire.Applied;
import dev.driftwood.replication.wire.Command;
import dev.driftwood.replication.wire.Family;
import dev.driftwood.replication.wire.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Snapshot;

/**
 * One replica's database. One thread applies entries; any thread may read.
 *
 * <pre>
 * 0x00                 an Applied message, which carries the format's version
 * machine id, key      that machine's value
 * </pre>
 *
 * <p>Why this is safe: an entry's effects and its index are one atomic write, and RocksDB flushes whole writes in
 * order. So whatever survives a crash is exactly the state after some entry, and says which.
 */
public final class ReplicaDatabase implements AutoCloseable {
    private static final int FORMAT = 1;
    private static final byte[] APPLIED_KEY = {0};
    public static final Applied NOTHING_APPLIED = Applied.newBuilder()
            .setFormat(FORMAT)
            .setIndex(-1)
            .setRosterIndex(CommittedMembers.UNKNOWN.index())
            .build();

    private static final Reply DEFERRED = Reply.newBuilder().setDeferred(true).build();

    private final GroupId group;
    private final RocksMemoryBudget memory;
    private final RocksDB db;
    private final ReadOptions latest = new ReadOptions();
    private final DatabaseHandle handle;
    private final DatabaseFiles files;
    private final Path path;
    private final ParityWriter parity;
    private final RowCache rows;
    private final WriteBufferBudget.Account unflushed;
    private final boolean bearsDamage;
    private final AtomicReference<@Nullable Trial> lastTrial = new AtomicReference<>();
    private volatile Consumer<ShardId> beforeDroppingChild = _ -> {};

    /** Changes together with the database, under this object's monitor. */
    private volatile Mark mark;

    private record Mark(Applied applied, ApplyContext context) {
        Mark(GroupId group, Applied applied, CommittedMembers roster) {
            this(
                    applied,
                    new ApplyContext(group, applied.getIndex(), roster, new SplitState(applied.getFamily()).range()));
        }

        SplitState lineage() {
            return new SplitState(applied.getFamily());
        }
    }

    /** Machines are deterministic, so the same commands at the same index, from the same state, have the same effects. */
    private record Trial(Mark start, List<Command> commands, PendingWrites effects, List<Reply> replies)
            implements AutoCloseable {
        boolean isOf(Mark state, long index, List<Command> entry) {
            return start.equals(state) && index == state.applied.getIndex() + 1 && commands.equals(entry);
        }

        @Override
        public void close() {
            effects.close();
        }
    }

    /** Opens the database in {@code folder}, or makes an empty one. */
    public ReplicaDatabase(GroupId group, Path folder, RocksMemoryBudget memory) {
        this(group, folder, memory, false);
    }

    private ReplicaDatabase(GroupId group, Path folder, RocksMemoryBudget memory, boolean bearsDamage) {
        this.bearsDamage = bearsDamage;
        this.group = group;
        this.memory = memory;
        try {
            db = bearsDamage ? memory.openDespiteDamage(folder) : memory.open(folder);
        } catch (RocksDBException e) {
            throw DamagedReplicaException.shownBy(e, "cannot open the state of " + group);
        }
        handle = new DatabaseHandle(group, db, !bearsDamage);
        files = new DatabaseFiles(handle, folder, memory.pacer());
        path = folder;
        parity = new ParityWriter(handle, new StateParity(folder), memory.parityPacer());
        try {
            Applied applied = appliedIn(db, group);
            new StateParity(folder).keepOnly(Set.copyOf(ParityWriter.namesOf(db.getLiveFiles(false))));
            mark = new Mark(group, applied, rosterOf(applied));
            unflushed = memory.unflushed().open(handle, db);
        } catch (IOException | RocksDBException e) {
            db.close();
            throw DamagedReplicaException.shownBy(e, "cannot open the state of " + group);
        } catch (RuntimeException e) {
            db.close();
            throw e;
        }
        rows = memory.newRowCache();
        rows.standAt(mark.context);
    }

    /** Opens a database that is known to be damaged. Only the reads that meet the damage fail, and no compaction goes near it. */
    public static ReplicaDatabase despiteDamage(GroupId group, Path folder, RocksMemoryBudget memory) {
        return new ReplicaDatabase(group, folder, memory, true);
    }

    public static CommittedMembers rosterOf(Applied applied) {
        return new CommittedMembers(
                applied.getRosterIndex(), parse(applied.getVotersList()), parse(applied.getListenersList()));
    }

    public Applied applied() {
        return mark.applied;
    }

    public ApplyContext context() {
        return mark.context;
    }

    public SplitState lineage() {
        return mark.lineage();
    }

    public DatabaseFiles files() {
        return files;
    }

    public ParityWriter parity() {
        return parity;
    }

    public boolean isDamaged() {
        return handle.isDamaged();
    }

    /** Whether it was opened {@link #despiteDamage}. */
    public boolean bearsDamage() {
        return bearsDamage;
    }

    NotApplied failedRead(DamagedReplicaException how) {
        return bearsDamage ? new NotApplied("that part of " + group + " is damaged on this node") : condemn(how);
    }

    /** Whether the disk has refused one of its writes. It then stands still until it is opened again. */
    public boolean isOutOfRoom() {
        return handle.isOutOfRoom();
    }

    /** From now on nothing is read from it. Returns what to tell the caller that found the damage. */
    public NotApplied condemn(DamagedReplicaException how) {
        return handle.condemn(how);
    }

    /**
     * Applies an entry of commands, and returns what becomes of each, in order. A small command can touch large rows and
     * have a large reply, so once the entry holds as much memory as it may, the rest are deferred and have no effect.
     * It first waits for room in the node's {@link WriteBufferBudget}.
     */
    public List<Reply> apply(long term, long index, List<Command> commands, MachineRegistry machines) {
        try {
            unflushed.awaitRoom();
        } catch (RocksDBException e) {
            throw handle.failedWrite(e);
        }
        var next = new Mark(
                group,
                applied().toBuilder()
                        .setTerm(term)
                        .setIndex(index)
                        .setHistory(AppliedLogDigest.after(
                                applied(),
                                term,
                                commands.stream().map(Command::getBody).toList()))
                        .build(),
                context().roster());
        try (Trial tried = lastTrial.getAndSet(null)) {
            if (tried != null && tried.isOf(mark, index, commands)) {
                commit(tried.effects, next);
                return tried.replies;
            }
        }
        var replies = new ArrayList<Reply>(commands.size());
        try (var pending = new PendingWrites(db)) {
            for (Command command : commands) {
                if (pending.isFull()) {
                    replies.add(DEFERRED);
                } else if (command.getMachine() == SplitState.SPLIT_STEP) {
                    Mark before = next;
                    next = split(command, before, pending, machines);
                    replies.add(
                            next.equals(before)
                                    ? Reply.newBuilder()
                                            .setNotApplied("it is moving, splitting or has split already")
                                            .build()
                                    : Reply.newBuilder()
                                            .setResult(ByteString.EMPTY)
                                            .build());
                } else {
                    replies.add(run(command, pending, next, machines));
                }
            }
            commit(pending, next);
        }
        return replies;
    }

    /**
     * Applies the commands as the next entry, but only on trial. Returns the place of the first that needs a damaged row. If none does, and
     * they do become the next entry, {@link #apply} takes their effects from here.
     *
     * @throws NotApplied if the damage is news, so that the state may yet be mended, or if it fails while an entry is applied
     */
    public OptionalInt firstToMeetDamage(List<Command> commands, MachineRegistry machines) throws NotApplied {
        Mark start = mark;
        var next = new Mark(
                group,
                start.applied.toBuilder().setIndex(start.applied.getIndex() + 1).build(),
                start.context.roster());
        var replies = new ArrayList<Reply>(commands.size());
        handle.acquire();
        var trial = new Trial(start, List.copyOf(commands), PendingWrites.onTrial(db), replies);
        try {
            boolean isWhole = true;
            for (Command command : commands) {
                boolean splits = command.getMachine() == SplitState.SPLIT_STEP;
                isWhole &= !splits;
                replies.add(splits || trial.effects.isFull() ? DEFERRED : run(command, trial.effects, next, machines));
            }
            trial = isWhole ? lastTrial.getAndSet(trial) : trial;
            return OptionalInt.empty();
        } catch (DamagedReplicaException e) {
            requireStillAt(start);
            if (!bearsDamage) {
                throw condemn(e);
            }
            return OptionalInt.of(replies.size());
        } catch (RuntimeException | Error e) {
            requireStillAt(start);
            throw FatalError.stop("cannot apply a command after " + context(), e);
        } finally {
            if (trial != null) {
                trial.close();
            }
            handle.release();
        }
    }

    /** A leader may be deposed during a trial, which then reads rows from both sides of its successor's entries, and proves nothing. */
    private synchronized void requireStillAt(Mark start) throws NotApplied {
        if (!mark.equals(start)) {
            throw new NotApplied("the state of " + group + " has changed under its leader");
        }
    }

    private Reply run(Command command, PendingWrites pending, Mark next, MachineRegistry machines) {
        Reply reply = next.lineage().turnAway(command).orElseGet(() -> {
            try (var table = new RocksTable(db, latest, pending, command)) {
                return Reply.newBuilder()
                        .setResult(machines.get(command.getMachine()).apply(command.getBody(), table, next.context))
                        .build();
            }
        });
        pending.hold(reply.getResult().size());
        return reply;
    }

    private Mark split(Command step, Mark before, PendingWrites pending, MachineRegistry machines) {
        SplitState after = before.lineage().after(step, group, before.applied);
        var next = new Mark(
                group, before.applied.toBuilder().setFamily(after.family()).build(), before.context.roster());
        if (before.lineage().isFrozen() && !after.isFrozen()) {
            beforeDroppingChild.accept(before.lineage().pending().orElseThrow().child());
            narrow(pending, next.context, machines);
        }
        return next;
    }

    private void narrow(PendingWrites pending, ApplyContext context, MachineRegistry machines) {
        for (ReplicatedMachine machine : machines.all()) {
            try (var table = new RocksTable(db, latest, pending, machine.id().value())) {
                machine.narrow(table, context);
            }
        }
    }

    /**
     * Makes a child's first state in {@code folder}, and syncs it. The two share their files, so this costs the same at any
     * size. Returns the entry that it stands at, or nothing if this state was no longer frozen for that child.
     */
    public Optional<Applied> seed(ShardId child, Path folder, MachineRegistry machines) throws NotApplied {
        copyTo(folder);
        try (var copy = new ReplicaDatabase(child, folder, memory)) {
            if (!copy.lineage().pending().map(CompletedSplit::child).equals(Optional.of(child))) {
                return Optional.empty();
            }
            copy.beginAt(copy.applied().getFamily().getSeed(), machines);
            return Optional.of(copy.flush());
        } catch (DamagedReplicaException e) {
            throw condemn(e);
        }
    }

    /** Makes a state in {@code folder} that shares this one's files. */
    public void copyTo(Path folder) throws NotApplied {
        try (var _ = new Still();
                var checkpoint = Checkpoint.create(db)) {
            handle.flush();
            checkpoint.createCheckpoint(folder.toString());
            new StateParity(path).shareWith(folder);
        } catch (IOException _) {
            // The copy makes its own parity.
        } catch (RocksDBException e) {
            throw condemn(handle.failedWrite(e));
        }
    }

    /** Turns a copy of a group's state, or of an ancestor's, into a first state with that range and those children. */
    public void restartWith(Family family, MachineRegistry machines) {
        beginAt(SplitState.seedOf(family, applied()), machines);
    }

    /** Has the applying thread call the listener while the state still has the rows of a child that it is about to drop. */
    public void beforeDroppingChild(Consumer<ShardId> listener) {
        beforeDroppingChild = listener;
    }

    private void beginAt(Applied seed, MachineRegistry machines) {
        var first = new Mark(group, seed, rosterOf(seed));
        try (var pending = new PendingWrites(db)) {
            if (lineage().isFrozen() || !first.context.range().equals(context().range())) {
                narrow(pending, first.context, machines);
            }
            commit(pending, first);
        }
    }

    /** Applies an entry that holds one of Ratis's configurations, after which {@code roster} stands. */
    public void applyConfiguration(long term, long index, ByteString configuration, CommittedMembers roster) {
        Applied applied = Applied.newBuilder()
                .setFormat(FORMAT)
                .setFamily(applied().getFamily())
                .setTerm(term)
                .setIndex(index)
                .setHistory(AppliedLogDigest.after(applied(), term, List.of(configuration)))
                .setConfiguration(configuration)
                .setRosterIndex(roster.index())
                .addAllVoters(print(roster.voters()))
                .addAllListeners(print(roster.listeners()))
                .build();
        try (var pending = new PendingWrites(db)) {
            commit(pending, new Mark(group, applied, roster));
        }
    }

    public <T> T read(int machine, BiFunction<TableView, ApplyContext, T> reader) throws NotApplied {
        try (var still = new Still();
                var table = new RocksTable(db, still.reading, null, machine)) {
            return reader.apply(table, still.at.context);
        } catch (DamagedReplicaException e) {
            throw failedRead(e);
        }
    }

    /** Like {@link #read}, for a query that may soon be asked again. */
    public <T> T readAndCache(int machine, BiFunction<TableView, ApplyContext, T> reader) throws NotApplied {
        return read(machine, (table, context) -> reader.apply(rows.filling(table, machine, context), context));
    }

    /** It never waits for a disk. See {@link RowCache#read}. */
    public <T> Optional<T> readIfCached(int machine, BiFunction<TableView, ApplyContext, T> reader) {
        return isDamaged() || isOutOfRoom() ? Optional.empty() : rows.read(machine, reader);
    }

    /** Every row of one consistent state. It keeps this one from closing meanwhile. */
    public Export export() throws NotApplied {
        return new Export(new Still());
    }

    /** Work on its folder, which may belong to another state once this one has closed. */
    public interface FolderWork {
        void run() throws IOException;
    }

    public void whileOpen(FolderWork work) throws IOException, NotApplied {
        handle.acquire();
        try {
            work.run();
        } finally {
            handle.release();
        }
    }

    Lock lockAgainstClosing() {
        return handle.readLock();
    }

    /** Syncs the state, and returns an entry that it is sure to include after a power cut. */
    public Applied flush() throws NotApplied {
        try (var still = new Still()) {
            handle.flush();
            return still.at.applied;
        } catch (RocksDBException e) {
            throw condemn(handle.failedWrite(e));
        }
    }

    /** Waits for readers. The applying thread must have stopped. */
    @Override
    public void close() {
        rows.invalidate(List.of());
        unflushed.close();
        files.cancelAndClose();
        Optional.ofNullable(lastTrial.getAndSet(null)).ifPresent(Trial::close);
        latest.close();
    }

    private synchronized void commit(PendingWrites pending, Mark next) {
        try {
            pending.set(APPLIED_KEY, Optional.of(next.applied.toByteString()));
            rows.invalidate(pending.writtenKeys());
            pending.commit(memory.unlogged());
            mark = next;
            rows.standAt(next.context);
            files.noteDroppedBlobs(pending.droppedBlobBytes());
            var _ = unflushed.measure();
        } catch (RocksDBException e) {
            throw handle.failedWrite(e);
        }
    }

    static Applied appliedIn(RocksDB db, GroupId group) {
        try {
            byte[] stored = db.get(APPLIED_KEY);
            Applied applied = stored == null ? NOTHING_APPLIED : Applied.parseFrom(stored);
            if (applied.getFormat() != FORMAT) {
                throw FatalError.stop(group + " was saved by another release, in format " + applied.getFormat(), null);
            }
            return applied;
        } catch (RocksDBException | InvalidProtocolBufferException e) {
            throw DamagedReplicaException.shownBy(e, "cannot read the state of " + group);
        }
    }

    private static Set<NodeId> parse(List<String> nodes) {
        return nodes.stream().map(NodeId::parse).collect(Collectors.toSet());
    }

    private static List<String> print(Set<NodeId> nodes) {
        return nodes.stream().sorted().map(NodeId::toString).toList();
    }

    /** A snapshot of the database, and the entry that it stands at. */
    private final class Still implements AutoCloseable {
        private final Snapshot snapshot;
        private final ReadOptions reading;
        private final Mark at;

        Still() throws NotApplied {
            handle.acquire();
            synchronized (ReplicaDatabase.this) {
                snapshot = db.getSnapshot();
                at = mark;
            }
            reading = new ReadOptions().setSnapshot(snapshot);
        }

        @Override
        public void close() {
            reading.close();
            db.releaseSnapshot(snapshot);
            handle.release();
        }
    }

    /** See {@link #export}. One thread owns it. */
    public final class Export implements AutoCloseable {
        private final Still still;
        private final RocksIterator iterator;

        private Export(Still still) {
            this.still = still;
            iterator = db.newIterator(still.reading.setFillCache(false));
            iterator.seekToFirst();
        }

        public Applied applied() {
            return still.at.applied;
        }

        public boolean hasNext() throws NotApplied {
            try {
                iterator.status();
                return iterator.isValid();
            } catch (RocksDBException e) {
                throw condemn(DamagedReplicaException.shownBy(e, "cannot export the state of " + group));
            }
        }

        public TableView.Entry next() {
            var entry = new TableView.Entry(unsafeWrap(iterator.key()), unsafeWrap(iterator.value()));
            iterator.next();
            return entry;
        }

        @Override
        public void close() {
            iterator.close();
            still.close();
        }
    }
}
