package dev.driftwood.invocation.attempt;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.overlay.ReadSegment;
import dev.driftwood.continuation.overlay.ReadSet;
import dev.driftwood.continuation.overlay.RepeatedListings;
import dev.driftwood.continuation.wire.Reads;
import dev.driftwood.continuation.wire.StoredKey;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.placement.RenditionKey;
import dev.driftwood.invocation.wire.Blocked;
import dev.driftwood.invocation.wire.Prefix;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.ObjectCalls;
import dev.driftwood.store.commit.AppendPosition;
import dev.driftwood.store.commit.ContentPiece;
import dev.driftwood.store.commit.KeyLock;
import dev.driftwood.store.commit.KeyState;
import dev.driftwood.store.commit.LockAnswer;
import dev.driftwood.store.commit.Transaction;
import dev.driftwood.store.listing.ListingDeletionWatch;
import dev.driftwood.store.listing.PageSource;
import dev.driftwood.store.object.InvalidNameException;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.shard.ObjectMachine;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** The store as a function sees it: it looks up, reads, lists and uploads, and changes no object. Names are checked, so the system's bucket is hidden. */
public final class StoreEffects {
    /** Long enough to sit out an election. After that, another attempt may have better luck from another node. */
    private static final Duration PATIENCE = Duration.ofSeconds(6);

    /** So many transactions of that patience outlast the time that an invocation has. */
    private static final int MAX_ROUNDS_AT_STALLED_DISKS = 4;

    /** After this a read takes a buffer, and goes the way that can turn to other holders. */
    private static final Duration WAIT_FOR_OWN_DISK = Duration.ofSeconds(1);

    private static final Duration SLOWNESS_REMEMBERED = Duration.ofSeconds(10);

    private static final int MAX_STALLED_READS_PER_CORE = 500;

    /** A parked call's thread, records and messages cannot be spilled, so a node of 1 GiB has room for about a thousand. */
    private static final int FUNCTION_MEMORY_FOR_A_STALLED_READ = 288 << 10;

    /** A large transfer gets more time, as if it could be this slow. */
    private static final long SLOWEST_BYTES_A_SECOND = 4 << 20;

    private static final int MAX_READS_IN_A_TURN = 64;

    private static final long LEAST_LEAD_BYTES = 512 << 10;
    private static final long MOST_LEAD_BYTES = 3 << 20;

    private final ObjectCalls store;
    private final ShardCircuitBreaker breaker;
    private final Budget memory;
    private final AtomicInteger stalledReads = new AtomicInteger();
    private volatile Consumer<Request> onParked = _ -> {};
    private volatile Optional<Deadline> disksAreSlowUntil = Optional.empty();

    public StoreEffects(ObjectCalls store, ShardCircuitBreaker breaker, Budget memory) {
        this.store = store;
        this.breaker = breaker;
        this.memory = memory;
    }

    public static Optional<ObjectName> nameOf(String key) {
        try {
            return Optional.of(ObjectName.parse(key));
        } catch (InvalidNameException _) {
            return Optional.empty();
        }
    }

    /** A call that is parked for a disk is bounded by {@link #hasRoomToWait}, and should take no other place. */
    public void whenParked(Consumer<Request> listener) {
        onParked = listener;
    }

    public boolean hasRoomToWait(int cores, long functionMemoryBytes) {
        return stalledReads.get() < mostStalledReads(cores, functionMemoryBytes);
    }

    /** Reads that wait for stalled disks all fall due at once, and a core must then finish its part in a few seconds. */
    static long mostStalledReads(long cores, long functionMemoryBytes) {
        return Math.min(MAX_STALLED_READS_PER_CORE * cores, functionMemoryBytes / FUNCTION_MEMORY_FOR_A_STALLED_READ);
    }

    SlowShardGuard guardFor(Attempt attempt) {
        return new SlowShardGuard(
                breaker, InvocationIds.homeOf(attempt.request().getId()));
    }

    ReadBuffer bufferFor(Attempt attempt) {
        return new ReadBuffer(memory, attempt);
    }

    StoredKey lookUp(String key) {
        return found(stateOf(key, name -> store.lookUp(name, patience(0))));
    }

