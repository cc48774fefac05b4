package dev.driftwood.invocation.attempt;

import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.continuation.Answer;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.wire.Blocked;
import dev.driftwood.invocation.wire.Observation;
import dev.driftwood.invocation.wire.Prefix;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.ObjectCalls;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.InvalidNameException;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.PreparedWrite;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteId;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.shard.ObjectMachine;
import java.lang.foreign.MemorySegment;
import java.net.URLConnection;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The store as a function sees it: effects in, answers out. Names are checked, so the system's bucket is hidden. */
public final class StoreEffects {
    /** Long enough to sit out an election. After that, another attempt may have better luck from another node. */
    private static final Duration PATIENCE = Duration.ofSeconds(6);

    /** So many rounds of that patience outlast the time that an invocation has. */
    private static final int MAX_ROUNDS_AT_STALLED_DISKS = 4;

    private static final int MAX_STALLED_READS_PER_CORE = 500;

    /** A large transfer gets more time, as if it could be this slow. */
    private static final long SLOWEST_BYTES_A_SECOND = 4 << 20;

    private static final long LEAST_LEAD_BYTES = 512 << 10;
    private static final long MOST_LEAD_BYTES = 3 << 20;

    private final ObjectCalls store;
    private final ShardCircuitBreaker breaker;
    private final Budget memory;
    private final AtomicInteger stalledReads = new AtomicInteger();

    public StoreEffects(ObjectCalls store, ShardCircuitBreaker breaker, Budget memory) {
        this.store = store;
        this.breaker = breaker;
        this.memory = memory;
    }

    /** The answer to any effect on this key, if it is no name that a function may use. */
    static Optional<Answer> rejectBadName(String key) {
        try {
            ObjectName.parse(key);
            return Optional.empty();
        } catch (InvalidNameException e) {
            return Optional.of(new Answer.Rejected("cannot write that name: " + e.getMessage()));
        }
    }

    /** The answer to an effect that the grants do not allow. They are in the accepted record, so a replay agrees. */
    static Optional<Answer> deny(Effect effect, Grants grants) {
        if (effect instanceof Effect.Fork
                || effect instanceof Effect.Look
                || (effect instanceof Effect.List list && list.asFolder())) {
            return Optional.empty();
        }
        boolean listsABucket = effect instanceof Effect.List && !effect.key().contains("/");
        String name = listsABucket ? effect.key() + "/" : effect.key();
        boolean writes = effect instanceof Effect.Mutation;
        return (writes ? grants.mayWrite(name) : grants.mayRead(name))
                ? Optional.empty()
                : Optional.of(new Answer.Rejected("may not " + (writes ? "write " : "read ") + name
                        + ": it is outside the grants of the function or of its caller"));
    }

    /** Reads that wait for stalled disks all fall due at once, and a core must then finish its part in a few seconds. */
    public boolean hasRoomToWait(int cores) {
        return stalledReads.get() < MAX_STALLED_READS_PER_CORE * cores;
    }

    ReadBuffer scratch() {
        return new ReadBuffer(memory);
    }

    /** No object has a bad name, so one is simply missing. That is what a program that probes for a file expects. */
    Answer lookUp(String key) {
        try {
            ObjectName name = ObjectName.parse(key);
            requireAvailable(name, false);
            return watched(name, false, () -> store.open(name, patience(0)))
                    .<Answer>map(found -> new Answer.Found(
                            found.version(), found.size(), found.modified().toEpochMilli()))
                    .orElseGet(Answer.Missing::new);
        } catch (InvalidNameException _) {
            return new Answer.Missing();
        }
    }

    /** Looks each of the prefix's keys up afresh, and compares. */
    boolean wouldAnswerAlike(Prefix prefix) {
        List<Observation> before = prefix.getHistory().getDraft().getObservationsList();
        try {
            return IntStream.range(0, before.size())
                    .allMatch(i -> Recordings.record(lookUp(prefix.getLookUps(i)))
                            .equals(before.get(i).getAnswer()));
        } catch (ShardUnavailable _) {
            return false;
        }
    }

    boolean isAnyShardUnavailable() {
        return breaker.isAnyOpen();
    }

    void requireWritable(String key) {
        requireAvailable(ObjectName.parse(key), true);
    }

