package dev.driftwood.continuation.local;

import dev.driftwood.continuation.Answer;
import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Effect;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Versioned objects in memory, which answer effects as a store would. Every version is kept. */
public final class LocalObjects {
    @SuppressWarnings("ArrayRecordComponent")
    private record Version(long number, byte[] bytes, long modifiedMillis) {}

    private final NavigableMap<String, Version> current = new TreeMap<>();
    private final Map<String, NavigableMap<Long, Version>> versions = new HashMap<>();
    private long writes;

    /** Each with its slash. Writing to a bucket creates it. */
    private final Set<String> buckets = new HashSet<>();

    public synchronized void createBucket(String bucket) {
        buckets.add(bucket + "/");
    }

    /** The array is kept, and must not change. */
    public Answer.Written put(String key, byte[] bytes) {
        return put(key, bytes, 0);
    }

    /** No clock is involved, so an object has only the time that it is given here. */
    public synchronized Answer.Written put(String key, byte[] bytes, long modifiedMillis) {
        buckets.add(key.substring(0, key.indexOf('/') + 1));
        writes++;
        // As in a shard, a key's first version may have any number, and each later one has the next.
        NavigableMap<Long, Version> earlier = versions.computeIfAbsent(key, _ -> new TreeMap<>());
        var version = new Version(earlier.isEmpty() ? writes : earlier.lastKey() + 1, bytes, modifiedMillis);
        earlier.put(version.number(), version);
        current.put(key, version);
        return new Answer.Written(version.number(), bytes.length);
    }

    public synchronized Optional<byte[]> get(String key) {
        return Optional.ofNullable(current.get(key)).map(Version::bytes);
    }

    public synchronized Answer answer(Effect effect) {
        return switch (effect) {
            case Effect.Open(var key) -> lookUp(key);
            case Effect.Stat(var key) -> lookUp(key);
            case Effect.Read read ->
                new Answer.Bytes(MemorySegment.ofArray(bytesOf(read)).asSlice(read.offset(), read.length()));
            case Effect.Refetch(var read) -> answer(read);
            case Effect.Look _ -> new Answer.Proceed();
            case Effect.Fork _ -> throw new IllegalArgumentException("a fork is not about objects");
            case Effect.List list -> list(list);
            case Effect.Write(var key, var bytes, var condition, var _, var _, var _) ->
                holds(key, condition) ? put(key, bytes.toByteArray()) : new Answer.ConditionFailed();
            case Effect.Append(var key, var bytes) -> {
                byte[] before = get(key).orElse(new byte[0]);
                byte[] after = Arrays.copyOf(before, before.length + bytes.size());
                bytes.copyTo(after, before.length);
                yield put(key, after);
            }
            case Effect.Delete(var key, var condition) ->
                holds(key, condition) ? delete(key) : new Answer.ConditionFailed();
        };
    }

    private Answer lookUp(String key) {
        Version version = current.get(key);
        return version == null
                ? new Answer.Missing()
                : new Answer.Found(version.number(), version.bytes().length, version.modifiedMillis());
    }

    private Answer list(Effect.List list) {
        var entries = new TreeMap<String, Answer.Listing.Entry>();
        if (list.asFolder()) {
            buckets.forEach(bucket -> entries.put(bucket, new Answer.Listing.Entry(bucket, 0, 0)));
        }
        if (!list.asFolder() || !list.prefix().isEmpty()) {
            current.tailMap(list.after(), false).entrySet().stream()
                    .filter(object -> object.getKey().startsWith(list.prefix()))
                    .limit(list.limit())
                    .map(object -> new Answer.Listing.Entry(
                            object.getKey(),
                            object.getValue().number(),
                            object.getValue().bytes().length))
                    .forEach(entry -> entries.put(entry.key(), entry));
        }
        return new Answer.Listing(entries.tailMap(list.after(), false).values().stream()
                .filter(entry -> entry.key().startsWith(list.prefix()))
                .limit(list.limit())
                .toList());
    }

    private Answer delete(String key) {

        Answer.Written tombstone = put(key, new byte[0]);
        current.remove(key);
        return tombstone;
    }

    private boolean holds(String key, Condition condition) {
        return switch (condition) {
            case Condition.Always _ -> true;
            case Condition.IfAbsent _ -> !current.containsKey(key);
            case Condition.IfVersion(var wanted) ->
                lookUp(key) instanceof Answer.Found found && found.version() == wanted;
        };
    }

    private byte[] bytesOf(Effect.Read read) {
        return Objects.requireNonNull(
                        versions.getOrDefault(read.key(), new TreeMap<>()).get(read.version()))
                .bytes();
    }
}
