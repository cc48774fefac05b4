package dev.driftwood.cluster.membership;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.driftwood.cluster.balance.RebalancePlanner;
import dev.driftwood.cluster.membership.wire.Drain;
import dev.driftwood.cluster.membership.wire.Join;
import dev.driftwood.cluster.membership.wire.MapCommand;
import dev.driftwood.cluster.membership.wire.MapQuery;
import dev.driftwood.cluster.membership.wire.MapResult;
import dev.driftwood.cluster.membership.wire.MapResult.Refusal;
import dev.driftwood.cluster.membership.wire.Report;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.Messages;
import dev.driftwood.replication.ReplicatedMachine;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.MapUpdates;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Role;
import dev.driftwood.replication.map.Shard;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.map.wire.MapUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The map's one true copy, and the rules for changing it.
 *
 * <p>Why commands may be repeated or arrive late: a revision names the epoch that it was made from, a join names the
 * member that it replaces, and a report carries its place in its group's log. Planning is kept out of the log, so that
 * members of the map's group that run different releases still agree.
 *
 * <pre>
 * "map"   -> a whole MapUpdate
 * "epoch" -> its epoch in decimal, so that asking whether anything changed costs the same in any cluster
 * </pre>
 */
public final class MapMachine implements ReplicatedMachine {
    static final MachineId ID = new MachineId(1);

    private static final ByteString MAP_KEY = ByteString.copyFromUtf8("map");
    private static final ByteString EPOCH_KEY = ByteString.copyFromUtf8("epoch");

    private static final class Refused extends Exception {
        final Refusal refusal;

        Refused(Refusal refusal) {
            this.refusal = refusal;
        }
    }

    @Override
    public MachineId id() {
        return ID;
    }

    @Override
    public ByteString apply(ByteString command, Table state, ApplyContext context) {
        ClusterMap map = newerThan(0, state).orElse(ClusterMap.NONE);
        try {
            ClusterMap next = change(map, MapCommand.parseFrom(command), state.isCommandFromV37());
            if (next.epoch() > map.epoch()) {
                MapUpdate whole = MapUpdates.whole(next);
                // Every later command begins by reading it back, so that has to be possible.
                state.put(
                        EPOCH_KEY,
                        ByteString.copyFromUtf8(
                                Long.toString(MapUpdates.decode(whole).epoch())));
                state.put(MAP_KEY, whole.toByteString());
            }
            return resultOf(Refusal.NONE);
        } catch (Refused e) {
            return resultOf(e.refusal);
        } catch (InvalidProtocolBufferException | IllegalArgumentException | IndexOutOfBoundsException _) {
            // Nothing has been written, and every replica comes here alike.
            return resultOf(Refusal.MALFORMED);
        }
    }

    private static ByteString resultOf(Refusal refusal) {
        return MapResult.newBuilder().setRefusal(refusal).build().toByteString();
    }

    @Override
    public ByteString query(ByteString query, TableView state, ApplyContext context) {
        try {
            boolean newer = epochIn(state) > MapQuery.parseFrom(query).getNewerThan();
            return newer ? state.get(MAP_KEY).orElseThrow() : ByteString.EMPTY;
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("a malformed query", e);
        }
    }

    /** 0 until the founding map has been committed. */
    static long epochIn(TableView state) {
        return state.get(EPOCH_KEY)
                .map(epoch -> Long.parseLong(epoch.toStringUtf8()))
                .orElse(0L);
    }

    static Optional<ClusterMap> newerThan(long epoch, TableView state) {
        return epochIn(state) > epoch ? state.get(MAP_KEY).map(MapMachine::decode) : Optional.empty();
    }

    static ClusterMap decode(ByteString whole) {
        return MapUpdates.decode(Messages.parse(MapUpdate.parser(), whole));
    }

    private static ClusterMap change(ClusterMap map, MapCommand command, boolean isFromV37) throws Refused {
        require(map.isFounded() || command.hasRevise(), Refusal.OUTDATED);
        return switch (command.getCommandCase()) {
            case REVISE -> {
                MapUpdate update = command.getRevise();
                ClusterMap base = update.getBaseEpoch() == 0 && update.getEpoch() > map.epoch() ? ClusterMap.NONE : map;
                require(update.getBaseEpoch() == base.epoch(), Refusal.OUTDATED);
                yield MapUpdates.apply(base, update);
            }
            case JOIN -> join(map, command.getJoin(), isFromV37);
            case DRAIN -> drain(map, command.getDrain());
            case REPORT -> report(map, command.getReport());
            case COMMAND_NOT_SET -> throw new Refused(Refusal.MALFORMED);
        };
    }

