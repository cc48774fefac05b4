package dev.driftwood.store.listing;

import static java.util.stream.Collectors.groupingBy;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Concurrently;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.peer.ShardSweep;
import dev.driftwood.store.wire.Scan;
import dev.driftwood.store.wire.Scanned;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Asks the shards of some names, and no others, which of those names have objects. */
record ObjectExistenceCheck(ShardScanner scanner, Function<KeyHash, ShardId> shardOf) {
    /** With names of the greatest length, a reply is then about as large as that of any other scan. */
    private static final int MAX_BATCH_BYTES = 32 << 10;

    private record Hashed(ByteString name, KeyHash hash) {}

    /** @param like says what counts as an object */
    Map<ByteString, Scanned.Entry> find(Collection<ByteString> names, Scan like, Deadline deadline) {
        Map<ByteString, Scanned.Entry> found = new ConcurrentHashMap<>();
        Collection<List<Hashed>> byShard = names.stream()
                .map(name -> new Hashed(name, KeyHash.of(name.toByteArray())))
                .collect(groupingBy(name -> shardOf.apply(name.hash())))
                .values();
        Concurrently.forEach(byShard, ShardSweep.SHARDS_AT_ONCE, ofOneShard -> {
            List<Hashed> left = ofOneShard.stream()
                    .sorted(Comparator.comparingLong(name -> name.hash().value()))
                    .toList();
            while (!left.isEmpty()) {
                left = left.subList(askAboutFirst(left, like, found, deadline), left.size());
            }
        });
        return found;
    }

    /** Returns how many of the names were answered for. A shard that has split answers only for those in its own half. */
    private int askAboutFirst(List<Hashed> names, Scan like, Map<ByteString, Scanned.Entry> found, Deadline deadline) {
        Scan.Builder scan = like.toBuilder().clearDelimiter().clearAfter().setLimit(Integer.MAX_VALUE);
        for (int i = 0, bytes = 0; i < names.size() && bytes < MAX_BATCH_BYTES; i++) {
            scan.addNames(names.get(i).name());
            bytes += names.get(i).name().size();
        }
        Scanned reply = scanner.scan(names.getFirst().hash(), scan.build(), deadline);
        reply.getEntriesList().forEach(entry -> found.put(entry.getName(), entry));
        int reached = reply.getMore()
                ? scan.getNamesList().indexOf(reply.getEntriesList().getLast().getName()) + 1
                : scan.getNamesCount();
        return (int) names.stream()
                .limit(reached)
                .filter(name -> name.hash().value() <= reply.getLastHash())
                .count();
    }
}
