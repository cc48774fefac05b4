package dev.driftwood.invocation.simulation;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.load.DiskLoad;
import dev.driftwood.invocation.InlineEncoder;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.ObjectCalls;
import dev.driftwood.store.commit.AppendPosition;
import dev.driftwood.store.commit.Change;
import dev.driftwood.store.commit.Commits;
import dev.driftwood.store.commit.Committer;
import dev.driftwood.store.commit.ContentPiece;
import dev.driftwood.store.commit.KeyLock;
import dev.driftwood.store.commit.KeyState;
import dev.driftwood.store.commit.LockAnswer;
import dev.driftwood.store.commit.StagedRowResolver;
import dev.driftwood.store.commit.StagedRowWait;
import dev.driftwood.store.commit.Transaction;
import dev.driftwood.store.commit.TransactionDecider;
import dev.driftwood.store.commit.WriteEncoder;
import dev.driftwood.store.heat.ObjectHeat;
import dev.driftwood.store.listing.Listings;
import dev.driftwood.store.lock.LockWaitTimeout;
import dev.driftwood.store.object.Bucket;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.shard.StagedRowConflicts;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.KeyRows;
import dev.driftwood.store.wire.Locate;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.Reservation;
import dev.driftwood.store.wire.Scan;
import dev.driftwood.store.wire.Scanned;
import dev.driftwood.store.wire.Write;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * One node's store: the real {@link Committer} and {@link StagedRowResolver}, with no files and no catalog. Functions give their look-ups
 * deadlines on the real clock, so it makes its own.
 */
final class SimulatedStore implements ObjectCalls {
    private static final Duration WAIT_BEFORE_SHEDDING = Duration.ofMillis(500);

    private final Simulation world;
    private final Executor tasks;
    private final Commits commits;
    private final StagedRowResolver writers;
    private final StagedRowResolver readers;
    private final Map<ObjectName, Located> lastFound = new HashMap<>();

    SimulatedStore(Simulation world, TransactionDecider homes, Executor tasks) {
        this.world = world;
        this.tasks = tasks;
        commits = new Committer(world.port, this::encode, homes);
        writers = new StagedRowResolver(world.port, homes);
        readers = new StagedRowResolver(world.port, new HomesAsReadersSeeThem(homes, world.sabotage));
    }

    @Override
    public Commits commits() {
        return commits;
    }

    @Override
    public KeyState lookUp(ObjectName name, Deadline onTheRealClock) {
        return KeyState.of(name, look(name));
    }

    Located look(ObjectName name) {
        long beganAt = world.time.nanos();
        Located found = readers.look(name, patience());
        if (world.sabotage == Sabotage.ANSWER_FROM_AN_OLD_VERSION) {
            found = Objects.requireNonNullElse(lastFound.put(name, found), found);
        }
        noteRead(name.toString(), found.getVersion().getNumber(), beganAt);
        return found;
    }

    /** Lists the part of the bucket that the shard with this hash has. */
    void listAt(KeyHash shard) {
        long beganAt = world.time.nanos();
        Deadline deadline = patience();
        Scan all = Scan.newBuilder().setPrefix("sim/").setLimit(Short.MAX_VALUE).build();
        for (Scanned.Entry entry : readers.scan(all, scan -> world.port.scan(shard, scan, deadline), deadline)
                .getEntriesList()) {
            noteRead(entry.getName().toStringUtf8(), entry.getVersion().getNumber(), beganAt);
        }
    }

    /** A client's put, which is no part of any invocation. */
    void put(String key) {
        Write.Builder write = world.tables.newPlainPut(key);
        Deadline deadline = patience();
        StagedRowWait wait = writers.newWait();
        Applied answer = propose(key, Command.newBuilder().setWrite(write), deadline);
        while (answer.hasBlockedBy()) {
            var _ = wait.makeWay(
                    List.of(new StagedRowWait.Blocked(write, answer.getBlockedBy())), Optional.empty(), deadline);
            answer = propose(key, Command.newBuilder().setWrite(write), deadline);
        }
    }

    /** What a leader does about the rows and the reservation of a key, once they are old. */
    void sweep(KeyRows key) {
        if (key.getReservedFor() != 0) {
            unreserve(key.getName(), key.getReservedFor());
        }
        var _ = world.port.inParallel(
                StagedRowConflicts.byTransaction(List.of(key)), rows -> writers.resolve(rows, patience()));
    }

    @Override
    public LockAnswer<KeyState> lookUpInTurn(ObjectName name, KeyLock turn, Deadline onTheRealClock) {
        Supplier<Located> lookAsWriter = () -> {
            long beganAt = world.time.nanos();
            Located found = writers.lookAsWriter(name, patience());
            noteRead(name.toString(), found.getVersion().getNumber(), beganAt);
            return found;
        };
        LockWaitTimeout.Leader<Located> leader = ifShed -> {
            if (world.shareOfTurnsShed > 0 && world.random.nextDouble() < world.shareOfTurnsShed) {
                world.time.sleep(WAIT_BEFORE_SHEDDING);
                ifShed.run();
                return Optional.empty();
            }
            return Optional.of(world.turns.take(name, turn, lookAsWriter));
        };
        return LockWaitTimeout.ask(turn, leader, () -> look(name), world.time).map(key -> KeyState.of(name, key));
    }

    @Override
    public LockAnswer<AppendPosition> joinAppends(
            ObjectName name, KeyLock turn, long length, List<ObjectName> beside, Deadline onTheRealClock) {
        return new LockAnswer.Granted<>(world.turns.join(name, length, () -> look(name)));
    }

