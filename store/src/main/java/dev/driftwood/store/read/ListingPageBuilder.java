package dev.driftwood.store.read;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.shard.ShardView;
import dev.driftwood.store.shard.VersionCodec;
import dev.driftwood.store.wire.Scan;
import dev.driftwood.store.wire.Scanned;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Gatherers;

/**
 * Builds one page of a listing. Keys hash to shards, so it asks every shard, but only for a little more than its fair
 * share of the page. Those that may have more to put on it are asked once more, for all that can still fit. So a page costs
 * two queries a shard, or a few more if its names are long, and the memory of one page and a few replies, however many shards there are.
 */
public final class ListingPageBuilder {
    private static final int SHARDS_AT_ONCE = 32;
    private static final int SPARE_ENTRIES = 4;

    private final Source source;
    private final Listing.Request request;
    private final String bucketPrefix;

    /** The least entries seen so far. One more than the limit tells that there is another page. */
    private final NavigableMap<ByteString, Scanned.Entry> page = new TreeMap<>(ShardView.ORDER);

    /** A linearizable scan of the shard that has the hash. */
    public interface Source {
        Scanned scan(KeyHash hash, Scan scan, Deadline deadline);
    }

    private record Cursor(HashRange range, ByteString after) {}

    private record Reply(Cursor asked, Scanned scanned) {}

    private ListingPageBuilder(Source source, Listing.Request request) {
        this.source = source;
        this.request = request;
        this.bucketPrefix = request.bucket() + "/";
    }

    public static Listing list(Source source, List<HashRange> shards, Listing.Request request, Deadline deadline) {
        return request.limit() == 0 || shards.isEmpty()
                ? new Listing(List.of(), List.of(), Optional.empty())
                : new ListingPageBuilder(source, request).gather(shards, deadline);
    }

    private Listing gather(List<HashRange> shards, Deadline deadline) {
        ByteString start = ByteString.copyFromUtf8(bucketPrefix + request.after());
        List<Cursor> open =
                shards.stream().map(shard -> new Cursor(shard, start)).toList();
        int whole = request.limit() + 1;
        // There is a third round only for long names, or for a shard that this node's map does not know of.
        for (int share = 2 * request.limit() / shards.size() + SPARE_ENTRIES; !open.isEmpty(); share = whole) {
            open = ask(open, Math.min(share, whole), deadline).stream()
                    .filter(this::mayAddToPage)
                    .toList();
        }
        return finish();
    }

    /** Returns where each shard that has more left off. */
    private List<Cursor> ask(List<Cursor> cursors, int limit, Deadline deadline) {
        List<Cursor> unfinished = new ArrayList<>();
        ByteString before = page.size() > request.limit() ? page.lastKey() : ByteString.EMPTY;
        cursors.stream()
                .gather(Gatherers.mapConcurrent(
                        SHARDS_AT_ONCE,
                        cursor -> new Reply(
                                cursor,
                                source.scan(
                                        new KeyHash(cursor.range().first()), scan(cursor, before, limit), deadline))))
                .forEachOrdered(reply -> {
                    List<Scanned.Entry> entries = reply.scanned().getEntriesList();
                    entries.forEach(this::offer);
                    HashRange asked = reply.asked().range();
                    long last = Math.min(asked.last(), reply.scanned().getLastHash());
                    if (reply.scanned().getMore()) {
                        unfinished.add(new Cursor(
                                new HashRange(asked.first(), last),
                                entries.getLast().getName()));
                    }
                    // The shard has split since this node's map was made.
                    if (last < asked.last()) {
                        unfinished.add(new Cursor(
                                new HashRange(last + 1, asked.last()),
                                reply.asked().after()));
                    }
                });
        return unfinished;
    }

    private Scan scan(Cursor cursor, ByteString before, int limit) {
        return Scan.newBuilder()
                .setPrefix(bucketPrefix + request.prefix())
                .setDelimiter(request.delimiter())
                .setAfterBytes(cursor.after())
                .setBefore(before)
                .setLimit(limit)
                .build();
    }

    private void offer(Scanned.Entry entry) {
        page.put(entry.getName(), entry);
        if (page.size() > request.limit() + 1) {
            page.pollLastEntry();
        }
    }

    private boolean mayAddToPage(Cursor cursor) {
        return page.size() <= request.limit() || ShardView.ORDER.compare(cursor.after(), page.lastKey()) < 0;
    }

    private Listing finish() {
        boolean more = page.size() > request.limit();
        if (more) {
            page.pollLastEntry();
        }
        List<ObjectVersion> objects = new ArrayList<>();
        List<String> commonPrefixes = new ArrayList<>();
        page.forEach((name, entry) -> {
            if (entry.hasVersion()) {
                objects.add(VersionCodec.decode(new ObjectName(request.bucket(), keyOf(name)), entry.getVersion()));
            } else {
                commonPrefixes.add(keyOf(name));
            }
        });
        return new Listing(objects, commonPrefixes, more ? Optional.of(keyOf(page.lastKey())) : Optional.empty());
    }

    private String keyOf(ByteString name) {
        return name.toStringUtf8().substring(bucketPrefix.length());
    }
}