    /** Nothing once that version has been replaced. */
    public Optional<String> etagOf(String key, long version) {
        return stateOf(key, name -> store.lookUp(name, patience(0)))
                .flatMap(KeyState::current)
                .filter(object -> object.version() == version)
                .map(object -> object.etag());
    }

    LockAnswer<StoredKey> lookUpInTurn(String key, KeyLock turn) {
        return stateOf(key, name -> store.lookUpInTurn(name, turn, patience(0)).map(state -> found(Optional.of(state))))
                .orElseGet(() -> new LockAnswer.Granted<>(StoredKey.getDefaultInstance()));
    }

    LockAnswer<AppendPosition> joinAppends(String key, KeyLock turn, long length, List<ObjectName> beside) {
        return stateOf(key, name -> store.joinAppends(name, turn, length, beside, patience(0)))
                .orElseThrow();
    }

    void renewTurn(String key, long holder, KeyLock.Activity activity) {
        store.renewTurn(ObjectName.parse(key), holder, activity);
    }

    void endTurn(String key, long holder) {
        store.endTurn(ObjectName.parse(key), holder);
    }

    /** No object has a bad name, so one is simply missing. That is what a program that probes for a file expects. */
    private <T> Optional<T> stateOf(String key, Function<ObjectName, T> call) {
        return nameOf(key).map(name -> {
            requireAvailable(name);
            return watched(name, () -> call.apply(name));
        });
    }

    private static StoredKey found(Optional<KeyState> ofAGoodName) {
        if (ofAGoodName.isEmpty()) {
            return StoredKey.getDefaultInstance();
        }
        KeyState state = ofAGoodName.get();
        var found = StoredKey.newBuilder().setVersion(state.stamp().version()).setNextVersion(state.nextVersion());
        state.current()
                .ifPresent(object -> found.setExists(true)
                        .setSize(object.size())
                        .setModifiedMillis(object.modified().toEpochMilli()));
        return found.build();
    }

    /** Looks each of the prefix's keys and buckets up afresh, and compares. */
    public boolean wouldAnswerAlike(Prefix prefix) {
        try {
            return prefix.getFoundList().stream()
                            .allMatch(seen ->
                                    !seen.hasLatest() && lookUp(seen.getKey()).equals(seen.getFirst()))
                    && prefix.getBucketIdsMap().entrySet().stream()
                            .allMatch(bucket ->
                                    store.commits().bucketId(bucket.getKey(), patience(0)) == bucket.getValue());
        } catch (ShardUnavailable | StoreException.Unavailable _) {
            return false;
        }
    }

    boolean areOutdated(Reads reads, Grants grants) {
        var set = new ReadSet();
        set.join(reads);
        return set.hasAKeyChanged(this::lookUp) || set.hasAPageChanged(list -> list(list, grants));
    }

    /** The answer to a write that no commit could apply. The function need not compute any further to find that out. */
    Optional<EffectAnswer> rejectWrite(String key) {
        try {
            ObjectName name = ObjectName.parse(key);
            requireAvailable(name);
            return store.bucketExists(name.bucket(), patience(0))
                    ? Optional.empty()
                    : Optional.of(new EffectAnswer.Rejected(
                            "cannot write " + key + ": " + WriteResult.Reason.NO_SUCH_BUCKET.message()));
        } catch (InvalidNameException e) {
            return Optional.of(new EffectAnswer.Rejected("cannot write that name: " + e.getMessage()));
        }
    }

    /** @param key of an object, or the prefix of a listing */
    void noteBucketOf(String key, ReadSet reads) {
        String bucket = key.split("/", 2)[0];
        long id = reads.bucketIds().containsKey(bucket) ? 0 : store.commits().bucketId(bucket, patience(0));
        if (id != 0) {
            reads.noteBucket(bucket, id);
        }
    }

    private void requireAvailable(ObjectName name) {
        KeyHash key = name.hash();
        if (!breaker.mayAnswer(key)) {
            throw new ShardUnavailable(name.toString(), key);
        }
    }