    @Override
    public void renewTurn(ObjectName name, long holder, KeyLock.Activity activity) {
        world.turns.queueOf(name).report(holder, activity);
    }

    @Override
    public void endTurn(ObjectName name, long holder) {
        tasks.execute(() -> {
            world.turns.queueOf(name).end(holder);
            if (world.tables.head(name).getStaged().getReservedFor() == holder) {
                try {
                    unreserve(name.toString(), holder);
                } catch (StoreException _) {
                    // It is swept later.
                }
            }
        });
    }

    @Override
    public int read(ObjectName name, long version, long offset, ByteBuffer into, long since, Deadline onTheRealClock) {
        Locate whole =
                Locate.newBuilder().setName(name.toString()).setVersion(version).build();
        Located found = world.port.locate(name.hash(), whole, patience());
        if (!found.hasVersion()) {
            throw new StoreException.VersionGone(name, version);
        }
        int length = into.remaining();
        into.put(ShardTables.contentOf(found).getBytes(StandardCharsets.UTF_8), (int) offset, length);
        return length;
    }

    /** Nodes believe so even while it is gone. */
    @Override
    public boolean bucketExists(String bucket, Deadline deadline) {
        return true;
    }

    private WriteEncoder.Encoded encode(Change change, List<Long> causes, Deadline deadline) {
        WriteEncoder.Encoded encoded = new InlineEncoder().encode(change, causes, deadline);
        StoreSabotage.encode(world.sabotage, encoded.write());
        if (world.isBucketGone && !encoded.write().getCheck()) {
            encoded.write().setNoSuchBucket(true);
        }
        return encoded;
    }

    /** A lock never has a version. */
    private void noteRead(String key, long version, long beganAt) {
        if (!ScriptedFunction.LOCK_NAMES.contains(key)) {
            world.history.noteRead(new ObjectHistory.Read(key, version, beganAt));
        }
    }

    private void unreserve(String key, long holder) {
        var _ = propose(key, Command.newBuilder().setUnreserve(reservation(key, holder)), patience());
    }

    private static Reservation.Builder reservation(String key, long holder) {
        return Reservation.newBuilder().setName(key).setHolder(holder);
    }

    private Applied propose(String key, Command.Builder command, Deadline deadline) {
        return world.port.propose(KeyHash.of(key), command.build(), deadline);
    }

    private Deadline patience() {
        return Deadline.after(world.time, Network.PATIENCE);
    }

    /** A reader that takes a transaction for open answers with the version that it found beside the row. */
    private record HomesAsReadersSeeThem(TransactionDecider homes, Sabotage sabotage) implements TransactionDecider {
        @Override
        public State stateOf(Transaction transaction, Deadline deadline) {
            State state =
                    sabotage == Sabotage.LET_READERS_IGNORE_ROWS ? State.OPEN : homes.stateOf(transaction, deadline);
            return sabotage == Sabotage.KEEP_WHAT_WAS_SEEN_BESIDE_A_FINISHED_ROUND && state == State.OVER
                    ? State.OPEN
                    : state;
        }

        @Override
        public State abort(Transaction transaction, Deadline deadline) {
            throw new AssertionError("a reader aborts no round");
        }

        @Override
        public State askInPlaceOfHome(KeyHash decidedAt, Supplier<State> question) {
            return homes.askInPlaceOfHome(decidedAt, question);
        }
    }

    @Override
    public Optional<ObjectVersion> open(ObjectName name, Deadline deadline) {
        return lookUp(name, deadline).current();
    }

    @Override
    public ContentPiece.Uploaded upload(ObjectName name, ByteString bytes, Deadline deadline) {
        throw new AssertionError("no simulated function writes that much");
    }

    @Override
    public void readUploaded(ContentPiece.Uploaded piece, long offset, ByteBuffer into, Deadline deadline) {
        throw new AssertionError("no simulated function writes that much");
    }

    @Override
    public boolean holdsHere(ObjectName name) {
        return false;
    }

    @Override
    public boolean load(ObjectName name, long version, long offset, int length, long since, Deadline deadline) {
        return false;
    }

    @Override
    public void expectReader(ObjectName name, long version, long offset, long length) {}

    @Override
    public void lendMemory(long bytes) {}

    @Override
    public boolean isAtHand(ObjectName name, long version, long offset, int length) {
        return false;
    }

    @Override
    public boolean hasHere(ObjectName name, long version, long offset) {
        return false;
    }

    @Override
    public void readAhead(ObjectName name, long version, long offset, long length) {}

    @Override
    public void noteMissed(ObjectName name, long version, long offset, int length) {}

    @Override
    public long bytesOnTheWay(ObjectName name, long version) {
        return 0;
    }

    @Override
    public ObjectHeat heat() {
        return new ObjectHeat(() -> 0);
    }

    @Override
    public long cacheBytes() {
        return 0;
    }

    @Override
    public boolean prefetch(
            ObjectName name, long version, long offset, long length, long since, Optional<Duration> timeLeft) {
        return timeLeft.isEmpty() || !world.network.loses();
    }

    @Override
    public boolean isAHolderStalled(ObjectName name) {
        return false;
    }

    @Override
    public DiskLoad diskLoad() {
        return DiskLoad.IDLE;
    }

    @Override
    public Listing list(Listing.Request request, Deadline deadline) {
        throw new AssertionError("no simulated function lists");
    }

    @Override
    public Listings listings() {
        throw new AssertionError("no simulated function lists");
    }

    @Override
    public List<Bucket> buckets(Deadline deadline) {
        throw new UnsupportedOperationException("no simulated function lists a folder");
    }
}
