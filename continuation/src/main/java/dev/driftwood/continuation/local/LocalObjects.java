package dev.driftwood.continuation.local;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.overlay.CommittedObjects;
import dev.driftwood.continuation.overlay.KeyCommit;
import dev.driftwood.continuation.overlay.KeyOrder;
import dev.driftwood.continuation.wire.Content;
import dev.driftwood.continuation.wire.Piece;
import dev.driftwood.continuation.wire.StoredKey;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Versioned objects in memory, which stand in for the store. Every version is kept. */
public final class LocalObjects implements CommittedObjects {
    @SuppressWarnings("ArrayRecordComponent")
    private record Version(long number, byte[] bytes, long modifiedMillis) {}

    private final NavigableMap<String, Version> current = new TreeMap<>(KeyOrder.BY_UTF8);
    private final Map<String, NavigableMap<Long, Version>> versions = new HashMap<>();

    /** Each with its slash. Writing to a bucket creates it. */
    private final Set<String> buckets = new HashSet<>();

    public synchronized void createBucket(String bucket) {
        buckets.add(bucket + "/");
    }

    /** The array is kept, and must not change. */
    public EffectAnswer.Written put(String key, byte[] bytes) {
        return put(key, bytes, 0);
    }

    /** No clock is involved, so an object has only the time that it is given here. */
    public synchronized EffectAnswer.Written put(String key, byte[] bytes, long modifiedMillis) {
        return put(key, new Version(lookUp(key).getNextVersion(), bytes, modifiedMillis));
    }

    private EffectAnswer.Written put(String key, Version version) {
        buckets.add(key.substring(0, key.indexOf('/') + 1));
        versions.computeIfAbsent(key, _ -> new TreeMap<>()).put(version.number(), version);
        current.put(key, version);
        return new EffectAnswer.Written(version.number(), version.bytes().length);
    }

    public synchronized Optional<byte[]> get(String key) {
        return Optional.ofNullable(current.get(key)).map(Version::bytes);
    }

    /** Applies all of them, unless a checked key has changed. Returns whether it did. */
    public synchronized boolean commit(List<KeyCommit> commits) {
        if (commits.stream().anyMatch(commit -> commit.isOutdatedBy(lookUp(commit.key())))) {
            return false;
        }
        commits.forEach(commit -> commit.content().ifPresent(content -> apply(commit, content)));
        return true;
    }

    private void apply(KeyCommit commit, Content content) {
        String key = commit.key();
        ByteString bytes = content.getStart() == Content.Start.STORED
                ? ByteString.copyFrom(get(key).orElse(new byte[0]))
                : ByteString.EMPTY;
        for (Piece piece : content.getPiecesList()) {
            bytes = bytes.concat(piece.getHeld());
        }
        long number = commit.version() != 0 ? commit.version() : lookUp(key).getNextVersion();
        put(key, new Version(number, bytes.toByteArray(), 0));
        if (content.getStart() == Content.Start.DELETED) {
            current.remove(key);
        }
    }

    @Override
    public synchronized StoredKey lookUp(String key) {
        NavigableMap<Long, Version> all = versions.get(key);
        if (all == null) {
            return StoredKey.newBuilder().setNextVersion(1).build();
        }
        Version last = all.lastEntry().getValue();
        return StoredKey.newBuilder()
                .setVersion(last.number())
                .setExists(current.containsKey(key))
                .setSize(last.bytes().length)
                .setModifiedMillis(last.modifiedMillis())
                .setNextVersion(last.number() + 1)
                .build();
    }

    @Override
    public boolean isVisible(String key) {
        return true;
    }

    @Override
    public synchronized EffectAnswer list(Effect.List list) {
        var entries = new TreeMap<String, EffectAnswer.Listing.Entry>(KeyOrder.BY_UTF8);
        if (list.asFolder()) {
            buckets.forEach(bucket -> entries.put(bucket, new EffectAnswer.Listing.Entry(bucket, 0, 0)));
        }
        if (!list.asFolder() || !list.prefix().isEmpty()) {
            current.tailMap(list.after(), false).entrySet().stream()
                    .filter(object -> object.getKey().startsWith(list.prefix()))
                    .limit(list.limit())
                    .map(object -> new EffectAnswer.Listing.Entry(
                            object.getKey(),
                            object.getValue().number(),
                            object.getValue().bytes().length))
                    .forEach(entry -> entries.put(entry.key(), entry));
        }
        return new EffectAnswer.Listing(entries.tailMap(list.after(), false).values().stream()
                .filter(entry -> entry.key().startsWith(list.prefix()))
                .limit(list.limit())
                .toList());
    }

    synchronized MemorySegment read(Effect.Read read) {
        Version version = versions.getOrDefault(read.key(), new TreeMap<>()).get(read.version());
        return MemorySegment.ofArray(Objects.requireNonNull(version).bytes()).asSlice(read.offset(), read.length());
    }
}
