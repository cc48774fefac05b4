package dev.driftwood.replication.revival;

import static java.util.stream.Collectors.toSet;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.Role;
import dev.driftwood.replication.map.Shard;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.state.SplitState;
import dev.driftwood.replication.wire.Family;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Picks the newest copy for each range of hashes that no group can serve, as a pure function of a {@link RevivalSurvey}.
 *
 * <p>A shard always splits in the middle, so the shards of all times form one binary tree under each founding shard. The
 * walk goes down it. A shard that can go on is left alone, and has the splits that its own log says. One that cannot has
 * every split that anybody knows of. A split too many costs nothing, since each half then finds its newest copy by itself.
 */
final class RevivalPlanner {
    /** The map's group comes first, since an heir may need it to join. */
    private static final int FIRST_ROUND = Integer.MIN_VALUE;

    /** A shard has a higher number than its ancestors, and began with all that they had of its keys. */
    private static final Comparator<GroupCopy> BY_AGE = Comparator.comparingInt(GroupCopy::epoch)
            .thenComparingInt(copy -> copy.group().value())
            .thenComparing(GroupCopy::end);

    private final RevivalSurvey survey;
    private final ClusterMap map;
    private final RecoveryEpoch epoch;
    private final Set<GroupId> mayBeEmpty;
    private final Set<GroupCopy> damaged;
    private final Map<GroupId, RevivalPlan.Preference> preferences;
    private final NavigableMap<Long, ShardId> mapped = new TreeMap<>();
    private final NavigableSet<Long> boundaries = new TreeSet<>();
    private final Map<GroupId, RevivalPlan.Step> steps = new LinkedHashMap<>();
    private final List<GroupId> withoutCopy = new ArrayList<>();
    private final Map<GroupId, RevivalPlan.Choice> choices = new LinkedHashMap<>();

    private RevivalPlanner(
            RevivalSurvey survey,
            RecoveryEpoch epoch,
            Set<GroupId> mayBeEmpty,
            Set<GroupCopy> damaged,
            Map<GroupId, RevivalPlan.Preference> preferences) {
        this.damaged = damaged;
        this.preferences = preferences;
        this.survey = survey;
        this.map = survey.map();
        this.epoch = epoch;
        this.mayBeEmpty = mayBeEmpty;
        map.shards().forEach(shard -> mapped.put(shard.firstHash(), shard.id()));
        boundaries.addAll(mapped.keySet());
        survey.copies().flatMap(GroupCopy::boundaries).forEach(boundaries::add);
    }

    /**
     * @param mayBeEmpty the groups that begin again with nothing, if no copy of them is left
     * @param preferences the operator's answers to the choices of an earlier plan
     */
    static RevivalPlan plan(
            RevivalSurvey survey,
            RecoveryEpoch epoch,
            Set<NodeId> banned,
            Set<GroupId> mayBeEmpty,
            Set<GroupCopy> damaged,
            Map<GroupId, RevivalPlan.Preference> preferences) {
        var planner = new RevivalPlanner(survey, epoch, mayBeEmpty, damaged, preferences);
        planner.visitAll();
        List<RevivalPlan.Step> ordered = planner.steps.values().stream()
                .sorted(Comparator.comparingInt(RevivalPlan.Step::round))
                .toList();
        return new RevivalPlan(
                epoch,
                banned,
                ordered,
                List.copyOf(planner.withoutCopy),
                Set.copyOf(damaged),
                List.copyOf(planner.choices.values()));
    }

    private void visitAll() {
        Set<GroupId> shards = Set.copyOf(mapped.values());
        for (GroupPlacement group : map.groups()) {
            GroupId id = group.id();
            if (!shards.contains(id) && survey.electableCopyOf(id).isEmpty() && !survey.isAboutToBegin(id)) {
                revive(id, survey.copiesOf(id), Family.getDefaultInstance(), FIRST_ROUND);
            }
        }
        for (Shard shard : map.shards().reversed()) {
            map.foundingRangeOf(shard.id()).ifPresent(range -> visit(List.of(shard.id()), range));
        }
    }

    /**
     * @param line a shard, after all of its ancestors
     * @param whole the hashes that it began with
     */
    private void visit(List<ShardId> line, HashRange whole) {
        ShardId shard = line.getLast();
        Optional<GroupCopy> serving = survey.electableCopyOf(shard).filter(copy -> hasTheMapsSplits(copy, whole));
        if (serving.isPresent()) {
            for (HashRange range = whole; hasSplit(serving.get(), range); range = range.lowerHalf()) {
                ShardId child = childOf(shard, range);
                // A split that is not complete is the parent's own to finish, or to drop.
                if (survey.hasRun(child)
                        || serving.get().splits().splits().stream()
                                .anyMatch(split -> split.child().equals(child))) {
                    visit(extend(line, child), range.upperHalf());
                }
            }
        } else if (!survey.isAboutToBegin(shard) || isDivided(whole, boundaries)) {
            reviveWithChildren(line, whole);
        }
    }