    /** Makes a call to the object's shard, and says so if it fails because that shard is unavailable. */
    private <T> T watched(ObjectName name, Supplier<T> call) {
        try {
            return call.get();
        } catch (StoreException.Unavailable | StoreException.OutcomeUnknown e) {
            Optional<Blocked> behindARow = HomeClient.blockedAtAnotherShard(e);
            if (behindARow.isPresent()) {
                throw new ShardUnavailable(behindARow.get());
            }
            requireAvailable(name);
            throw e;
        }
    }

    EffectAnswer.Bytes read(Effect.Read read, Attempt attempt, ReadBuffer scratch) throws SupersededException {
        ObjectName name = ObjectName.parse(read.key());
        if (attempt.journey().leg().readBytes() == 0) {
            store.expectReader(
                    name,
                    read.version(),
                    read.offset(),
                    attempt.journey().forecast().within(read).readBytes());
        }
        if (isAtHand(read)) {
            return readInPlace(read);
        }
        queueAtTheDisk(read, attempt);
        long since = attempt.journey().beganAtNanos();
        MonotonicClock clock = attempt.journey().clock();
        Deadline lateAt = Deadline.after(clock, WAIT_FOR_OWN_DISK);
        EffectAnswer.Bytes bytes = !store.isAHolderStalled(name)
                        && store.load(
                                name,
                                read.version(),
                                read.offset(),
                                read.length(),
                                since,
                                Deadline.after(WAIT_FOR_OWN_DISK))
                ? readInPlace(read)
                : fetch(read, since, scratch);
        if (lateAt.hasPassed()) {
            disksAreSlowUntil = Optional.of(Deadline.after(clock, SLOWNESS_REMEMBERED));
        }
        return bytes;
    }

    private EffectAnswer.Bytes fetch(Effect.Read read, long since, ReadBuffer scratch) throws SupersededException {
        if (store.isAHolderStalled(ObjectName.parse(read.key()))) {
            // Thousands may be waiting, and their buffers cannot be spilled. So each waits for one byte before it takes
            // one.
            stalledReads.incrementAndGet();
            try {
                fill(ByteBuffer.allocate(1), read, since, patience(0), 1);
            } finally {
                stalledReads.decrementAndGet();
            }
        }
        Deadline deadline = patience(read.length());
        ByteBuffer buffer = scratch.take(read.length(), deadline);
        fill(buffer, read, since, deadline, 1);
        return new EffectAnswer.Bytes(MemorySegment.ofBuffer(buffer.flip()));
    }

    /** If it is the holders' disks that are late, another attempt would only join the same queues, so this one asks again. */
    private void fill(ByteBuffer buffer, Effect.Read read, long since, Deadline deadline, int transaction) {
        ObjectName name = ObjectName.parse(read.key());
        boolean wasStalled = store.isAHolderStalled(name);
        try {
            watched(name, () -> store.read(name, read.version(), read.offset(), buffer, since, deadline));
        } catch (StoreException.Unavailable e) {
            if (transaction == MAX_ROUNDS_AT_STALLED_DISKS || !(wasStalled || store.isAHolderStalled(name))) {
                throw e;
            }
            fill(buffer.rewind(), read, since, patience(read.length()), transaction + 1);
        }
    }

    /**
     * Queues all that the leg is forecast to read. This is the first moment at which it is known which disk a call needs,
     * and how much of it, so a call that is not accepted yet is refused here if its bytes would come too late. No forecast
     * can tell when a disk that has stopped will go on, so for that an async call is parked. One that ends its reads late has not stopped.
     */
    private void queueAtTheDisk(Effect.Read read, Attempt attempt) {
        AttemptTrace journey = attempt.journey();
        ObjectName name = ObjectName.parse(read.key());
        long expected = journey.forecast().within(read).readBytes();
        boolean isParked = attempt.request().getIsAsync()
                && disksAreSlowUntil.map(Deadline::hasPassed).orElse(true)
                && store.isAHolderStalled(name);
        Optional<Duration> timeLeft =
                Optional.of(journey.timeLeftToRead()).filter(_ -> attempt.mayBeRefused() && !isParked);
        if (!store.prefetch(name, read.version(), read.offset(), expected, journey.beganAtNanos(), timeLeft)) {
            throw new ShardUnavailable(Blocked.newBuilder()
                    .setName(read.key())
                    .setKeyHash(name.hash().value())
                    .setIsOverloaded(true)
                    .build());
        } else if (isParked) {
            onParked.accept(attempt.request());
        }
    }