    private void requireAvailable(ObjectName name, boolean isWrite) {
        KeyHash key = name.hash();
        if (breaker.isOpen(key)) {
            throw new ShardUnavailable(name.toString(), key, isWrite);
        }
    }

    /** Makes a call to the object's shard, and tells the circuit breaker if the shard does not answer. */
    private <T> T watched(ObjectName name, boolean isWrite, Supplier<T> call) {
        Runnable ifUnanswered = breaker.watchCall(name.hash());
        try {
            return call.get();
        } catch (StoreException.Unavailable | StoreException.OutcomeUnknown e) {
            ifUnanswered.run();
            requireAvailable(name, isWrite);
            throw e;
        }
    }

    Answer read(Effect.Read read, Attempt attempt, ReadBuffer scratch) throws SupersededException {
        if (isAtHand(read)) {
            return readInPlace(read);
        }
        queueAtTheDisk(read, attempt);
        return fetch(read, attempt.journey().beganAtNanos(), scratch);
    }

    /** For a read that nothing forecasts. */
    Answer read(Effect.Read read, ReadBuffer scratch) throws SupersededException {
        return isAtHand(read) ? readInPlace(read) : fetch(read, System.nanoTime(), scratch);
    }

    private Answer fetch(Effect.Read read, long since, ReadBuffer scratch) throws SupersededException {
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
        return new Answer.Bytes(MemorySegment.ofBuffer(buffer.flip()));
    }

    /** If it is the holders' disks that are late, another attempt would only join the same queues, so this one asks again. */
    private void fill(ByteBuffer buffer, Effect.Read read, long since, Deadline deadline, int round) {
        ObjectName name = ObjectName.parse(read.key());
        boolean wasStalled = store.isAHolderStalled(name);
        try {
            watched(name, false, () -> store.read(name, read.version(), read.offset(), buffer, since, deadline));
        } catch (StoreException.Unavailable e) {
            if (round == MAX_ROUNDS_AT_STALLED_DISKS || !(wasStalled || store.isAHolderStalled(name))) {
                throw e;
            }
            fill(buffer.rewind(), read, since, patience(read.length()), round + 1);
        }
    }

    /**
     * Queues all that the leg is forecast to read. This is the first moment at which it is known which disk a call needs,
     * and how much of it, so a call that is not accepted yet is refused here if its bytes would come too late.
     */
    private void queueAtTheDisk(Effect.Read read, Attempt attempt) {
        AttemptTrace journey = attempt.journey();
        ObjectName name = ObjectName.parse(read.key());
        long expected = journey.forecast().within(read).readBytes();
        Optional<Duration> timeLeft = Optional.of(journey.timeLeftToRead()).filter(_ -> attempt.mayBeRefused());
        if (!store.prefetch(name, read.version(), read.offset(), expected, journey.beganAtNanos(), timeLeft)) {
            throw new ShardUnavailable(Blocked.newBuilder()
                    .setName(read.key())
                    .setKeyHash(name.hash().value())
                    .setIsOverloaded(true)
                    .build());
        }
    }

    private boolean isAtHand(Effect.Read read) {
        return store.isAtHand(ObjectName.parse(read.key()), read.version(), read.offset(), read.length());
    }

    /** For one turn. Asking opens and maps a file, so it asks about several reads in a row at once. */
    final class AtHand {
        private static final int MOST_BYTES = 8 << 20;

        private final int reads;
        private Effect.@Nullable Read known;

        AtHand(int reads) {
            this.reads = reads;
        }

        boolean has(Effect.Read read) {
            if (known != null && covers(known, read)) {
                return true;
            }
            long most = Math.min(read.objectBytes() - read.offset(), (long) reads * read.length());
            int length = Math.max(read.length(), (int) Math.min(most, MOST_BYTES));
            var ahead = new Effect.Read(read.key(), read.version(), read.offset(), length, read.objectBytes());
            known = isAtHand(ahead) ? ahead : null;
            return known != null || (length > read.length() && isAtHand(read));
        }

        private static boolean covers(Effect.Read whole, Effect.Read part) {
            return whole.key().equals(part.key())
                    && whole.version() == part.version()
                    && whole.offset() <= part.offset()
                    && part.offset() + part.length() <= whole.offset() + whole.length();
        }
    }

