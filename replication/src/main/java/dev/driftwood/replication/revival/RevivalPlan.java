package dev.driftwood.replication.revival;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.wire.Family;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a revival does.
 *
 * @param banned the members that may never take part again, once any step is taken
 * @param steps in the order in which they are taken
 * @param withoutCopy groups that cannot go on, and stay down because no node has anything of them
 * @param damaged copies that failed their check. One is a source only if it has a donor, or its epoch has no sound copy
 */
public record RevivalPlan(
        RecoveryEpoch epoch, Set<NodeId> banned, List<Step> steps, List<GroupId> withoutCopy, Set<GroupCopy> damaged) {
    /**
     * One group begins the new epoch, with {@code heir} as its only voter.
     *
     * @param source one of the heir's copies, of this group or of an ancestor. Without one it begins empty
     * @param donor an older, sound copy that gives a damaged source its lost values back
     * @param family its range and its children
     * @param round steps of one round may be taken at once
     */
    public record Step(
            GroupId group,
            NodeId heir,
            Optional<GroupCopy> source,
            Optional<GroupCopy> donor,
            Family family,
            int round) {
        /** In words, for an operator. */
        public String loss() {
            return source.map(copy -> copy.group().equals(group)
                            ? "any write after entry " + copy.end().index()
                            : "every write since it was split off " + copy.group())
                    .orElse("everything");
        }
    }

    /** In words, for an operator. */
    public String lossOf(Step step) {
        if (step.donor().isPresent()) {
            return step.loss() + ", and damaged objects that are newer than the copy on "
                    + step.donor().get().holder().name();
        }
        return step.loss()
                + (step.source().filter(damaged::contains).isPresent()
                        ? ", its damaged rows, and any write that needs those"
                        : "");
    }

    public Stream<GroupCopy> sources() {
        return steps.stream().flatMap(step -> step.source().stream());
    }

    public List<GroupId> revived() {
        return steps.stream()
                .map(Step::group)
                .sorted(Comparator.comparingInt(GroupId::value))
                .toList();
    }
}
