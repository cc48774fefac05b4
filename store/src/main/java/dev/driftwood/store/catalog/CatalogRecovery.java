package dev.driftwood.store.catalog;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.GroupRecipient;
import dev.driftwood.store.wire.CatalogInstall;
import dev.driftwood.store.wire.CatalogState;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides what the catalog is after its primary has been revived, before any node takes that primary's word.
 *
 * <p><b>Why it is decided once.</b> The primary is first given what the mirrors have. Then every segment is written again in the
 * new era, on condition that it is unchanged, so of several nodes that try, one wins. Each segment then has a higher revision than
 * any that was lost. So it replaces what any node or mirror remembers, and nothing that was given up can come back.
 *
 * <p>No node's own copy takes part, since that may be from before the whole cluster was restored.
 */
record CatalogRecovery(GroupCalls groups) {
    /** The shards are revived just after the map's group. */
    private static final Duration PATIENCE_WITH_REVIVED_MIRRORS = Duration.ofSeconds(2);

    /** Nothing is lost in the first era, whose least revision is 0. */
    static boolean isDecided(CatalogState primary) {
        return Collections.min(primary.getRevisionsList()) >= primary.getLeastNewRevision();
    }

    /** A mirror that was revived may lack changes that it had confirmed, until it has been brought up to the primary. */
    static boolean hasLostNothing(CatalogState mirror) {
        return mirror.getMendedAfterRevival() >= revivalOf(mirror);
    }

    static int revivalOf(CatalogState group) {
        return RecoveryEpoch.of(group.getLeastNewRevision()).revival();
    }

    /** Returns the primary's revisions once it is decided, by this node or by another. */
    CatalogState decide(Deadline deadline) throws NotApplied {
        var draft = new CatalogReplication(groups);
        CatalogState primary = draft.revisionsAt(CatalogQuorums.PRIMARY, deadline);
        if (Collections.max(primary.getRevisionsList()) < primary.getLeastNewRevision()) {
            gatherFromMirrors(draft, deadline);
            draft.push(CatalogQuorums.PRIMARY, primary, draft.copy(), deadline);
        }
        while (true) {
            primary = draft.revisionsAt(CatalogQuorums.PRIMARY, deadline);
            if (isDecided(primary)) {
                return primary;
            }
            if (deadline.hasPassed()) {
                throw new NotApplied("the map's group was revived, and has yet to write the catalog again");
            }
            rewriteSome(primary, deadline);
        }
    }

    private static void gatherFromMirrors(CatalogReplication draft, Deadline deadline) throws NotApplied {
        var poll = CatalogReplication.poll(CatalogQuorums.MIRRORS, mirror -> draft.revisionsAt(mirror, deadline));
        var _ = poll.await(
                answers -> answers.values().stream()
                                .filter(CatalogRecovery::hasLostNothing)
                                .count()
                        >= CatalogQuorums.MIRRORS_TO_READ,
                deadline.atMost(PATIENCE_WITH_REVIVED_MIRRORS)
                        .atMost(deadline.remaining().dividedBy(2)));
        Map<GroupRecipient, CatalogState> mirrors =
                poll.await(answers -> CatalogQuorums.isReadQuorum(answers.keySet()), deadline);
        if (!CatalogQuorums.isReadQuorum(mirrors.keySet())) {
            throw new NotApplied("the map's group was revived, and only " + mirrors.size() + " mirrors answered");
        }
        for (Map.Entry<GroupRecipient, CatalogState> mirror : mirrors.entrySet()) {
            draft.pull(mirror.getKey(), mirror.getValue(), deadline);
        }
    }

    /** One reply's worth, which is all of a catalog of the usual size. */
    private void rewriteSome(CatalogState primary, Deadline deadline) throws NotApplied {
        var calls = new CatalogReplication(groups);
        List<Integer> old = IntStream.range(0, CatalogPartition.COUNT)
                .filter(number -> primary.getRevisions(number) < primary.getLeastNewRevision())
                .boxed()
                .toList();
        CatalogInstall.Builder command = CatalogInstall.newBuilder();
        Stream.concat(
                        calls.fetch(CatalogQuorums.PRIMARY, old, deadline).stream(),
                        old.stream()
                                .filter(number -> primary.getRevisions(number) == 0)
                                .map(CatalogPartition::empty))
                .forEach(segment -> command.putExpectedRevisions(
                                segment.number(), primary.getRevisions(segment.number()))
                        .addSegments(segment.carriedOverTo(primary.getLeastNewRevision())
                                .toWire()));
        try {
            var _ = calls.install(CatalogQuorums.PRIMARY, command.build(), deadline);
        } catch (OutcomeUnknown _) {
            // The primary's revisions will tell.
        }
    }
}
