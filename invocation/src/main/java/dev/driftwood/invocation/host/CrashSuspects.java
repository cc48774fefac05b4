package dev.driftwood.invocation.host;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.replication.map.KeyHash;
import java.nio.LongBuffer;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The ids whose functions may have killed a node. Thread-safe.
 *
 * <p>A function usually starts before its home has heard of it, so a run that kills its node would leave no trace, and each resend could
 * kill another. A node therefore notes the hash of each id that runs on it, in memory that outlives its process. Its next process tells
 * every node what is left there. Their sends of those ids are accepted before they run, and home limits the attempts of what it has
 * accepted. An innocent suspect loses only its early start.
 */
public final class CrashSuspects {
    /** A node with more attempts than this leaves some of them out. */
    public static final int SLOTS = 4096;

    private static final int MAX_SUSPECTS = 16 * SLOTS;
    private static final int MAX_PROBES = 32;
    private static final long FREE = 0;

    private final LongBuffer slots;
    private final List<Integer> leftByCrash;
    private final Cache<Long, Boolean> suspects = Caffeine.newBuilder()
            .maximumSize(MAX_SUSPECTS)
            .executor(Runnable::run)
            .build();

    public interface Note extends AutoCloseable {
        @Override
        void close();
    }

    /** @param slots as this node's last process left them */
    public CrashSuspects(LongBuffer slots) {
        this.slots = slots;
        leftByCrash = IntStream.range(0, slots.capacity())
                .filter(slot -> slots.get(slot) != FREE)
                .boxed()
                .toList();
    }

    /** Close the note when the attempt has ended or moved on. */
    public synchronized Note noteRunOf(String id) {
        long hash = KeyHash.of(id).value();
        for (int probe = 0; probe < MAX_PROBES; probe++) {
            int slot = Math.floorMod(hash + probe, slots.capacity());
            if (slots.get(slot) == FREE) {
                slots.put(slot, hash);
                return () -> free(slot);
            }
        }
        return () -> {};
    }

    /** Call it once. The notes stay until everybody has been told, in case this process dies too. */
    public void reportLastCrash(Consumer<List<Long>> everyNode) {
        if (!leftByCrash.isEmpty()) {
            List<Long> hashes = leftByCrash.stream().map(slots::get).toList();
            add(hashes);
            everyNode.accept(hashes);
            leftByCrash.forEach(this::free);
        }
    }

    public void add(Collection<Long> hashes) {
        hashes.forEach(hash -> suspects.put(hash, true));
    }

    public boolean includes(String id) {
        return suspects.getIfPresent(KeyHash.of(id).value()) != null;
    }

    private synchronized void free(int slot) {
        slots.put(slot, FREE);
    }
}
