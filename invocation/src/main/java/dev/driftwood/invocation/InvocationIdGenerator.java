package dev.driftwood.invocation;

import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.map.KeyHash;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** Makes ids for clients that name none, with a home that is cheap for the call and not known to be down or slow. Thread-safe. */
public final class InvocationIdGenerator {
    private static final int MAX_DRAWS = 16;
    private static final int OUTPUTS_REMEMBERED = 1 << 12;

    private final ShardCircuitBreaker breaker;

    /** Hashes of recent outputs' names. A collision only makes one call cost more. */
    private final AtomicIntegerArray recentOutputs = new AtomicIntegerArray(OUTPUTS_REMEMBERED);

    InvocationIdGenerator(ShardCircuitBreaker breaker) {
        this.breaker = breaker;
    }

    /**
     * @param prefix what will be put before the id, to keep one client's ids from another's
     * @param output the object that the function is expected to write last
     */
    public String next(String prefix, Optional<String> output) {
        Optional<String> routed = output.filter(this::isNew)
                .map(object -> InvocationIds.routed(random(), object))
                .filter(id -> !breaker.isOpen(InvocationIds.homeOf(prefix + id)));
        return routed.orElseGet(() -> withAQuickHome(prefix));
    }

    /** A call must wait for its output's shard in any case, but for no other slow one. */
    private String withAQuickHome(String prefix) {
        String best = random();
        for (int draw = 1; draw < MAX_DRAWS && troubleAt(prefix + best) > 0; draw++) {
            String other = random();
            best = troubleAt(prefix + other) < troubleAt(prefix + best) ? other : best;
        }
        return best;
    }

    private int troubleAt(String id) {
        KeyHash home = InvocationIds.homeOf(id);
        if (breaker.isOpen(home)) {
            return 2;
        }
        return breaker.isOnlySlow(home) ? 1 : 0;
    }

    /** Calls that keep naming one output are spread out, or a day of their records would pile up in its shard. */
    private boolean isNew(String output) {
        int hash = output.hashCode();
        return recentOutputs.getAndSet(Math.floorMod(hash, OUTPUTS_REMEMBERED), hash) != hash;
    }

    private static String random() {
        return UUID.randomUUID().toString();
    }
}
