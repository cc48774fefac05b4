package dev.driftwood.replication.map;

import dev.driftwood.net.identity.NodeId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The cluster at one epoch: its members, its shards, and where each group's replicas are. Immutable.
 *
 * <p>A node's copy may be stale. That is safe because the map is only ever a hint about whom to ask: whether a replica
 * may answer is decided by its group's own log.
 */
public final class ClusterMap {
    /** What a node has until it finds its cluster. Its one shard has no holders, so requests fail as unreachable. */
    public static final ClusterMap NONE = new ClusterMap(
            0, 0, List.of(), List.of(new Shard(new ShardId(Integer.MAX_VALUE), Long.MIN_VALUE)), List.of());

    private final long cluster;
    private final long epoch;
    private final int format;
    private final List<Member> members;
    private final List<NodeId> memberIds;
    private final List<Shard> shards;
    private final List<GroupPlacement> groups;
    private final long[] firstHashes;
    private final int replicaTakers;
    private final Map<ShardId, Shard> shardsById = new HashMap<>();
    private final Map<NodeId, Member> membersById = new HashMap<>();
    private final Map<GroupId, GroupPlacement> groupsById = new HashMap<>();
    private final Map<NodeId, List<GroupPlacement>> groupsByHost = new HashMap<>();

    public ClusterMap(
            long cluster,
            long epoch,
            Collection<Member> members,
            Collection<Shard> shards,
            Collection<GroupPlacement> groups) {
        this(cluster, epoch, 0, members, shards, groups);
    }

    public ClusterMap(
            long cluster,
            long epoch,
            int format,
            Collection<Member> members,
            Collection<Shard> shards,
            Collection<GroupPlacement> groups) {
        this.format = format;
        this.cluster = cluster;
        this.epoch = epoch;
        this.members = members.stream().sorted(Comparator.comparing(Member::id)).toList();
        this.shards = shards.stream()
                .sorted(Comparator.comparingLong(Shard::firstHash))
                .toList();
        this.groups = groups.stream()
                .sorted(Comparator.comparingInt(group -> group.id().value()))
                .toList();
        this.firstHashes = this.shards.stream().mapToLong(Shard::firstHash).toArray();
        if (firstHashes.length == 0 || firstHashes[0] != Long.MIN_VALUE) {
            throw new IllegalArgumentException("the shards leave some hashes out");
        }
        this.replicaTakers =
                (int) this.members.stream().filter(Member::takesReplicas).count();
        this.memberIds = this.members.stream().map(Member::id).toList();
        this.shards.forEach(shard -> shardsById.put(shard.id(), shard));
        this.members.forEach(member -> membersById.put(member.id(), member));
        for (GroupPlacement group : this.groups) {
            groupsById.put(group.id(), group);
            group.hosts()
                    .forEach(host -> groupsByHost
                            .computeIfAbsent(host, _ -> new ArrayList<>())
                            .add(group));
        }
        groupsByHost.replaceAll((_, hosted) -> List.copyOf(hosted));
    }

    /** A random number, chosen at the founding, that tells this cluster's maps from any other's. */
    public long cluster() {
        return cluster;
    }

    /** Rises with every change. The founding map is at 1. */
    public long epoch() {
        return epoch;
    }

    /** The number of the format that the cluster was founded with, or last upgraded to. It is 0 if V37 founded it. */
    public int format() {
        return format;
    }

    /** False only of {@link #NONE}. */
    public boolean isFounded() {
        return epoch > 0;
    }

    /** In the order of their ids. Lost members are among them, so two may share a name. */
    public List<Member> members() {
        return members;
    }

    /** For a node that is not a member, the place that it would have. */
    public int placeAmongMembers(NodeId node) {
        int found = Collections.binarySearch(memberIds, node);
        return found >= 0 ? found : -found - 1;
    }

    /** Whom a node gossips with: the members 1, 2, 4, 8... places after it. */
    public List<Member> neighboursOf(NodeId node) {
        List<Member> ring = members();
        int place = placeAmongMembers(node);
        var neighbours = new ArrayList<Member>();
        for (int distance = 1; distance < ring.size(); distance *= 2) {
            neighbours.add(ring.get((place + distance) % ring.size()));
        }
        return neighbours;
    }

    /** How many members {@linkplain Member#takesReplicas take replicas}. */
    public int replicaTakers() {
        return replicaTakers;
    }

    public Optional<Member> member(NodeId id) {
        return Optional.ofNullable(membersById.get(id));
    }

    /** The member that has the name now, or failing that a lost one that had it. */
    public Optional<Member> memberNamed(String name) {
        return members.stream().filter(member -> member.name().equals(name)).min(Comparator.comparing(Member::lost));
    }

