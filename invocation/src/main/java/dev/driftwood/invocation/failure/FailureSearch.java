package dev.driftwood.invocation.failure;

import dev.driftwood.invocation.wire.FailureQuery;
import dev.driftwood.invocation.wire.FailureReport;
import dev.driftwood.invocation.wire.IndexedFailure;
import dev.driftwood.invocation.wire.SendPosition;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.store.outbox.FailurePage;
import dev.driftwood.store.outbox.Outboxes;
import dev.driftwood.store.wire.FailurePosition;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Merges a page from one machine's {@link FailureIndex} in every shard, and does without the shards that stay down. */
public record FailureSearch(GroupCalls groups, Supplier<ClusterMap> map, MachineId machine) {
    /** @param next where the next page begins. A page may be short, or empty, and still have one */
    public record Page(List<IndexedFailure> failures, Optional<SendPosition> next, int unreachableShards) {}

    public Page find(FailureQuery query, Duration patience) {
        var page = new FailurePage<IndexedFailure>(
                failure -> inPage(failure.getPosition()), query.getLimit(), FailurePage.MAX_BYTES, Optional.empty());
        var question = new Outboxes.Question<>(
                machine, FailureIndex.encode(query), FailureReport.parser(), FailureReport::getLastHash);
        var survey = new Outboxes(groups, patience).survey(map.get(), question, (_, report) -> {
            if (report.hasNext()) {
                page.endBefore(inPage(report.getNext()));
            }
            report.getFailuresList().forEach(page::offer);
            return report.getFailuresCount();
        });
        Optional<SendPosition> next = page.next()
                .map(position -> SendPosition.newBuilder()
                        .setTimeMillis(position.getWrittenMillis())
                        .setSeed(position.getSerial())
                        .build());
        return new Page(page.events(), next, survey.unreachableShards());
    }

    private static FailurePosition inPage(SendPosition position) {
        return FailurePage.position(position.getTimeMillis(), position.getSeed(), 0);
    }
}