    /** Children come in an earlier round, because a parent that goes on replaces the copies that still have their keys. */
    private void reviveWithChildren(List<ShardId> line, HashRange whole) {
        Family.Builder family = Family.newBuilder();
        HashRange range = whole;
        for (; isDivided(range, boundaries); range = range.lowerHalf()) {
            ShardId child = childOf(line.getLast(), range);
            visit(extend(line, child), range.upperHalf());
            CommittedMembers members = membersOf(child, line);
            family.addChildrenBuilder()
                    .setGroup(child.value())
                    .setRange(SplitState.encode(range.upperHalf()))
                    .addAllFounders(members.voters().stream()
                            .sorted()
                            .map(NodeId::toString)
                            .toList())
                    .setRosterIndex(members.index());
        }
        if (line.size() > 1 || family.getChildrenCount() > 0) {
            family.setRange(SplitState.encode(range));
        }
        var first = new KeyHash(range.first());
        Stream<GroupCopy> copies = line.stream()
                .flatMap(survey::copiesOf)
                .filter(copy -> copy.splits().hasRowsOf(first));
        revive(line.getLast(), copies, family.build(), -line.size());
    }

    private void revive(GroupId group, Stream<GroupCopy> copies, Family family, int round) {
        List<GroupCopy> ranked = copies.sorted(byMeritFor(group).reversed()).toList();
        Optional<GroupCopy> source = ranked.isEmpty() ? Optional.empty() : Optional.of(pick(group, ranked));
        source.map(GroupCopy::holder)
                .or(() -> mayBeEmpty.contains(group) ? anyStorageNode(group) : Optional.empty())
                .ifPresentOrElse(
                        heir -> steps.put(group, new RevivalPlan.Step(group, heir, source, family, round)),
                        () -> withoutCopy.add(group));
    }

    /** While a choice is open, the sound copy stands in the plan, so that it is checked before it is offered. */
    private GroupCopy pick(GroupId group, List<GroupCopy> ranked) {
        GroupCopy newest = ranked.getFirst();
        // A later epoch has given up all that it did not begin with.
        GroupCopy sound = ranked.stream()
                .filter(copy -> copy.epoch() == newest.epoch() && !damaged.contains(copy))
                .findFirst()
                .orElse(newest);
        if (BY_AGE.compare(sound, newest) == 0) {
            return sound;
        }
        if (!preferences.containsKey(group)) {
            choices.put(group, new RevivalPlan.Choice(group, newest, sound));
        }
        return preferences.get(group) == RevivalPlan.Preference.DAMAGED ? newest : sound;
    }

    /** Of copies with the same log, a voter's disk is sure to have the files. */
    private Comparator<GroupCopy> byMeritFor(GroupId group) {
        return BY_AGE.thenComparing(GroupCopy::holder, byClaimTo(group));
    }

    private Comparator<NodeId> byClaimTo(GroupId group) {
        Set<String> voters = map.holders(group).stream().map(NodeId::name).collect(toSet());
        List<NodeId> wanted = map.group(group).map(GroupPlacement::wanted).orElse(List.of());
        return Comparator.<NodeId, Boolean>comparing(node -> voters.contains(node.name()))
                .thenComparing(wanted::contains)
                .thenComparing(Comparator.naturalOrder());
    }

    private Optional<NodeId> anyStorageNode(GroupId group) {
        return survey.nodes().keySet().stream()
                .filter(node -> map.memberNamed(node.name())
                        .filter(member -> member.role() == Role.STORAGE)
                        .isPresent())
                .max(byClaimTo(group));
    }

    /** Where a parent sends those who ask for a child's keys, and what it tells the map of that child. */
    private CommittedMembers membersOf(ShardId child, List<ShardId> ancestors) {
        return Optional.ofNullable(steps.get(child))
                .map(step -> new CommittedMembers(epoch.firstIndex(), Set.of(step.heir()), Set.of()))
                .or(() -> survey.electableCopyOf(child).map(GroupCopy::members))
                .filter(members -> !members.voters().isEmpty())
                .or(() -> survey.copiesOf(ancestors.getLast())
                        .flatMap(copy -> copy.splits().family().getChildrenList().stream())
                        .filter(recorded -> recorded.getGroup() == child.value())
                        .map(recorded -> SplitState.splitOf(recorded).founders())
                        .findFirst())
                .orElseGet(() -> extend(ancestors, child).reversed().stream()
                        .flatMap(shard -> map.group(shard).stream())
                        .map(group -> new CommittedMembers(0, Set.copyOf(group.voters()), Set.of()))
                        .findFirst()
                        .orElseThrow());
    }

    /** A shard whose disks have all been put back may not. Nobody then serves what the map sends to its child. */
    private boolean hasTheMapsSplits(GroupCopy copy, HashRange range) {
        return !isDivided(range, mapped.navigableKeySet())
                || (hasSplit(copy, range) && hasTheMapsSplits(copy, range.lowerHalf()));
    }

    private static boolean hasSplit(GroupCopy copy, HashRange range) {
        return copy.boundaries().anyMatch(first -> first == range.upperHalf().first());
    }

    private static boolean isDivided(HashRange range, NavigableSet<Long> boundaries) {
        return !boundaries.subSet(range.first(), false, range.last(), true).isEmpty();
    }

    private ShardId childOf(ShardId parent, HashRange range) {
        return mapped.getOrDefault(range.upperHalf().first(), SplitState.childOf(parent, range));
    }

    private static List<ShardId> extend(List<ShardId> line, ShardId child) {
        return Stream.concat(line.stream(), Stream.of(child)).toList();
    }
}
