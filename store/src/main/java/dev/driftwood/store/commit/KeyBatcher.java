package dev.driftwood.store.commit;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.map.ShardId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/** Cuts keys into commands that each go to one shard, and each fit into a log entry with room to spare. */
final class KeyBatcher {
    private static final int MAX_KEYS = 256;
    private static final int MAX_BYTES = GroupCalls.MAX_COMMAND_BYTES / 2;

    private KeyBatcher() {}

    static <T> List<List<T>> of(Collection<T> keys, Function<T, ShardId> shardOf, ToIntFunction<T> bytesOf) {
        List<List<T>> batches = new ArrayList<>();
        for (List<T> ofOneShard : keys.stream()
                .collect(groupingBy(shardOf, LinkedHashMap::new, toList()))
                .values()) {
            batches.add(new ArrayList<>());
            int bytes = 0;
            for (T key : ofOneShard) {
                int size = bytesOf.applyAsInt(key);
                if (bytes > 0 && (bytes + size > MAX_BYTES || batches.getLast().size() == MAX_KEYS)) {
                    batches.add(new ArrayList<>());
                    bytes = 0;
                }
                batches.getLast().add(key);
                bytes += size;
            }
        }
        return batches;
    }
}
