package dev.driftwood.store.lock;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.replication.CommandGate;
import dev.driftwood.replication.ReplicatedMachine;
import dev.driftwood.store.commit.KeyLock;
import dev.driftwood.store.commit.LockAnswer;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.shard.ObjectWritingMachine;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The locks of the keys that this node leads, for all writers. Thread-safe.
 *
 * <p>Whoever reads a key before it writes asks for the key's lock, and only then does the key have a {@link LockQueue}. A write that
 * has read nothing asks for none. Its leader takes a shared lock for it on its way into the log, and gives that back once it is
 * applied. So it spoils no turn, and costs nothing at a key that nobody locks.
 *
 * <p><b>Why nobody waits here in a circle.</b> Only a writer that holds nothing waits. One that names a holder has a turn, a row or a
 * reservation, for which the key's holder may be waiting, and so it passes. It has {@linkplain #take asked for} its
 * shared lock beforehand, together with its other turns, where age breaks any circle.
 */
public final class LockTable implements CommandGate {
    private static final int MAX_KEYS = 2048;
    private static final Duration IDLE_KEY_MEMORY = Duration.ofSeconds(30);

    /** A writer that has only so long left passes the turn that it has waited for. */
    private static final Duration TIME_TO_PASS = Duration.ofSeconds(3);

    private final LoadingCache<String, LockQueue> queues;

    public LockTable(Function<ObjectName, LockQueue> newQueue, MonotonicClock clock) {
        queues = Caffeine.newBuilder()
                .maximumSize(MAX_KEYS)
                .expireAfterAccess(IDLE_KEY_MEMORY)
                .ticker(clock::nanos)
                .executor(Runnable::run)
                .build(name -> newQueue.apply(ObjectName.ofStored(name)));
    }

    public LockQueue queueOf(ObjectName name) {
        return queues.get(name.toString());
    }

    /** A {@linkplain KeyLock#isShared shared} turn leaves no trace at a key that nobody locks. */
    public LockAnswer<Located> take(ObjectName name, KeyLock turn, Supplier<Located> look) throws InterruptedException {
        if (!turn.isShared()) {
            return queueOf(name).take(turn, look);
        }
        Optional<LockQueue> queue = find(name.toString());
        return queue.isEmpty() || queue.get().share(turn)
                ? new LockAnswer.Granted<>(Located.getDefaultInstance())
                : new LockAnswer.Queued<>(false);
    }

    /** It is only looked at, or blind writes alone would keep a key in the table. */
    Optional<LockQueue> find(String name) {
        return Optional.ofNullable(queues.policy().getIfPresentQuietly(name));
    }

    @Override
    public Optional<Pass> enter(ReplicatedMachine machine, ByteString command, Deadline deadline)
            throws InterruptedException {
        if (queues.estimatedSize() == 0 || !(machine instanceof ObjectWritingMachine writer)) {
            return Optional.of(Pass.FREE);
        }
        Map<String, LockQueue> needed = new TreeMap<>();
        for (Write write : writer.writesOf(command)) {
            if (!write.hasExpected() && !write.getCheck() && write.getTurnHolder() == 0) {
                find(write.getName()).ifPresent(queue -> needed.put(write.getName(), queue));
            }
        }
        // A command that is sent again has the same bytes, and so keeps its place.
        return needed.isEmpty() || deadline.remaining().compareTo(TIME_TO_PASS) <= 0
                ? Optional.of(Pass.FREE)
                : share(needed.values(), command.hashCode());
    }

    private static Optional<Pass> share(Iterable<LockQueue> keys, long writer) throws InterruptedException {
        List<LockQueue> shared = new ArrayList<>();
        Pass pass = () -> shared.forEach(queue -> queue.end(writer));
        boolean hasAll = false;
        try {
            for (LockQueue queue : keys) {
                if (!queue.awaitGap(writer)) {
                    return Optional.empty();
                }
                shared.add(queue);
            }
            hasAll = true;
            return Optional.of(pass);
        } finally {
            if (!hasAll) {
                pass.close();
            }
        }
    }
}