    /** For bytes that are at hand: the function's own thread reads them, and checks them, in the function's memory. */
    Answer readInPlace(Effect.Read read) {
        ObjectName name = ObjectName.parse(read.key());
        return new Answer.Bytes(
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
    boolean startPulling(Effect.Read read, AttemptTrace journey) {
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
        if (effect instanceof Effect.Read read) {
            store.noteMissed(ObjectName.parse(read.key()), read.version(), read.offset(), read.length());
        }
    }

    Answer list(Effect.List list, Grants grants) {
        var keys = new KeyListing(store, breaker, () -> patience(0));
        return list.asFolder()
                ? new FolderListing(grants, () -> store.buckets(patience(0)), keys::answer).answer(list)
                : keys.answer(list);
    }

    Answer write(Effect.Mutation effect, List<Long> causes, WriteId id, long mark)
            throws PermanentFailureException, SupersededException {
        Deadline deadline = patience(effect.bytes().size());
        try {
            Mutation mutation = mutation(effect, causes);
            return answerTo(effect, watched(mutation.name(), true, () -> store.write(mutation, id, mark, deadline)));
        } catch (StoreException.DiskFull full) {
            throw PermanentFailureException.diskFull(full);
        }
    }

    /** Returns nothing if the write may not be saved after all, or there is no memory to hold it. */
    Optional<HeldWrite> tryHold(Effect.Write write, Grants grants) {
        if (deny(write, grants).isPresent() || rejectBadName(write.key()).isPresent()) {
            return Optional.empty();
        }
        requireWritable(write.key());
        return store.bucketExists(ObjectName.parse(write.key()).bucket(), patience(0))
                ? memory.tryTake(
                                (long) RunSupervisor.HEAP_WEIGHT * write.bytes().size())
                        .map(lease -> new HeldWrite(write, lease))
                : Optional.empty();
    }

    /** Returns nothing if the write has to take the ordinary way, which also finds out why. */
    Optional<PreparedWrite> prepare(Effect.Write write, List<Long> causes) {
        Mutation.Put put = put(write, causes);
        try {
            return watched(
                    put.name(),
                    true,
                    () -> store.prepare(put, patience(write.bytes().size())));
        } catch (StoreException.DiskFull _) {
            return Optional.empty();
        }
    }

    private static Answer answerTo(Effect.Mutation effect, WriteResult result) throws SupersededException {
        return switch (result) {
            case WriteResult.Written written -> new Answer.Written(written.version(), written.size());
            case WriteResult.ConditionFailed _ -> new Answer.ConditionFailed();
            case WriteResult.Rejected(var reason) ->
                new Answer.Rejected("cannot write " + effect.key() + ": " + reason.message());
            case WriteResult.Barred _, WriteResult.Forgotten _ ->
                throw new SupersededException("its home has settled it");
        };
    }

    private static Mutation mutation(Effect.Mutation effect, List<Long> causes) {
        ObjectName name = ObjectName.parse(effect.key());
        return switch (effect) {
            case Effect.Write write -> put(write, causes);
            case Effect.Append(var _, var bytes) -> new Mutation.Append(name, bytes, causes);
            case Effect.Delete(var _, var condition) -> new Mutation.Delete(name, condition(condition));
        };
    }

    private static Mutation.Put put(Effect.Write write, List<Long> causes) {
        ObjectName name = ObjectName.parse(write.key());
        return new Mutation.Put(
                name, write.bytes(), metadata(name, write.contentType()), condition(write.condition()), causes);
    }

    /** A function that names no content type, as a plain program cannot, gets the one that the name suggests. */
    private static Metadata metadata(ObjectName name, Optional<String> contentType) {
        String type = contentType.orElseGet(() -> URLConnection.guessContentTypeFromName(name.key()));
        return type == null ? Metadata.NONE : new Metadata(type, Map.of());
    }

    private static Condition condition(dev.driftwood.continuation.Condition condition) {
        return switch (condition) {
            case dev.driftwood.continuation.Condition.Always() -> Condition.ALWAYS;
            case dev.driftwood.continuation.Condition.IfAbsent() -> Condition.ABSENT;
            case dev.driftwood.continuation.Condition.IfVersion(long version) -> new Condition.VersionIs(version);
        };
    }

    private static Deadline patience(long bytes) {
        return Deadline.after(PATIENCE.plusSeconds(bytes / SLOWEST_BYTES_A_SECOND));
    }
}