    private boolean isAtHand(Effect.Read read) {
        return store.isAtHand(ObjectName.parse(read.key()), read.version(), read.offset(), read.length());
    }

    /** While a function streams bytes that are at hand, there is nothing to wait for or decide, so its turn goes on. */
    Step readOn(Attempt attempt, Step step) {
        for (int reads = 1;
                reads < MAX_READS_IN_A_TURN
                        && step instanceof Step.Yielded(Effect.Read read, Continuation rest)
                        && attempt.journey().leg().goesOnWith(read)
                        && !attempt.overlay().covers(read)
                        && !RenditionKey.isOne(read.key())
                        && isAtHand(read);
                reads++) {
            attempt.journey().resumed(read, rest, false);
            step = rest.resume(readInPlace(read));
        }
        return step;
    }

    /** For bytes that are at hand: the function's own thread reads them, and checks them, in the function's memory. */
    private EffectAnswer.Bytes readInPlace(Effect.Read read) {
        ObjectName name = ObjectName.parse(read.key());
        return new EffectAnswer.Bytes(
                read.length(),
                (offset, into) -> store.read(
                        name, read.version(), read.offset() + offset, into.asByteBuffer(), patience(read.length())));
    }

    /**
     * If the bytes are not here, starts fetching them and what is forecast to follow, so that pulling overlaps with
     * computing. The lead grows with what has been read, so little is wasted if the function thinks better of it.
     *
     * @return whether the bytes come from another node
     */
    boolean startPulling(Effect effect, AttemptTrace journey) {
        if (!(effect instanceof Effect.Read read)) {
            return false;
        }
        Optional<RenditionKey> rendition = RenditionKey.parse(read.key());
        if (rendition.isPresent()) {
            return !journey.isAt(rendition.get().owner());
        }
        ObjectName name = ObjectName.parse(read.key());
        if (store.hasHere(name, read.version(), read.offset())) {
            // A small object is here because opening it pulled it.
            return read.objectBytes() <= ObjectMachine.MAX_INLINE_BYTES && !store.holdsHere(name);
        }
        long lead = Math.clamp(2 * journey.leg().readBytes(), LEAST_LEAD_BYTES, MOST_LEAD_BYTES);
        long expected = journey.forecast().within(read).readBytes();
        store.readAhead(name, read.version(), read.offset(), Math.min(expected, read.length() + lead));
        return true;
    }

    /** The function has gone to another node for this effect. */
    void missed(Effect effect) {
        if (effect instanceof Effect.Read read && !RenditionKey.isOne(read.key())) {
            store.noteMissed(ObjectName.parse(read.key()), read.version(), read.offset(), read.length());
        }
    }

    EffectAnswer list(Effect.List list, Grants grants) {
        return listingFrom(store.listings()).answerWithin(grants, list);
    }

    RepeatedListings listAgain(Grants grants, Optional<Transaction> staged) {
        ListingDeletionWatch watch = store.listings().watch(staged);
        return new ListingRevalidation(watch, listingFrom(watch), grants);
    }

    private KeyListing listingFrom(PageSource pages) {
        return new KeyListing(store, breaker, () -> patience(0), pages);
    }

    /** Returns a ticket for the bytes, which are synced at the key's holders but are no part of any version. */
    ByteString upload(String key, ByteString bytes) {
        ObjectName name = ObjectName.parse(key);
        return watched(name, () -> store.upload(name, bytes, patience(bytes.size())))
                .ticket();
    }

    EffectAnswer.Bytes read(ReadSegment.Uploaded part, ReadBuffer scratch) throws SupersededException {
        Deadline deadline = patience(part.length());
        ByteBuffer buffer = scratch.take(part.length(), deadline);
        store.readUploaded(new ContentPiece.Uploaded(part.ticket(), part.size()), part.offset(), buffer, deadline);
        return new EffectAnswer.Bytes(MemorySegment.ofBuffer(buffer.flip()));
    }

    public static Deadline patience(long bytes) {
        return Deadline.after(PATIENCE.plusSeconds(bytes / SLOWEST_BYTES_A_SECOND));
    }
}
