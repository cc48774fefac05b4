package dev.driftwood.replication.replica;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.map.GroupPlacement;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A leader's next step towards the members that the map wants.
 *
 * <p>Why this is safe. Each step adds or removes one voter, so any majority before it meets any majority after it. Ratis
 * 3.3.0 needs that: a leader elected in the middle of a change adopts the new voters at once, without first committing
 * the joint configuration, so after a swap the old and the new voters could each have a leader.
 *
 * <p>The other rules are for what the log only names. A newcomer is first a listener, in an entry of its own, and is
 * promoted only when it says that it is ready. The voter that it replaces leaves afterwards, so the group is never a copy
 * short. Only one that is lost goes just before: see {@link GroupReconciler}.
 */
sealed interface MembershipStep {
    /** Leaves the voters as they are. */
    record SetListeners(Set<NodeId> listeners) implements MembershipStep {}

    /** To be made only when the newcomer is ready. */
    record Promote(NodeId newcomer, Set<NodeId> voters) implements MembershipStep {}

    record Shrink(Set<NodeId> voters) implements MembershipStep {}

    static Optional<MembershipStep> next(CommittedMembers roster, GroupPlacement plan, Predicate<NodeId> isSuspect) {
        // A file must reach every listener unless it reaches a spare voter, so a dead listener could stop uploads.
        if (roster.listeners().stream().anyMatch(isSuspect)
                && roster.voters().stream().filter(isSuspect.negate()).count() <= roster.majority()) {
            return Optional.of(new SetListeners(Set.of()));
        }
        // A map that has not heard of the last change may be from before it was even wanted.
        if (!roster.voters().equals(Set.copyOf(plan.voters())) || plan.wanted().isEmpty()) {
            return Optional.empty();
        }
        List<NodeId> missing = plan.wanted().stream()
                .filter(node -> !roster.voters().contains(node))
                .toList();
        if (!missing.containsAll(roster.listeners())) {
            return Optional.of(new SetListeners(Set.of()));
        }
        boolean hasSpare = roster.voters().size() > plan.wanted().size();
        if (roster.listeners().isEmpty() && !missing.isEmpty() && !hasSpare) {
            return missing.stream().filter(isSuspect.negate()).findFirst().map(node -> new SetListeners(Set.of(node)));
        }
        var voters = new HashSet<>(roster.voters());
        voters.addAll(roster.listeners());
        if (roster.listeners().isEmpty() && hasSpare) {
            roster.voters().stream()
                    .filter(voter -> !plan.wanted().contains(voter))
                    .max(Comparator.<NodeId, Boolean>comparing(isSuspect::test)
                            .thenComparing(Comparator.naturalOrder()))
                    .ifPresent(voters::remove);
        }
        // A change that needs the dead to agree would stop the group until they came back.
        boolean hasMajority = voters.stream().filter(isSuspect.negate()).count() > voters.size() / 2;
        if (voters.equals(roster.voters()) || !hasMajority) {
            return Optional.empty();
        }
        return Optional.of(roster.listeners().stream()
                .findAny()
                .<MembershipStep>map(newcomer -> new Promote(newcomer, voters))
                .orElse(new Shrink(voters)));
    }
}
