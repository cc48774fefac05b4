package dev.driftwood.store.origin;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.MetadataRules;
import dev.driftwood.store.object.OriginFailure;
import dev.driftwood.store.shard.ShardView;
import dev.driftwood.store.wire.ListedAtOrigin;
import dev.driftwood.store.wire.OriginRecord;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Reads origins, and has no way to change one. Calls block, and are not repeated. Thread-safe. */
public interface OriginClient {

    Comparator<String> BY_UTF8 = Comparator.comparing(ByteString::copyFromUtf8, ShardView.ORDER);

    /**
     * @param md5 in hex, if the ETag is known to be one
     * @param body fails if it ends early
     */
    record Download(long size, String etag, Optional<String> md5, Instant modified, Metadata metadata, InputStream body)
            implements AutoCloseable {

        @Override
        public void close() throws IOException {
            body.close();
        }
    }

    /** An object, or a common prefix, which has only a key. */
    record Entry(String key, boolean isPrefix, long size, String etag, Instant modified) {

        ListedAtOrigin asListed() {
            return ListedAtOrigin.newBuilder()
                    .setEtag(etag)
                    .setSize(size)
                    .setModifiedMillis(modified.toEpochMilli())
                    .build();
        }

        long hash() {
            return KeyHash.of(String.join("\n", key, etag, Long.toString(size), modified.toString()))
                    .value();
        }
    }

    /** @param next where to go on, if there may be more */
    record Page(List<Entry> entries, Optional<String> next) {}

    /** Empty only if the origin has said that its bucket has no such key. */
    Optional<Download> get(OriginRecord origin, String key) throws OriginFailure;

    /** With the {@link MetadataRules#TAGS}, and without the bytes. It can change without a trace in any listing. */
    Metadata metadataOf(OriginRecord origin, String key) throws OriginFailure;

    /** The entries that follow the request's place, {@link #BY_UTF8}, up to the key that is the page's {@code next}. Its limit is a hint. */
    Page list(OriginRecord origin, Listing.Request request, Deadline deadline) throws OriginFailure;

    /**
     * A page of all objects, in the origin's own order and by its own tokens, which is the way that every store gets right.
     *
     * @param token empty, or the {@code next} of the page before
     */
    Page walk(OriginRecord origin, String token) throws OriginFailure;
}
