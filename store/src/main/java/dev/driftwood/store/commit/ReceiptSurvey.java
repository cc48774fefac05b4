package dev.driftwood.store.commit;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.wire.FormerRounds;
import dev.driftwood.store.wire.ListReceipts;
import dev.driftwood.store.wire.Receipt;
import dev.driftwood.store.wire.ReceiptPage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * A home's question to a shard after a revival: what is left there of what its transactions wrote?
 *
 * @param homes the hashes that lead to that home
 * @param leastSeries it does not matter whether receipts of a lower one have expired
 * @param belowSeries only transactions of a lower series count
 * @param leastSequence receipts with a lower one are not wanted
 * @param deadlines gives one for each call to a shard
 */
public record ReceiptSurvey(
        HashRange homes, long leastSeries, long belowSeries, long leastSequence, Supplier<Deadline> deadlines) {
    /** @param size of the version, if an append made it */
    public record Written(String name, long version, OptionalLong size) {}

    /**
     * @param lastHash the last that the shard has answered for
     * @param expiredLife the longest life of a wanted receipt that has expired, or zero
     */
    public record Answer(long lastHash, Duration expiredLife) {}

    /** It may be called on several threads at once, and be told of a write more than once. */
    @FunctionalInterface
    public interface Visitor {
        /** @param label as in the {@link ReceiptRequest} */
        void visit(ByteString label, List<Written> writes);
    }

    FormerRounds transactions() {
        return FormerRounds.newBuilder()
                .setFirstHome(homes.first())
                .setLastHome(homes.last())
                .setBelowSeries(belowSeries)
                .build();
    }

    Answer run(ShardPort shards, StagedRowResolver rows, KeyHash shard, Visitor visitor) {
        ListReceipts.Builder query = ListReceipts.newBuilder()
                .setOf(transactions())
                .setLeastSeries(leastSeries)
                .setLeastSequence(leastSequence);
        while (true) {
            ReceiptPage page = shards.listReceipts(shard, query.build(), deadlines.get());
            if (page.getStagedCount() > 0) {
                rows.newWait().awaitEnds(page.getStagedList(), deadlines.get());
                continue;
            }
            var byLabel = new LinkedHashMap<ByteString, List<Written>>();
            page.getReceiptsList()
                    .forEach(receipt -> byLabel.computeIfAbsent(receipt.getLabel(), _ -> new ArrayList<>())
                            .add(writeOf(receipt)));
            var _ = shards.inParallel(List.copyOf(byLabel.entrySet()), found -> {
                visitor.visit(found.getKey(), found.getValue());
                return found;
            });
            if (page.getNext().isEmpty()) {
                return new Answer(page.getLastHash(), Duration.ofMillis(page.getExpiredLifeMillis()));
            }
            query.setFrom(page.getNext());
        }
    }

    private static Written writeOf(Receipt receipt) {
        return new Written(
                receipt.getName(),
                receipt.getVersion(),
                receipt.hasSize() ? OptionalLong.of(receipt.getSize()) : OptionalLong.empty());
    }
}
