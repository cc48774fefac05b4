package dev.driftwood.replication.revival;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.ParallelPeerQuery;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.wire.CopyEntry;
import dev.driftwood.replication.wire.Fence;
import dev.driftwood.replication.wire.NodeInventory;
import dev.driftwood.replication.wire.Restart;
import dev.driftwood.replication.wire.RevivalRecord;
import dev.driftwood.replication.wire.RollCall;
import dev.driftwood.replication.wire.RollCallReply;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * An operator's last resort, for groups that cannot go on: each begins a new {@link RecoveryEpoch} from the newest copy
 * that is left, whose holder becomes its only voter and is copied from as usual. It accepts the loss of whatever that
 * copy lacks, so nothing ever does this by itself.
 *
 * <pre>
 * 1. Attendance   every storage node answers, or is named by the operator
 * 2. Survey       each lists every copy that it has, and the RevivalPlanner picks from them. Each
 *                 pick is read against its checksums, and the plan is made again if one is damaged.
 *                 Only the operator chooses between a damaged copy and an older, sound one
 * 3. Fence        each saves the epoch and the ban, and sets its replicas of those groups aside
 * 4. Restart      the plan is made again from what the fences found, and each heir takes up its copy
 * </pre>
 *
 * <p>Why it does no further harm. Steps 1 and 2 change nothing. After 3, every replica of a planned group is either on a
 * banned disk or replaced by an empty one that votes only in the new epoch, so no old replica goes on beside the new one, and
 * no copy changes any more. No copy is deleted until its group is whole again, so a revival that is cut short anywhere can be
 * repeated, and finds all that this one did. Any two revivals at once need the same nodes, which obey only the later.
 */
public record Revival(Transport transport, MapCache maps, InstantSource time) {
    public static final Rpc<RollCall, RollCallReply> ROLL_CALL =
            Rpc.of("revival.roll-call", TrafficClass.CONTROL, RollCall.parser(), RollCallReply.parser());
    public static final Rpc<Empty, NodeInventory> INVENTORY =
            Rpc.of("revival.inventory", TrafficClass.CONTROL, Empty.parser(), NodeInventory.parser());
    public static final Rpc<CopyEntry, BoolValue> VERIFY =
            Rpc.of("revival.verify", TrafficClass.CONTROL, CopyEntry.parser(), BoolValue.parser());
    public static final Rpc<Fence, NodeInventory> FENCE =
            Rpc.of("revival.fence", TrafficClass.CONTROL, Fence.parser(), NodeInventory.parser());
    public static final Rpc<Restart, Empty> RESTART =
            Rpc.of("revival.restart", TrafficClass.CONTROL, Restart.parser(), Empty.parser());

    /**
     * @param goneForGood the names of the members whose disks are lost
     * @param mayBeEmpty the groups that begin again with nothing, if no copy of them is left
     * @param preferences which copy to take of each group that has a {@link RevivalPlan.Choice}
     * @param isDryRun only the plan is wanted
     */
    public record Request(
            Set<String> goneForGood,
            Set<GroupId> mayBeEmpty,
            Map<GroupId, RevivalPlan.Preference> preferences,
            boolean isDryRun) {}

    /** See {@link dev.driftwood.replication.Groups#revive}. */
    public RevivalPlan run(Request request, Deadline deadline) throws NotApplied, OutcomeUnknown {
        RevivalParticipants attendance = RevivalParticipants.take(transport, maps, request.goneForGood(), deadline);
        RevivalSurvey survey = survey(attendance, INVENTORY, _ -> Empty.getDefaultInstance(), deadline);
        RevivalPlan plan = verifiedPlan(survey, survey.nextEpoch(time.instant()), attendance, request, deadline);
        if (!plan.choices().isEmpty()) {
            return plan;
        }
        List<NodeId> untrusted = plan.steps().stream()
                .map(RevivalPlan.Step::heir)
                .filter(heir -> !isExcused(heir, survey, plan))
                .distinct()
                .toList();
        if (!untrusted.isEmpty()) {
            throw new NotApplied(
                    untrusted + " have copies that are needed, but wait for witnesses and may be old disks."
                            + " `trust` any that was not restored. Stop any that was, and name it too");
        }
        try {
            return request.isDryRun() ? plan : apply(plan, survey, attendance, request, deadline);
        } catch (NotApplied e) {
            throw new OutcomeUnknown(String.valueOf(e.getMessage()));
        }
    }

    /** Only a dry run gets a plan that has choices. */
    private RevivalPlan verifiedPlan(
            RevivalSurvey survey,
            RecoveryEpoch epoch,
            RevivalParticipants attendance,
            Request request,
            Deadline deadline)
            throws NotApplied {
        var checked = new HashSet<GroupCopy>();
        var damaged = new HashSet<GroupCopy>();
        ParallelPeerQuery.Question<GroupCopy, Optional<GroupCopy>> findDamage = copy -> transport
                        .call(attendance.addressOf(copy.holder()), VERIFY, copy.entry(), deadline)
                        .getValue()
                ? Optional.empty()
                : Optional.of(copy);
        while (true) {
            RevivalPlan plan = RevivalPlanner.plan(
                    survey, epoch, attendance.banned(), request.mayBeEmpty(), damaged, request.preferences());
            List<GroupCopy> unchecked = plan.sources()
                    .distinct()
                    .filter(copy -> !checked.contains(copy))
                    .toList();
            if (unchecked.isEmpty()) {
                if (request.isDryRun() || plan.choices().isEmpty()) {
                    return plan;
                }
                throw new NotApplied(plan.choices().stream()
                                .map(RevivalPlan.Choice::describe)
                                .collect(joining(". ")) + ". Name each such group to --use-damaged or to --use-sound");
            }
            askAll(unchecked, findDamage, GroupCopy::holder, deadline).forEach(found -> found.ifPresent(damaged::add));
            checked.addAll(unchecked);
        }
    }

