package dev.driftwood.store.index;

import static dev.driftwood.store.shard.ShardView.ORDER;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Concurrently;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.shard.CommonPrefixRollUp;
import dev.driftwood.store.wire.IndexEntry;
import dev.driftwood.store.wire.IndexId;
import dev.driftwood.store.wire.IndexRecord;
import dev.driftwood.store.wire.RangeAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One index of a bucket. It is three {@link RangeList}s on different shards. A name is added to any two and read from any two, so
 * a reader finds it, and neither needs any single shard. Names are whole: {@code BUCKET/KEY}. Thread-safe.
 *
 * <p>Calls throw {@link IndexGone} or a {@link StoreException}.
 */
public final class NameIndex {
    private static final int COPIES = 3;
    private static final int MAJORITY = 2;

    /** An index of a {@link FolderNamePattern} is mostly empty and often asked, so its folders are hashed over this many lists. */
    private static final int FOLDER_PARTITIONS = 1024;

    private static final int PARTITIONS_AT_ONCE = 16;
    private static final Duration HEDGE_AFTER = Duration.ofMillis(200);

    private final RangeCalls calls;
    private final RangeCache cache;
    private final IndexId id;
    private final IndexRecord record;

    NameIndex(RangeCalls calls, RangeCache cache, String bucket, IndexRecord record) {
        this.calls = calls;
        this.cache = cache;
        this.id = IndexId.newBuilder()
                .setBucket(bucket)
                .setGeneration(record.getGeneration())
                .build();
        this.record = record;
    }

    public String bucket() {
        return id.getBucket();
    }

    IndexId id() {
        return id;
    }

    public IndexRecord record() {
        return record;
    }

    /** Whether every name that begins like this belongs in the index. */
    public boolean covers(String prefix) {
        return partitionOf(prefix).isPresent();
    }

    /** Adds those of the names that it covers, for writes that were admitted by this revision of the catalog. */
    public void add(Collection<ByteString> names, long revision, Deadline deadline) {
        change(names, revision, MAJORITY, (list, entries) -> list.add(entries, deadline));
    }

    /** Removes the names, except those that have been added with this revision or a later one. */
    public void remove(Collection<ByteString> names, long revision, Deadline deadline) {
        change(names, revision - 1, COPIES, (list, entries) -> list.remove(entries, deadline));
    }

    /** The names from {@code start} on, and one for each common prefix. There are fewer than the limit only if there are no more. */
    public List<ByteString> read(CommonPrefixRollUp rollUp, ByteString start, int limit, Deadline deadline) {
        Map<ByteString, ByteString> byEntry = new TreeMap<>(ORDER);
        ask(partitionOf(rollUp.prefix()).orElseThrow(), MAJORITY, list -> list.read(rollUp, start, limit, deadline))
                .forEach(names -> names.forEach(
                        name -> byEntry.put(rollUp.commonPrefixOf(name).orElse(name), name)));
        return byEntry.values().stream().limit(limit).toList();
    }

    private void change(
            Collection<ByteString> names, long value, int needed, BiConsumer<RangeList, List<IndexEntry>> change) {
        Map<Integer, List<IndexEntry>> partitions = new HashMap<>();
        names.stream()
                .sorted(ORDER)
                .forEachOrdered(name -> partitionOf(name.toStringUtf8())
                        .ifPresent(partition -> partitions
                                .computeIfAbsent(partition, _ -> new ArrayList<>())
                                .add(IndexEntry.newBuilder()
                                        .setName(name)
                                        .setValue(value)
                                        .build())));
        Concurrently.forEach(partitions.entrySet(), PARTITIONS_AT_ONCE, partition -> {
            var _ = ask(partition.getKey(), needed, list -> {
                change.accept(list, partition.getValue());
                return list;
            });
        });
    }

    private Optional<Integer> partitionOf(String name) {
        return record.getFolderShape().isEmpty()
                ? Optional.of(0)
                : FolderNamePattern.folderAround(name, record.getFolderShape())
                        .map(folder -> Math.floorMod(KeyHash.of(folder).value(), FOLDER_PARTITIONS));
    }

    /** Asks as many copies as are needed, and another if one of them fails or is slow. */
    private <T> List<T> ask(int partition, int needed, Function<RangeList, T> call) {
        var replies = new ExecutorCompletionService<T>(Thread::startVirtualThread);
        int firstCopy = ThreadLocalRandom.current().nextInt(COPIES);
        IntConsumer begin = nth -> {
            var _ = replies.submit(() -> call.apply(listOf(partition, (firstCopy + nth) % COPIES)));
        };
        IntStream.range(0, needed).forEach(begin);
        List<T> answers = new ArrayList<>();
        for (int asked = needed, failed = 0; answers.size() < needed; ) {
            Future<T> reply = next(replies, asked < COPIES);
            if (reply != null && reply.state() == Future.State.SUCCESS) {
                answers.add(reply.resultNow());
            } else if (reply != null && ++failed > COPIES - needed) {
                throw reply.exceptionNow() instanceof RuntimeException known
                        ? known
                        : new IllegalStateException(reply.exceptionNow());
            } else if (asked < COPIES) {
                begin.accept(asked++);
            }
        }
        return answers;
    }

    /** Each call ends by its own deadline. */
    private <T> @Nullable Future<T> next(CompletionService<T> replies, boolean mayHedge) {
        try {
            return mayHedge ? replies.poll(HEDGE_AFTER.toNanos(), TimeUnit.NANOSECONDS) : replies.take();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new StoreException.Unavailable("the wait for the index of " + bucket() + " was interrupted", e);
        }
    }

    private RangeList listOf(int partition, int copy) {
        return new RangeList(
                calls,
                cache,
                level -> RangeAddress.newBuilder()
                        .setIndex(id)
                        .setRevival(record.getRevival())
                        .setId(RangeIds.firstOf(id, partition, copy, level))
                        .build(),
                0);
    }
}