    private static ClusterMap join(ClusterMap map, Join join, boolean isFromV37) throws Refused {
        Member newcomer = MapUpdates.memberOf(NodeId.parse(join.getNode()), join.getProfile());
        Optional<Member> known = map.member(newcomer.id());
        if (known.isPresent()) {
            Member updated = newcomer.withDraining(known.get().draining())
                    .withLost(known.get().lost());
            if (updated.role() == Role.COMPUTE && !isFromV37) {
                requireOthersToTakeOver(map, known.get());
            }
            return updated.equals(known.get()) ? map : map.next(List.of(updated), List.of());
        }
        Optional<Member> namesake = map.memberNamed(newcomer.name()).filter(member -> !member.lost());
        if (namesake.isEmpty()) {
            return map.next(List.of(newcomer), List.of());
        }
        require(namesake.get().id().toString().equals(join.getReplaces()), Refusal.OUTDATED);
        return map.next(List.of(newcomer, namesake.get().withLost(true)), List.of());
    }

    private static ClusterMap drain(ClusterMap map, Drain drain) throws Refused {
        Member member = map.memberNamed(drain.getName()).orElseThrow(() -> new Refused(Refusal.NO_SUCH_NODE));
        Member updated = member.withDraining(!drain.getCancels());
        if (updated.draining()) {
            requireOthersToTakeOver(map, member);
        }
        return updated.equals(member) ? map : map.next(List.of(updated), List.of());
    }

    private static void requireOthersToTakeOver(ClusterMap map, Member member) throws Refused {
        long remaining = map.members().stream()
                .filter(other -> other.takesReplicas() && !other.equals(member))
                .count();
        // Any one group may be short of a voter just now.
        int most = map.groups().stream()
                .mapToInt(
                        group -> Math.max(group.voters().size(), group.wanted().size()))
                .max()
                .orElse(0);
        int copies = Math.min(most, RebalancePlanner.REPLICAS);
        require(!member.takesReplicas() || remaining >= copies, Refusal.TOO_FEW_NODES);
    }

    private static ClusterMap report(ClusterMap before, Report report) throws Refused {
        ClusterMap map = before;
        for (Report.Split split : report.getSplitsList()) {
            map = with(map, split);
        }
        var changed = new ArrayList<GroupPlacement>();
        for (Report.Voters voters : report.getGroupsList()) {
            List<NodeId> nodes =
                    voters.getNodesList().stream().map(NodeId::parse).toList();
            map.group(GroupId.of(voters.getGroup()))
                    .filter(group -> voters.getIndex() >= group.votersIndex())
                    .filter(group -> !group.withVoters(nodes, voters.getIndex()).equals(group))
                    .ifPresent(group -> changed.add(group.withVoters(nodes, voters.getIndex())));
        }
        return changed.isEmpty() && map.equals(before) ? map : map.next(List.of(), changed);
    }

    /** A child comes only after its parent, so the map sends every hash to a shard that has it or once had it. */
    private static ClusterMap with(ClusterMap map, Report.Split split) throws Refused {
        var child = new ShardId(split.getChild().getGroup());
        Optional<GroupPlacement> parent = map.group(new ShardId(split.getParent()));
        if (parent.isEmpty() || map.group(child).isPresent()) {
            return map;
        }
        List<NodeId> voters =
                split.getChild().getNodesList().stream().map(NodeId::parse).toList();
        require(!voters.isEmpty(), Refusal.MALFORMED);
        NodeId leader =
                voters.contains(parent.get().preferredLeader()) ? parent.get().preferredLeader() : voters.getFirst();
        return map.with(
                new Shard(child, split.getFirstHash()),
                new GroupPlacement(child, true, voters, split.getChild().getIndex(), List.of(), voters, leader));
    }

    private static void require(boolean condition, Refusal otherwise) throws Refused {
        if (!condition) {
            throw new Refused(otherwise);
        }
    }
}