    private RevivalPlan apply(
            RevivalPlan first, RevivalSurvey before, RevivalParticipants attendance, Request request, Deadline deadline)
            throws NotApplied {
        RevivalRecord revival = RevivalRecord.newBuilder()
                .setEpoch(first.steps().isEmpty() ? 0 : first.epoch().number())
                .setAttempt(new SecureRandom().nextLong())
                .addAllBanned(first.banned().stream().map(NodeId::toString).toList())
                .build();
        var fenced = new HashSet<Integer>();
        RevivalPlan plan = first;
        do {
            plan.revived().forEach(group -> fenced.add(group.value()));
            Fence fence =
                    Fence.newBuilder().setRevival(revival).addAllGroups(fenced).build();
            RevivalSurvey after = survey(
                    attendance,
                    FENCE,
                    node -> fence.toBuilder()
                            .setNode(node.toString())
                            .setExcusesWitnesses(isExcused(node, before, first))
                            .build(),
                    deadline);
            // A group that could still go on may have written, or split, until its fence.
            plan = fenced.isEmpty() ? first : verifiedPlan(after, first.epoch(), attendance, request, deadline);
        } while (!plan.revived().stream().allMatch(group -> fenced.contains(group.value())));
        for (List<RevivalPlan.Step> round : plan.steps().stream()
                .collect(groupingBy(RevivalPlan.Step::round, TreeMap::new, Collectors.toList()))
                .values()) {
            askAll(round, step -> restart(step, revival, attendance, deadline), RevivalPlan.Step::heir, deadline);
        }
        return plan;
    }

    /**
     * Whether the node is to stop waiting for the banned as its witnesses. That clears a whole disk. So one that may be an old
     * copy is excused only if it is needed, and no group in which a banned node may have known better goes on as it is.
     */
    private static boolean isExcused(NodeId node, RevivalSurvey survey, RevivalPlan plan) {
        NodeInventory inventory = Objects.requireNonNull(survey.nodes().get(node));
        if (inventory.getIsChecked()) {
            return !plan.steps().isEmpty() || inventory.getIsWaitingForWitnesses();
        }
        List<GroupId> revived = plan.revived();
        List<GroupPlacement> hosted = survey.map().groupsOn(node);
        boolean isNeeded = plan.steps().stream().anyMatch(step -> step.heir().equals(node))
                || hosted.stream().anyMatch(group -> revived.contains(group.id()));
        return isNeeded
                && hosted.stream()
                        .filter(group -> !Collections.disjoint(group.hosts(), plan.banned()))
                        .allMatch(group -> revived.contains(group.id())
                                || plan.withoutCopy().contains(group.id()));
    }

    private Empty restart(
            RevivalPlan.Step step, RevivalRecord revival, RevivalParticipants attendance, Deadline deadline)
            throws CallFailed {
        // The map cannot name a voter that is no member.
        deadline.await(() -> step.group().equals(GroupId.MAP)
                || maps.current().member(step.heir()).isPresent());
        Restart.Builder order = Restart.newBuilder()
                .setNode(step.heir().toString())
                .setRevival(revival)
                .setGroup(step.group().value())
                .setFamily(step.family());
        step.source().map(GroupCopy::entry).ifPresent(order::setSource);
        return transport.call(attendance.addressOf(step.heir()), RESTART, order.build(), deadline);
    }

    private <Q extends MessageLite> RevivalSurvey survey(
            RevivalParticipants attendance, Rpc<Q, NodeInventory> rpc, Function<NodeId, Q> request, Deadline deadline)
            throws NotApplied {
        ParallelPeerQuery.Question<NodeId, NodeInventory> question = node -> {
            NodeInventory inventory = transport.call(attendance.addressOf(node), rpc, request.apply(node), deadline);
            if (!inventory.getNode().equals(node.toString())) {
                throw new CallFailed.Refused(inventory.getNode() + " has taken its place");
            }
            return inventory;
        };
        return new RevivalSurvey(
                attendance.map(), askAll(attendance.present().keySet(), question, node -> node, deadline));
    }

    /** A node that fails to say what it has must not pass for one that has nothing. */
    private static <K, A> Collection<A> askAll(
            Collection<K> subjects,
            ParallelPeerQuery.Question<K, A> question,
            Function<K, NodeId> nodeOf,
            Deadline deadline)
            throws NotApplied {
        var reasons = new ConcurrentHashMap<K, String>();
        Map<K, A> answers = ParallelPeerQuery.<K, A>of(subjects, subject -> {
                    try {
                        return question.putTo(subject);
                    } catch (CallFailed e) {
                        reasons.put(subject, String.valueOf(e.getMessage()));
                        throw e;
                    }
                })
                .await(_ -> false, deadline);
        if (answers.size() < subjects.size()) {
            throw new NotApplied(subjects.stream()
                    .filter(subject -> !answers.containsKey(subject))
                    .map(subject -> nodeOf.apply(subject) + ": " + reasons.getOrDefault(subject, "no answer in time"))
                    .distinct()
                    .collect(joining("; ")));
        }
        return answers.values();
    }
}
