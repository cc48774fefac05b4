package dev.driftwood.replication.map;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.replication.map.wire.GroupEntry;
import dev.driftwood.replication.map.wire.MapUpdate;
import dev.driftwood.replication.map.wire.MemberEntry;
import dev.driftwood.replication.map.wire.Profile;
import dev.driftwood.replication.map.wire.ShardEntry;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Encodes the difference between two maps, so that a change costs each node bytes in proportion to the change. */
public final class MapUpdates {
    private MapUpdates() {}

    public static MapUpdate whole(ClusterMap map) {
        return between(ClusterMap.NONE, map);
    }

    /** It is the whole map if that lacks a shard or a group of the base, as one from after a revival may. */
    public static MapUpdate between(ClusterMap base, ClusterMap map) {
        if (base.isFounded()
                && !(base.shards().stream().allMatch(map::has)
                        && base.groups().stream()
                                .allMatch(group -> map.group(group.id()).isPresent()))) {
            return whole(map);
        }
        var update = MapUpdate.newBuilder()
                .setCluster(map.cluster())
                .setBaseEpoch(base.epoch())
                .setFormat(map.format())
                .setEpoch(map.epoch());
        var places = new Places();
        for (Member member : map.members()) {
            if (!base.member(member.id()).equals(Optional.of(member))) {
                update.addMembers(MemberEntry.newBuilder()
                        .setNode(places.of(member.id()))
                        .setProfile(profileOf(member))
                        .setDraining(member.draining())
                        .setLost(member.lost()));
            }
        }
        base.members().stream()
                .map(Member::id)
                .filter(id -> map.member(id).isEmpty())
                .forEach(id -> update.addForgotten(places.of(id)));
        for (GroupPlacement group : map.groups()) {
            if (!base.group(group.id()).equals(Optional.of(group))) {
                update.addGroups(GroupEntry.newBuilder()
                        .setGroup(group.id().value())
                        .setIsChild(group.isChild())
                        .addAllVoters(places.of(group.voters()))
                        .setVotersIndex(group.votersIndex())
                        .addAllJoining(places.of(group.joining()))
                        .addAllWanted(places.of(group.wanted()))
                        .setPreferredLeader(places.of(group.preferredLeader())));
            }
        }
        for (Shard shard : map.shards()) {
            if (!base.has(shard)) {
                update.addNewShards(
                        ShardEntry.newBuilder().setShard(shard.id().value()).setFirstHash(shard.firstHash()));
            }
        }
        places.places.keySet().forEach(node -> update.addNodes(node.toString()));
        return update.build();
    }

    /** Decodes a {@linkplain #whole whole} map. */
    public static ClusterMap decode(MapUpdate whole) {
        return apply(ClusterMap.NONE, whole);
    }

    public static ClusterMap apply(ClusterMap base, MapUpdate update) {
        if (update.getBaseEpoch() != base.epoch()) {
            throw new IllegalArgumentException("an update to epoch " + update.getBaseEpoch() + " does not fit " + base);
        }
        List<NodeId> nodes = update.getNodesList().stream().map(NodeId::parse).toList();
        var members = new HashMap<NodeId, Member>();
        base.members().forEach(member -> members.put(member.id(), member));
        update.getForgottenList().forEach(place -> members.remove(nodes.get(place)));
        for (MemberEntry entry : update.getMembersList()) {
            Member member = memberOf(nodes.get(entry.getNode()), entry.getProfile());
            members.put(member.id(), member.withDraining(entry.getDraining()).withLost(entry.getLost()));
        }
        var groups = new HashMap<GroupId, GroupPlacement>();
        base.groups().forEach(group -> groups.put(group.id(), group));
        for (GroupEntry entry : update.getGroupsList()) {
            var group = new GroupPlacement(
                    GroupId.of(entry.getGroup()),
                    entry.getIsChild(),
                    entry.getVotersList().stream().map(nodes::get).toList(),
                    entry.getVotersIndex(),
                    entry.getJoiningList().stream().map(nodes::get).toList(),
                    entry.getWantedList().stream().map(nodes::get).toList(),
                    nodes.get(entry.getPreferredLeader()));
            groups.put(group.id(), group);
        }
        var shards = new LinkedHashSet<Shard>(base.isFounded() ? base.shards() : List.of());
        update.getNewShardsList()
                .forEach(entry -> shards.add(new Shard(new ShardId(entry.getShard()), entry.getFirstHash())));
        return new ClusterMap(
                update.getCluster(),
                update.getEpoch(),
                update.getFormat(),
                members.values(),
                shards.isEmpty() ? base.shards() : shards,
                groups.values());
    }

    public static Profile profileOf(Member member) {
        return Profile.newBuilder()
                .setStorage(member.role() == Role.STORAGE)
                .setRack(member.rack())
                .setAddress(member.address().toString())
                .setHasOldFiles(member.hasOldFiles())
                .setCapacityBytes(member.capacityBytes())
                .setMemoryBytes(member.memoryBytes())
                .build();
    }

    public static Member memberOf(NodeId id, Profile profile) {
        Role role = profile.getStorage() ? Role.STORAGE : Role.COMPUTE;
        return new Member(id, role, profile.getRack(), Address.parse(profile.getAddress()))
                .withOldFiles(profile.getHasOldFiles())
                .withCapacity(profile.getCapacityBytes())
                .withMemory(profile.getMemoryBytes());
    }

    /** Numbers nodes in the order of their first mention. */
    private static final class Places {
        final Map<NodeId, Integer> places = new LinkedHashMap<>();

        int of(NodeId node) {
            return places.computeIfAbsent(node, _ -> places.size());
        }

        List<Integer> of(List<NodeId> nodes) {
            return nodes.stream().map(this::of).toList();
        }
    }
}
