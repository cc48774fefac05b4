package dev.driftwood.store.write;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import dev.driftwood.cluster.Hashing;
import dev.driftwood.cluster.map.ShardId;
import dev.driftwood.store.wire.Content;
import dev.driftwood.store.wire.Shared;
import java.security.MessageDigest;
import java.time.Duration;

/**
 * Spots small content that this node keeps putting into one shard, as when thousands ask for the same thumbnail, so that
 * it crosses the log as a hash. The first put is an ordinary one, and content that never repeats pays nothing more. The
 * second has the shard keep the bytes under their hash, and later ones only name it.
 *
 * <p>The ETag only prompts the guess. What is named is the SHA-256 of the very bytes being put, and a shard that lacks
 * them says so.
 */
final class Repeats {
    /** Smaller content is about the size of the command that carries it. */
    private static final int LEAST_BYTES = 1024;

    private static final Duration MEMORY = Duration.ofSeconds(30);
    private static final int MAX_REMEMBERED = 4096;

    private final Cache<Sent, Boolean> offeredToShare = Caffeine.newBuilder()
            .maximumSize(MAX_REMEMBERED)
            .expireAfterAccess(MEMORY)
            .executor(Runnable::run)
            .build();

    private record Sent(ShardId shard, String etag) {}

    void abbreviate(ShardId shard, Content.Builder put) {
        ByteString bytes = put.getInline();
        if (bytes.size() < LEAST_BYTES) {
            return;
        }
        Sent sent = new Sent(shard, put.getEtag());
        Boolean offered = offeredToShare.asMap().putIfAbsent(sent, false);
        if (offered == null) {
            return;
        }
        Shared.Builder shared = Shared.newBuilder().setSha256(sha256(bytes)).setSize(bytes.size());
        if (!offered) {
            offeredToShare.put(sent, true);
            shared.setBytes(bytes);
        }
        put.setShared(shared);
    }

    private static ByteString sha256(ByteString bytes) {
        MessageDigest digest = Hashing.SHA_256.begin();
        bytes.asReadOnlyByteBufferList().forEach(digest::update);
        return ByteString.copyFrom(digest.digest());
    }
}
