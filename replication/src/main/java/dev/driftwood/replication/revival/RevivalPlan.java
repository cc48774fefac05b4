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
 * @param damaged copies that failed their check
 * @param choices what the operator must decide before any step is taken
 */
public record RevivalPlan(
        RecoveryEpoch epoch,
        Set<NodeId> banned,
        List<Step> steps,
        List<GroupId> withoutCopy,
        Set<GroupCopy> damaged,
        List<Choice> choices) {
    /** The newest copy of a group is damaged, and the newest sound one is older. Either loses something that the other has. */
    public record Choice(GroupId group, GroupCopy damaged, GroupCopy sound) {
        /** In words, for an operator. */
        public String describe() {
            return "%s: on %s, %s is damaged, and loses %s. On %s, %s is sound but older, and loses %s"
                    .formatted(
                            group,
                            damaged.holder().name(),
                            damaged.entry().getFolder(),
                            lossOf(group, damaged, true),
                            sound.holder().name(),
                            sound.entry().getFolder(),
                            lossOf(group, sound, false));
        }
    }

    /** Which copy of a {@link Choice} the operator has named. */
    public enum Preference {
        DAMAGED,
        SOUND
    }

    /**
     * One group begins the new epoch, with {@code heir} as its only voter.
     *
     * @param source one of the heir's copies, of this group or of an ancestor. Without one it begins empty
     * @param family its range and its children
     * @param round steps of one round may be taken at once
     */
    public record Step(GroupId group, NodeId heir, Optional<GroupCopy> source, Family family, int round) {}

    /** In words, for an operator. */
    public String lossOf(Step step) {
        return step.source()
                .map(copy -> lossOf(step.group(), copy, damaged.contains(copy)))
                .orElse("everything");
    }

    private static String lossOf(GroupId group, GroupCopy copy, boolean isDamaged) {
        String later = copy.group().equals(group)
                ? "any write after entry " + copy.end().index()
                : "every write since it was split off " + copy.group();
        return isDamaged ? later + ", its damaged rows, and any write that needs those" : later;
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
