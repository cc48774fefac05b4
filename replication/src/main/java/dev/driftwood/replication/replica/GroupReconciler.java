package dev.driftwood.replication.replica;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.wire.Status;
import dev.driftwood.replication.wire.StatusRequest;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One turn of a leader's work on its group: give up the lead if another should have it, or make the next {@link MembershipStep}. */
record GroupReconciler(ReplicaHost host, LocalReplica replica, GroupPlacement plan) {
    private static final Logger log = LoggerFactory.getLogger(GroupReconciler.class);
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

    /** A failed hand-over holds writes up, so it is not tried again at once. */
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(2);

    /** Cheap, so that an idle group costs nothing. */
    boolean hasWork() {
        CommittedMembers roster = replica.context().roster();
        return !plan.preferredLeader().equals(host.self())
                || shunsLeading()
                || !roster.listeners().isEmpty()
                || !roster.voters().equals(Set.copyOf(plan.wanted()));
    }

    void run() {
        CommittedMembers roster = replica.context().roster();
        Optional<NodeId> successor = successor(roster).filter(node -> isTimeToHandOver(node, roster));
        boolean done = successor.isPresent()
                ? handOver(successor.get())
                : MembershipStep.next(roster, plan, host.liveness()::isSuspect)
                        // A child is founded by the voters of the moment that its parent froze.
                        .filter(_ -> !replica.lineage().isFrozen())
                        .filter(_ -> !replica.isDamaged())
                        .map(move -> make(move, roster))
                        .orElse(true);
        if (!done) {
            Deadline.after(PAUSE_AFTER_FAILURE).pause(PAUSE_AFTER_FAILURE);
        }
    }

    private boolean shunsLeading() {
        return host.shunsLeading() || replica.isDamaged();
    }

    /** A leader that is well waits for a moment at which the election will be quick. A starved one would time its own lag. */
    private boolean isTimeToHandOver(NodeId successor, CommittedMembers roster) {
        return host.isUnwell()
                || replica.isDamaged()
                || (!plan.wanted().contains(host.self()) && replica.rehearsal().hasKeptALeaverWaiting(replica.term()))
                || replica.rehearsal().succeeds(successor, roster);
    }

    private Optional<NodeId> successor(CommittedMembers roster) {
        // The preferred leader must think so too, or two nodes with different maps would pass the lead to and fro.
        NodeId preferred = plan.preferredLeader();
        if (host.liveness().healthOf(preferred).mayVote()
                && !host.transport().isSlow(preferred)
                && isEligible(preferred, roster)
                && says(preferred, request().setOffersLead(true), Status::getTakesLead)) {
            return Optional.of(preferred);
        }
        boolean leaving =
                !plan.wanted().contains(host.self()) && roster.voters().equals(Set.copyOf(plan.voters()));
        if (!leaving && !shunsLeading()) {
            return Optional.empty();
        }
        boolean couldGoOn = !leaving && !replica.isDamaged() && !host.cannotLead();
        Optional<NodeId> fit = firstThatSays(
                quickestFirst(), roster, status -> status.getFitToLead() && (status.getKeepsUp() || !couldGoOn));
        if (fit.isPresent()) {
            return fit;
        } else if (host.resigned().get() && !leaving && !replica.isDamaged()) {
            // One of them must lead in a moment anyway, and an election would leave writes in doubt.
            return firstThatSays(plan.wanted(), roster, Status::getIsAtWorstSlow);
        }
        // A damaged leader can neither write nor change the members, so even a slow or a leaving voter does better.
        return replica.isDamaged()
                ? firstThatSays(roster.voters(), roster, Status::getSound)
                : firstThatSays(leaving ? plan.wanted() : List.of(), roster, Status::getSound);
    }

