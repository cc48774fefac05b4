package dev.driftwood.replication.state;

import com.google.protobuf.ByteString;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.CompletedSplit;
import dev.driftwood.replication.Messages;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.wire.Applied;
import dev.driftwood.replication.wire.Child;
import dev.driftwood.replication.wire.Command;
import dev.driftwood.replication.wire.Family;
import dev.driftwood.replication.wire.Range;
import dev.driftwood.replication.wire.Reply;
import dev.driftwood.replication.wire.SplitStep;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The rules by which a shard splits. It keeps the lower half of its hashes, and a child on the same nodes gets the upper.
 *
 * <pre>
 * parent  ... 40  41  [42 begin]  - - - frozen - - -  [43 end]  44 ...     the lower half
 *                          |                              ^
 *                          v  each replica copies itself  | the child has committed an entry
 * child                 (seed 42)  [43 a leader]  44  45 ...               the upper half
 * </pre>
 *
 * <h2>Why this is safe</h2>
 *
 * <ol>
 *   <li><b>Each hash has one log:</b> the parent's up to {@code begin}, and the child's from there. Commands and queries
 *       carry their hash, and it is checked against the very state that would act on them. So the parent does nothing
 *       for the upper half after {@code begin}, and no child exists before it. The map plays no part: a stale one costs
 *       a redirect, which proves that nothing was applied.
 *   <li><b>Every seed is the same.</b> The parent applies no command until {@code end}. So any replica that is frozen,
 *       whether it got there by the log or by a snapshot, copies the same table, under the seed that {@code begin} wrote.
 *   <li><b>The seed is not lost.</b> The parent stays frozen, and keeps its members, until the child has committed an
 *       entry, which a majority of the founders can do only with the seed on their disks. Those founders are the
 *       parent's voters, so any majority that could run the parent can finish the split.
 *   <li><b>The child is an ordinary Raft group,</b> whose seed counts as entries that were committed and compacted. A
 *       founder that slept through the split is a member with an empty log: it is sent a snapshot, and may vote
 *       meanwhile. It cannot win, because it learns who the voters are only after {@code end}, and by 3 it would need
 *       the vote of a longer log. Witnesses hear of the child's promises as of any group's, so a disk that is rolled back
 *       to before the split is found out.
 * </ol>
 *
 * Either step may be repeated, however late: each names what it expects to find.
 */
public record SplitState(Family family) {
    /** Stands in a command for the machine, when the body is a {@link SplitStep}. */
    public static final int SPLIT_STEP = 0;

    /** Changes nothing. */
    public static final Command NO_STEP = command(SplitStep.newBuilder());

    /** Any term that the child's first leader can have is at least this. */
    private static final long SEED_TERM = 1;

    /** A shard with more voters is in the middle of a move. */
    private static final int MOST_FOUNDERS = 3;

    private static final long MOST_SHARDS = 1 << 20;

    public static Command begin(HashRange range) {
        return command(SplitStep.newBuilder().setBegin(encode(range)));
    }

    public static Command end(ShardId child) {
        return command(SplitStep.newBuilder().setEnd(child.value()));
    }

    public HashRange range() {
        return family.hasRange() ? decode(family.getRange()) : HashRange.ALL;
    }

    public boolean isFrozen() {
        return family.hasSeed();
    }

    /** The split that this shard is frozen for. */
    public Optional<CompletedSplit> pending() {
        return isFrozen() ? Optional.of(splitOf(family.getChildrenList().getLast())) : Optional.empty();
    }

    public List<CompletedSplit> splits() {
        return family.getChildrenList().stream()
                .limit(family.getChildrenCount() - (isFrozen() ? 1 : 0))
                .map(SplitState::splitOf)
                .toList();
    }

    /** Whether the table still has the rows of that hash. A frozen shard has yet to drop its child's. */
    public boolean hasRowsOf(KeyHash hash) {
        return range().contains(hash) || isFrozenFor(hash);
    }

    public boolean isFrozenFor(KeyHash hash) {
        return pending().filter(split -> split.range().contains(hash)).isPresent();
    }

    /** Where a shard with that range begins, if it is split off a state that stands at {@code at}. */
    private static Applied seedOf(HashRange range, Applied at) {
        return seedOf(Family.newBuilder().setRange(encode(range)).build(), at);
    }

    /** Where a log begins that has only this state before it. */
    static Applied seedOf(Family family, Applied at) {
        return at.toBuilder().setTerm(SEED_TERM).setFamily(family).build();
    }

