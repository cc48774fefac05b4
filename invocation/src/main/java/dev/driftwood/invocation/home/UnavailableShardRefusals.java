package dev.driftwood.invocation.home;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import dev.driftwood.invocation.wire.Blocked;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.map.KeyHash;
import java.util.Optional;

/**
 * The sends that this gateway has refused because their function met an unavailable shard. Clients repeat a refused
 * send for as long as the outage lasts, and running the function up to the same obstacle each time would cost more and
 * more as they pile up. Thread-safe.
 */
public final class UnavailableShardRefusals {
    private static final int MAX_BYTES = 4 << 20;
    private static final int BYTES_BESIDE_THE_NAME = 256;

    private final ShardCircuitBreaker breaker;
    private final Cache<ByteString, Blocked> obstacles = Caffeine.newBuilder()
            .maximumWeight(MAX_BYTES)
            .<ByteString, Blocked>weigher((_, blocked) -> BYTES_BESIDE_THE_NAME + blocked.getSerializedSize())
            .executor(Runnable::run)
            .build();

    public UnavailableShardRefusals(ShardCircuitBreaker breaker) {
        this.breaker = breaker;
    }

    public void remember(Request request, Blocked obstacle) {
        obstacles.put(keyOf(request), obstacle);
    }

    /** What stopped the same request under the same id, if that shard is still unavailable. */
    public Optional<Blocked> obstacleOf(Request request) {
        if (obstacles.estimatedSize() == 0) {
            return Optional.empty();
        }
        return Optional.ofNullable(obstacles
                .asMap()
                .computeIfPresent(
                        keyOf(request), (_, known) -> breaker.isOpen(new KeyHash(known.getKeyHash())) ? known : null));
    }

    private static ByteString keyOf(Request request) {
        ByteString work = RequestDigests.ofRequest(request.getCode().getHash(), request.getArguments());
        return RequestDigests.of(work, request.getId(), ByteString.EMPTY);
    }
}