    private List<NodeId> quickestFirst() {
        return plan.wanted().stream()
                .filter(node -> host.liveness().healthOf(node).mayVote())
                .map(node -> Map.entry(node, host.transport().confirmationTime(node)))
                .sorted(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .toList();
    }

    private Optional<NodeId> firstThatSays(Collection<NodeId> nodes, CommittedMembers roster, Predicate<Status> yes) {
        return nodes.stream()
                .filter(node -> isEligible(node, roster) && says(node, request(), yes))
                .findFirst();
    }

    private boolean isEligible(NodeId node, CommittedMembers roster) {
        return !node.equals(host.self())
                && roster.voters().contains(node)
                && !host.liveness().isSuspect(node)
                && replica.raft().leadership().isUpToDate(node);
    }

    private boolean handOver(NodeId successor) {
        log.info("Handing the lead of {} to {}", plan.id(), successor);
        return replica.handOver(successor);
    }

    private boolean make(MembershipStep move, CommittedMembers roster) {
        return switch (move) {
            case MembershipStep.SetListeners(var listeners) -> reconfigure(roster, roster.voters(), listeners);
            // Ratis can hang while it closes a leader that has removed itself. Its successor will do it.
            case MembershipStep.Shrink(var voters) ->
                !voters.contains(host.self()) || reconfigure(roster, voters, Set.of());
            case MembershipStep.Promote(var newcomer, var voters) -> {
                boolean ready = says(newcomer, request().setPromotionFrom(roster.index()), Status::getPromotable);
                yield !ready
                        || lostLeaver(roster)
                                .map(lost -> replace(lost, newcomer, roster))
                                .orElseGet(() -> reconfigure(roster, voters, Set.of()) && removeDeadLeaver());
            }
        };
    }

    private Optional<NodeId> lostLeaver(CommittedMembers roster) {
        ClusterMap map = host.maps().current();
        return roster.voters().stream()
                .filter(voter -> !voter.equals(host.self()) && !plan.wanted().contains(voter))
                .filter(voter -> map.member(voter).filter(Member::lost).isPresent())
                .filter(lost -> canDoWithout(lost, roster))
                .findAny();
    }

    /** A lost voter may have come back, and be standing in for one whose replica is out. */
    private boolean canDoWithout(NodeId lost, CommittedMembers roster) {
        long applied = replica.applied().getIndex();
        return roster.voters().stream()
                .filter(voter -> !voter.equals(lost) && !voter.equals(host.self()))
                .allMatch(voter -> says(voter, request(), status -> status.getLastIndex() >= applied));
    }

    /**
     * The lost voter goes first. Four voters with one lost would need the newcomer, and if that were lost too, the two that are
     * left could never go on. The newcomer is still ready after the first change, since it stays a listener, and nobody else
     * has changed the members within this term.
     */
    private boolean replace(NodeId lost, NodeId newcomer, CommittedMembers roster) {
        long term = replica.term();
        var voters = new HashSet<>(roster.voters());
        voters.remove(lost);
        if (!reconfigure(roster, voters, roster.listeners())) {
            return false;
        }
        CommittedMembers shrunk = replica.context().roster();
        boolean isAsPlanned = shrunk.voters().equals(voters) && replica.term() == term;
        voters.add(newcomer);
        return !isAsPlanned || reconfigure(shrunk, voters, Set.of());
    }

    /** Four voters with one dead can spare no other, so this does not wait for the map to hear of the promotion. */
    private boolean removeDeadLeaver() {
        CommittedMembers roster = replica.context().roster();
        GroupPlacement informed = plan.withVoters(List.copyOf(roster.voters()), roster.index());
        return roster.voters().stream().noneMatch(host.liveness()::isSuspect)
                || MembershipStep.next(roster, informed, host.liveness()::isSuspect)
                        .filter(MembershipStep.Shrink.class::isInstance)
                        .map(move -> make(move, roster))
                        .orElse(true);
    }

    private boolean reconfigure(CommittedMembers from, Set<NodeId> voters, Set<NodeId> listeners) {
        // The answer about a newcomer was for this very roster, and not for a later one with the same members.
        if (!replica.context().roster().equals(from)) {
            return true;
        }
        log.info("Changing {} to voters {} and listeners {}", plan.id(), voters, listeners);
        return replica.raft().leadership().reconfigure(from, voters, listeners);
    }

    private StatusRequest.Builder request() {
        return StatusRequest.newBuilder().setGroup(plan.id().value());
    }

    private boolean says(NodeId node, StatusRequest.Builder request, Predicate<Status> yes) {
        try {
            return yes.test(
                    host.transport().call(node, LocalReplica.STATUS, request.build(), Deadline.after(STATUS_TIMEOUT)));
        } catch (CallFailed _) {
            return false;
        }
    }
}