    /** Where to take a command or a query whose hash this shard has given away. That stays true for ever. */
    public Optional<Reply> redirect(Command request) {
        var hash = new KeyHash(request.getKeyHash());
        if (!request.hasKeyHash() || range().contains(hash)) {
            return Optional.empty();
        }
        return family.getChildrenList().stream()
                .filter(child -> decode(child.getRange()).contains(hash))
                .findAny()
                .map(child -> Reply.newBuilder().setMoved(child).build())
                .or(() -> Optional.of(Reply.newBuilder()
                        .setNotApplied("the shard never had that key")
                        .build()));
    }

    /** What a command is told instead of being applied, if anything. */
    public Optional<Reply> turnAway(Command command) {
        return isFrozen() && command.getMachine() != SPLIT_STEP
                ? redirect(command)
                        .or(() -> Optional.of(Reply.newBuilder().setFrozen(true).build()))
                : redirect(command);
    }

    /** @param at the group's state at the step's entry */
    SplitState after(Command command, GroupId group, Applied at) {
        SplitStep step = stepIn(command);
        if (step.hasBegin()) {
            return group instanceof ShardId && mayBegin(decode(step.getBegin()), at)
                    ? begun(decode(step.getBegin()), group, at)
                    : this;
        }
        boolean ends = pending()
                .filter(split -> split.child().value() == step.getEnd())
                .isPresent();
        return ends ? new SplitState(family.toBuilder().clearSeed().build()) : this;
    }

    /**
     * Whether the command would split only a part of what this shard holds, and so drop the rest. A shard that has never split
     * does not know its range, so its leader must ask this before it proposes.
     */
    public boolean wouldDropKeys(Command command, GroupId group, ClusterMap map) {
        return !family.hasRange()
                && begunBy(command)
                        .map(SplitState::decode)
                        .filter(range -> !map.foundingRangeOf(group).equals(Optional.of(range)))
                        .isPresent();
    }

    /** A shard that has never split takes its leader's word for its range: see {@link #wouldDropKeys}. */
    private boolean mayBegin(HashRange range, Applied at) {
        return !isFrozen()
                && (!family.hasRange() || range.equals(range()))
                && at.getListenersCount() == 0
                && at.getVotersCount() <= MOST_FOUNDERS
                && range.parts() < MOST_SHARDS;
    }

    /** Of n equal shards, shard i has the child n + i. So no number is used twice, and nobody has to hand them out. */
    public static ShardId childOf(GroupId parent, HashRange range) {
        return new ShardId(Math.toIntExact(parent.value() + range.parts()));
    }

    /** The range that the command asks to have split, if it does. */
    public static Optional<Range> begunBy(Command command) {
        return command.getMachine() == SPLIT_STEP
                ? Optional.of(stepIn(command)).filter(SplitStep::hasBegin).map(SplitStep::getBegin)
                : Optional.empty();
    }

    private SplitState begun(HashRange range, GroupId group, Applied at) {
        Range upper = encode(range.upperHalf());
        return new SplitState(family.toBuilder()
                .setRange(encode(range.lowerHalf()))
                .addChildren(Child.newBuilder()
                        .setGroup(childOf(group, range).value())
                        .setRange(upper)
                        .addAllFounders(at.getVotersList())
                        .setRosterIndex(at.getRosterIndex()))
                .setSeed(seedOf(range.upperHalf(), at))
                .build());
    }

    public static CompletedSplit splitOf(Child child) {
        Set<NodeId> founders =
                child.getFoundersList().stream().map(NodeId::parse).collect(Collectors.toSet());
        return new CompletedSplit(
                new ShardId(child.getGroup()),
                decode(child.getRange()),
                new CommittedMembers(child.getRosterIndex(), founders, Set.of()));
    }

    private static SplitStep stepIn(Command command) {
        return Messages.parse(SplitStep.parser(), command.getBody());
    }

    private static Command command(SplitStep.Builder step) {
        ByteString body = step.build().toByteString();
        return Command.newBuilder().setMachine(SPLIT_STEP).setBody(body).build();
    }

    public static Range encode(HashRange range) {
        return Range.newBuilder().setFirst(range.first()).setLast(range.last()).build();
    }

    public static HashRange decode(Range range) {
        return new HashRange(range.getFirst(), range.getLast());
    }
}
