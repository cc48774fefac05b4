package dev.driftwood.store.write;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.CommittedMembers;
import java.util.function.Predicate;

/**
 * Who must have synced a file before it is committed.
 *
 * <p><b>Why it is enough.</b> A majority of the voters must. A listener may replace any one voter, so with each
 * listener counted in there must be one copy to spare: then the next voters have a majority too, whoever leaves. This
 * closes the gap between a newcomer's check of its files and its promotion, because every file committed after the
 * roster that named it has met this rule.
 */
final class FileSyncQuorum {
    private FileSyncQuorum() {}

    static boolean isMet(CommittedMembers roster, Predicate<NodeId> hasFile) {
        long voters = roster.voters().stream().filter(hasFile).count();
        return voters > roster.majority()
                || (voters == roster.majority() && roster.listeners().stream().allMatch(hasFile));
    }
}
