package dev.driftwood.replication.revival;

import static java.util.stream.Collectors.toSet;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.state.SplitState;
import dev.driftwood.replication.wire.CopyEntry;
import dev.driftwood.replication.wire.EntryId;
import dev.driftwood.replication.wire.Family;
import dev.driftwood.replication.witness.LogPosition;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** One copy of a group's state and log, which has at least one entry. */
public record GroupCopy(NodeId holder, CopyEntry entry) {
    public GroupId group() {
        return GroupId.of(entry.getGroup());
    }

    public LogPosition end() {
        return positionOf(entry.getEnd());
    }

    static LogPosition positionOf(EntryId id) {
        return new LogPosition(id.getTerm(), id.getIndex());
    }

    int epoch() {
        return RecoveryEpoch.of(end().index()).number();
    }

    SplitState splits() {
        return new SplitState(entry.getApplied().getFamily());
    }

    CommittedMembers members() {
        return ReplicaDatabase.rosterOf(entry.getApplied());
    }

    /** The hashes at which it knows a shard to begin, by its state or by the rest of its log. */
    Stream<Long> boundaries() {
        Family family = splits().family();
        return Stream.of(
                        Stream.of(splits().range()).filter(_ -> family.hasRange()),
                        family.getChildrenList().stream().map(child -> SplitState.decode(child.getRange())),
                        entry.getSplittingList().stream()
                                .map(range -> SplitState.decode(range).upperHalf()))
                .flatMap(ranges -> ranges.map(HashRange::first));
    }

    /** A shard that V37 revived while it was frozen still needs a majority of its child's founders. */
    List<Set<NodeId>> electorates() {
        return Stream.concat(
                        entry.getElectoratesList().stream()
                                .map(voters -> voters.getVotersList().stream()
                                        .map(NodeId::parse)
                                        .collect(toSet())),
                        splits().pending().stream()
                                .map(split -> split.founders().voters())
                                .filter(founders -> !founders.equals(members().voters())))
                .toList();
    }

    /** Whether its log has the entry that brought in the map's voters, or a later such entry. */
    boolean hasHeardOf(GroupPlacement placement) {
        long reported = placement.votersIndex();
        return entry.getApplied().getIndex() >= reported ? members().index() >= reported : end().index() >= reported;
    }
}