    /** In the order of their hashes, all of which they cover. */
    public List<Shard> shards() {
        return shards;
    }

    boolean has(Shard shard) {
        return shard.equals(shardsById.get(shard.id()));
    }

    /** The hashes of each shard, in their order. */
    public List<HashRange> ranges() {
        return shards.stream()
                .map(shard -> rangeAround(new KeyHash(shard.firstHash())))
                .toList();
    }

    /** So many hashes, evenly spaced. Their shards are a sample that is weighted by how many keys each has. */
    public Stream<KeyHash> sampleOfKeys(int count) {
        long spacing = Long.divideUnsigned(-1L, count);
        return LongStream.range(0, count).mapToObj(i -> new KeyHash(spacing / 2 + i * spacing));
    }

    public ShardId shardFor(String key) {
        return shardFor(KeyHash.of(key));
    }

    public ShardId shardFor(KeyHash hash) {
        return shards.get(placeOf(hash)).id();
    }

    /** The hashes of the shard that has this one. */
    public HashRange rangeAround(KeyHash hash) {
        int place = placeOf(hash);
        return new HashRange(
                firstHashes[place], place + 1 < firstHashes.length ? firstHashes[place + 1] - 1 : Long.MAX_VALUE);
    }

    public Optional<HashRange> rangeOf(ShardId id) {
        return Optional.ofNullable(shardsById.get(id)).map(shard -> rangeAround(new KeyHash(shard.firstHash())));
    }

    /** The hashes that a shard had when the cluster was founded, on which all of its maps agree. A child had none. */
    public Optional<HashRange> foundingRangeOf(GroupId id) {
        long last = Long.MAX_VALUE;
        for (Shard shard : shards.reversed()) {
            if (group(shard.id()).filter(GroupPlacement::isChild).isEmpty()) {
                if (shard.id().equals(id)) {
                    return Optional.of(new HashRange(shard.firstHash(), last));
                }
                last = shard.firstHash() - 1;
            }
        }
        return Optional.empty();
    }

    private int placeOf(KeyHash hash) {
        int found = Arrays.binarySearch(firstHashes, hash.value());
        return found >= 0 ? found : -found - 2;
    }

    /** The map's own group, and then every shard's. */
    public List<GroupPlacement> groups() {
        return groups;
    }

    public Optional<GroupPlacement> group(GroupId id) {
        return Optional.ofNullable(groupsById.get(id));
    }

    /** The groups that have the node among their {@linkplain GroupPlacement#hosts hosts}. */
    public List<GroupPlacement> groupsOn(NodeId node) {
        return groupsByHost.getOrDefault(node, List.of());
    }

    /** The group's voters as last reported, lost ones included. */
    public List<NodeId> holders(GroupId id) {
        return group(id).map(GroupPlacement::voters).orElse(List.of());
    }

    /** This epoch as it is seen by a node that knows of losses which the map's group does not. Never pass it on. */
    public ClusterMap assumingLost(Set<NodeId> nodes) {
        if (nodes.isEmpty()) {
            return this;
        }
        List<Member> seen = members.stream()
                .map(member -> member.withLost(member.lost() || nodes.contains(member.id())))
                .toList();
        return new ClusterMap(cluster, epoch, format, seen, shards, groups);
    }

    /** The next epoch, with these members and groups added or put in place of their namesakes. */
    public ClusterMap next(Collection<Member> changedMembers, Collection<GroupPlacement> changedGroups) {
        return next(changedMembers, changedGroups, List.of());
    }

    public ClusterMap next(
            Collection<Member> changedMembers, Collection<GroupPlacement> changedGroups, Collection<NodeId> forgotten) {
        var nextMembers = new HashMap<>(membersById);
        changedMembers.forEach(member -> nextMembers.put(member.id(), member));
        forgotten.forEach(nextMembers::remove);
        var nextGroups = new HashMap<>(groupsById);
        changedGroups.forEach(group -> nextGroups.put(group.id(), group));
        return new ClusterMap(cluster, epoch + 1, format, nextMembers.values(), shards, nextGroups.values());
    }

    /** The same members and groups, at another epoch and in another format. */
    public ClusterMap at(long otherEpoch, int otherFormat) {
        return new ClusterMap(cluster, otherEpoch, otherFormat, members, shards, groups);
    }

    /** This epoch, with a shard that a split has made. */
    public ClusterMap with(Shard shard, GroupPlacement group) {
        return new ClusterMap(
                cluster,
                epoch,
                format,
                members,
                Stream.concat(shards.stream(), Stream.of(shard)).toList(),
                Stream.concat(groups.stream(), Stream.of(group)).toList());
    }

    @Override
    public String toString() {
        return "map %d (%d members, %d shards)".formatted(epoch, members.size(), shards.size());
    }
}
