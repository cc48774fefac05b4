package dev.driftwood.store.write;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import dev.driftwood.base.HashAlgorithm;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.shard.ObjectMachine;
import dev.driftwood.store.wire.Content;
import dev.driftwood.store.wire.Shared;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Optional;

/**
 * Spots small content that this node keeps putting, as when thousands ask for the same thumbnail, so that it crosses the
 * links and the logs as a hash. The first put is an ordinary one, and content that never repeats pays nothing more. After
 * that, the first put into each shard has it keep the bytes under their hash, and later ones only name them.
 *
 * <p>The ETag only prompts the guess. What is named is the SHA-256 of the very bytes being put, and a shard that lacks
 * them says so.
 */
final class ContentDeduplicator {
    /** Smaller content is about the size of the command that carries it. */
    private static final int LEAST_BYTES = 1024;

    /** However often content is put, its bytes go again after so long, and replace those that may have rotted. */
    private static final Duration MEMORY = Duration.ofSeconds(30);

    private static final int MAX_REMEMBERED = 4096;

    private final Cache<Sent, Boolean> sent;

    /** @param shard the one that was asked to keep it, or nothing for the first put */
    private record Sent(String etag, Optional<ShardId> shard) {}

    ContentDeduplicator(MonotonicClock clock) {
        sent = Caffeine.newBuilder()
                .maximumSize(MAX_REMEMBERED)
                .expireAfterWrite(MEMORY)
                .ticker(clock::nanos)
                .executor(Runnable::run)
                .build();
    }

    void abbreviate(ShardId shard, Content.Builder put) {
        ByteString bytes = put.getInline();
        if (bytes.size() < LEAST_BYTES
                || bytes.size() > ObjectMachine.MAX_INLINE_EXTENT_BYTES
                || isFirst(new Sent(put.getEtag(), Optional.empty()))) {
            return;
        }
        Shared.Builder shared = Shared.newBuilder().setSha256(sha256(bytes)).setSize(bytes.size());
        put.setShared(isFirst(new Sent(put.getEtag(), Optional.of(shard))) ? shared.setBytes(bytes) : shared);
    }

    private boolean isFirst(Sent put) {
        return sent.asMap().putIfAbsent(put, true) == null;
    }

    private static ByteString sha256(ByteString bytes) {
        MessageDigest digest = HashAlgorithm.SHA_256.begin();
        bytes.asReadOnlyByteBufferList().forEach(digest::update);
        return ByteString.copyFrom(digest.digest());
    }
}
