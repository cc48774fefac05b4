package dev.driftwood.store;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.MetadataRules;
import dev.driftwood.store.object.OriginFailure;
import dev.driftwood.store.origin.OriginClient;
import dev.driftwood.store.shard.Etag;
import dev.driftwood.store.wire.OriginRecord;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Another store, in memory. Its keys are ASCII, and its pages are short. */
final class FakeOrigin implements OriginClient {
    static final Instant DATE = Instant.parse("2019-05-04T03:02:01Z");
    static final Metadata METADATA = new Metadata("image/png", Map.of("x-amz-meta-by", "Ann"));

    private static final int PAGE_ENTRIES = 5;

    final NavigableMap<String, ByteString> objects = new ConcurrentSkipListMap<>();
    final Set<String> refused = ConcurrentHashMap.newKeySet();
    final Map<String, Instant> dates = new ConcurrentHashMap<>();
    final Map<String, String> tags = new ConcurrentHashMap<>();
    final Map<String, Metadata> metadata = new ConcurrentHashMap<>();
    final AtomicInteger downloads = new AtomicInteger();
    volatile Runnable beforeReply = () -> {};
    volatile boolean throttlesLaterPages;
    volatile Consumer<Listing.Request> beforeList = _ -> {};
    volatile boolean endsWalksEarly;
    volatile int pageEntries = PAGE_ENTRIES;
    volatile boolean throttlesDownloads;
    volatile boolean isDown;
    volatile boolean damagesBytes;

    void put(String key, String text) {
        objects.put(key, ByteString.copyFromUtf8(text));
    }

    @Override
    public Optional<Download> get(OriginRecord origin, String key) throws OriginFailure {
        requireUp();
        if (refused.contains(key) || throttlesDownloads) {
            throw new OriginFailure("it refuses", throttlesDownloads);
        }
        Optional<ByteString> found = Optional.ofNullable(objects.get(key));
        found.ifPresent(_ -> downloads.incrementAndGet());
        beforeReply.run();
        return found.map(bytes -> new Download(
                bytes.size(),
                Etag.of(bytes),
                Optional.of(Etag.of(bytes)),
                dates.getOrDefault(key, DATE),
                metadataOf(origin, key),
                (damagesBytes ? ByteString.copyFrom(new byte[bytes.size()]) : bytes).newInput()));
    }

    @Override
    public Metadata metadataOf(OriginRecord origin, String key) {
        return metadata.getOrDefault(key, METADATA).with(Map.of(MetadataRules.TAGS, tags.getOrDefault(key, "")));
    }

    @Override
    public Page list(OriginRecord origin, Listing.Request request, Deadline deadline) throws OriginFailure {
        requireUp();
        beforeList.accept(request);
        List<Entry> all = entries(objects.keySet(), request)
                .map(key -> request.delimiter().isEmpty() || !key.endsWith(request.delimiter())
                        ? entryOf(key, objects.getOrDefault(key, ByteString.EMPTY))
                        : new Entry(key, true, 0, "", DATE))
                .toList();
        int count = Math.min(all.size(), pageEntries);
        return new Page(
                all.subList(0, count),
                count < all.size() ? Optional.of(all.get(count - 1).key()) : Optional.empty());
    }

    @Override
    public Page walk(OriginRecord origin, String token) throws OriginFailure {
        if (throttlesLaterPages && !token.isEmpty()) {
            throw new OriginFailure("it throttles", true);
        }
        Page page = list(origin, new Listing.Request("any", "", "", token, PAGE_ENTRIES), StoreRig.deadline());
        return endsWalksEarly && !token.isEmpty() ? new Page(page.entries(), Optional.empty()) : page;
    }

    /** What S3 lists of these sorted keys. */
    static Stream<String> entries(Collection<String> keys, Listing.Request request) {
        return keys.stream()
                .filter(key -> key.startsWith(request.prefix()))
                .map(key -> {
                    int at = key.indexOf(request.delimiter(), request.prefix().length());
                    return request.delimiter().isEmpty() || at < 0 ? key : key.substring(0, at + 1);
                })
                .distinct()
                .filter(entry -> entry.compareTo(request.after()) > 0);
    }

    private Entry entryOf(String key, ByteString bytes) {
        return new Entry(key, false, bytes.size(), Etag.of(bytes), dates.getOrDefault(key, DATE));
    }

    private void requireUp() throws OriginFailure {
        if (isDown) {
            throw new OriginFailure("it is down", false);
        }
    }
}
