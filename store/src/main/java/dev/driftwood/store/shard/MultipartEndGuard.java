package dev.driftwood.store.shard;

import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.wire.Result;
import dev.driftwood.store.wire.Ticket;
import java.time.Duration;
import java.util.Optional;

/**
 * Lets a multipart upload end once: by the put that completes it, by an abort, or of old age.
 *
 * <p><b>Why it is safe.</b> An upload is named by a ticket of its object's shard. Its end is remembered in the command that
 * makes it, and is forgotten only when the ticket is too old on that shard's clock, from which point it counts as aborted.
 */
final class MultipartEndGuard {
    /** Seven days, and the minute by which a ticket may be younger than its reading of the clock. */
    static final Duration LIFETIME = Duration.ofDays(7).plusMinutes(1);

    private MultipartEndGuard() {}

    /** {@link WriteResult.Written} if it was completed, and {@link WriteResult.Barred} if it never will be. */
    static Optional<WriteResult> find(TableView table, long clock, Ticket upload) {
        return upload.getIssuedAt() < oldestLiveAt(clock)
                ? Optional.of(new WriteResult.Barred())
                : RowDecoder.get(table, RowKeys.multipartEnd(upload), Result.parser())
                        .map(WriteResultCodec::decode);
    }

    static WriteResult abort(Table table, long clock, Ticket upload) {
        return find(table, clock, upload).orElseGet(() -> remember(table, upload, new WriteResult.Barred()));
    }

    static WriteResult remember(Table table, Ticket upload, WriteResult end) {
        table.put(RowKeys.multipartEnd(upload), WriteResultCodec.encode(end).toByteString());
        return end;
    }

    static long oldestLiveAt(long clock) {
        return Math.max(0, clock - LIFETIME.toMillis());
    }
}
