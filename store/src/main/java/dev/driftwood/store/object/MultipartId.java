package dev.driftwood.store.object;

import dev.driftwood.replication.map.KeyHash;

/**
 * Names a multipart upload to the shard of its object, which lets it end only once.
 *
 * @param begunAt on that shard's clock
 */
public record MultipartId(KeyHash key, long begunAt, long nonce) {}
