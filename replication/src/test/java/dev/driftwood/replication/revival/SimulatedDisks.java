package dev.driftwood.replication.revival;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.replication.CompletedSplit;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Role;
import dev.driftwood.replication.map.Shard;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.state.SplitState;
import dev.driftwood.replication.wire.Applied;
import dev.driftwood.replication.wire.Child;
import dev.driftwood.replication.wire.CopyEntry;
import dev.driftwood.replication.wire.EntryId;
import dev.driftwood.replication.wire.Family;
import dev.driftwood.replication.wire.NodeInventory;
import dev.driftwood.replication.witness.LogPosition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The logs of a cluster's shards, and what each disk has of them. An entry reaches only a random majority, states lag behind
 * their logs, and the map hears of changes late. So a random history leaves sleepers, former holders and ancestors behind.
 */
final class SimulatedDisks {
    private static final int MOST_PARTS = 16;

    /**
     * A log up to some entry, and the state that it leads to.
     *
     * @param writes the hashes of all the keys that were written, also of those that have gone to a child
     */
    record Log(@Nullable Log before, ShardId shard, Applied state, Set<Long> writes, Optional<HashRange> begins) {
        List<NodeId> voters() {
            return state.getVotersList().stream().map(NodeId::parse).toList();
        }

        Log then(UnaryOperator<Applied.Builder> change, Set<Long> writes, Optional<HashRange> begins) {
            Applied next = change.apply(state.toBuilder().setIndex(state.getIndex() + 1))
                    .build();
            return new Log(this, shard, next, writes, begins);
        }
    }

    record Copy(Log end, Log applied) {
        boolean hasRowsOf(long hash) {
            return new SplitState(applied.state().getFamily()).hasRowsOf(new KeyHash(hash));
        }

        boolean has(long write) {
            return end.writes().contains(write) && hasRowsOf(write);
        }
    }

    static final class Disk {
        final Map<ShardId, Copy> replicas = new LinkedHashMap<>();
        final List<Copy> setAside = new ArrayList<>();
        final Map<ShardId, LogPosition> floors = new LinkedHashMap<>();
        int epoch;

        Stream<Copy> copies() {
            return Stream.concat(replicas.values().stream(), setAside.stream());
        }
    }

    final Random random;
    final NavigableMap<NodeId, Disk> disks = new TreeMap<>();

    /** The committed log of each shard, and its range. */
    final Map<ShardId, Log> heads = new LinkedHashMap<>();

    final Map<ShardId, HashRange> ranges = new LinkedHashMap<>();

    /** Confirmed, and not given up by a revival. */
    final Set<Long> saved = new HashSet<>();

    ClusterMap map;

    SimulatedDisks(long seed) {
        random = new Random(seed);
        List<Member> members = IntStream.range(0, random.nextInt(3, 8))
                .mapToObj(i -> new Member(new NodeId("s" + i, i), Role.STORAGE, "r" + i, new Address("host" + i, 1)))
                .toList();
        members.forEach(member -> disks.put(member.id(), new Disk()));
        int count = random.nextInt(1, 4);
        var shards = new ArrayList<Shard>();
        var groups = new ArrayList<GroupPlacement>();
        for (int i = 0; i < count; i++) {
            var shard = new ShardId(i + 1);
            shards.add(new Shard(shard, Long.MIN_VALUE + i * Long.divideUnsigned(-1L, count)));
            groups.add(GroupPlacement.founded(shard, shuffled(disks.keySet()).subList(0, 3)));
        }
        map = new ClusterMap(1, 1, members, shards, groups);
        for (Shard shard : shards) {
            List<NodeId> voters = map.holders(shard.id());
            ranges.put(shard.id(), map.rangeOf(shard.id()).orElseThrow());
            Applied first =
                    Applied.newBuilder().setTerm(1).addAllVoters(print(voters)).build();
            commit(new Log(null, shard.id(), first, Set.of(), Optional.empty()), voters);
        }
    }

    boolean canGoOn(ShardId shard) {
        List<NodeId> voters = head(shard).voters();
        boolean isFenced = disks.values().stream()
                .flatMap(disk -> Stream.ofNullable(disk.floors.get(shard)))
                .anyMatch(floor -> floor.index() > head(shard).state().getIndex());
        return !isFenced && voters.stream().filter(disks::containsKey).count() > voters.size() / 2;
    }

    Log head(ShardId shard) {
        return Objects.requireNonNull(heads.get(shard));
    }

    HashRange range(ShardId shard) {
        return Objects.requireNonNull(ranges.get(shard));
    }

    Disk disk(NodeId node) {
        return Objects.requireNonNull(disks.get(node));
    }

    void doSomething() {
        ShardId shard = shuffled(heads.keySet()).getFirst();
        if (canGoOn(shard)) {
            switch (random.nextInt(8)) {
                case 0, 1 -> move(shard);
                case 2 -> split(shard);
                case 3 -> report(shard);
                default -> write(shard);
            }
        }
    }

    /** Another member takes its place, on an empty disk or on one that still has its copies. */
    void replaceADisk() {
        NodeId old = shuffled(disks.keySet()).getFirst();
        Disk was = Objects.requireNonNull(disks.remove(old));
        var successor = new Disk();
        if (random.nextInt(3) == 0) {
            successor.setAside.addAll(was.copies().toList());
            successor.epoch = was.epoch;
        }
        var id = new NodeId(old.name(), random.nextLong());
        disks.put(id, successor);
        Member member = map.member(old).orElseThrow();
        map = map.next(
                List.of(member.withLost(true), new Member(id, Role.STORAGE, member.rack(), member.address())),
                List.of());
    }

    RevivalSurvey survey(Collection<NodeId> nodes) {
        return new RevivalSurvey(map, nodes.stream().map(this::inventoryOf).toList());
    }

    Copy find(GroupCopy copy) {
        return disk(copy.holder())
                .copies()
                .toList()
                .get(Integer.parseInt(copy.entry().getFolder()));
    }

    private void write(ShardId shard) {
        Log head = head(shard);
        long hash = random.nextLong(range(shard).first(), range(shard).last());
        var writes = new HashSet<>(head.writes());
        writes.add(hash);
        int elections = random.nextInt(2);
        commit(head.then(state -> state.setTerm(state.getTerm() + elections), writes, Optional.empty()), head.voters());
        saved.add(hash);
    }

    private void move(ShardId shard) {
        Log head = head(shard);
        var voters = new ArrayList<>(shuffled(head.voters()));
        List<NodeId> newcomers = shuffled(disks.keySet()).stream()
                .filter(node -> !voters.contains(node))
                .toList();
        if (newcomers.isEmpty()) {
            return;
        }
        Optional<NodeId> leaver = voters.size() == 3 ? Optional.of(voters.removeLast()) : Optional.empty();
        voters.add(newcomers.getFirst());
        Log moved = head.then(
                state -> state.clearVoters().addAllVoters(print(voters)).setRosterIndex(state.getIndex()),
                head.writes(),
                Optional.empty());
        commit(moved, head.voters());
        commit(moved, voters);
        leaver.map(disks::get).filter(_ -> random.nextBoolean()).ifPresent(disk -> {
            keepIfAChildIsMissed(disk, moved);
            disk.replicas.remove(shard);
            disk.floors.put(shard, positionOf(moved));
        });
    }

    private void split(ShardId shard) {
        HashRange range = range(shard);
        if (range.parts() >= MOST_PARTS) {
            return;
        }
        Log head = head(shard);
        ShardId child = SplitState.childOf(shard, range);
        Log begun = head.then(
                state -> state.setFamily(state.getFamily().toBuilder()
                        .setRange(SplitState.encode(range.lowerHalf()))
                        .addChildren(Child.newBuilder()
                                .setGroup(child.value())
                                .setRange(SplitState.encode(range.upperHalf()))
                                .addAllFounders(state.getVotersList())
                                .setRosterIndex(state.getRosterIndex()))),
                head.writes(),
                Optional.of(range));
        Applied seed = begun.state().toBuilder()
                .setTerm(1)
                .setFamily(Family.newBuilder().setRange(SplitState.encode(range.upperHalf())))
                .build();
        ranges.put(shard, range.lowerHalf());
        ranges.put(child, range.upperHalf());
        commit(new Log(null, child, seed, head.writes(), Optional.empty()), head.voters());
        commit(begun, head.voters());
    }

    private void report(ShardId shard) {
        Log head = head(shard);
        if (map.group(shard).isEmpty()) {
            return;
        }
        GroupPlacement known = map.group(shard).orElseThrow();
        map = map.next(
                List.of(), List.of(known.withVoters(head.voters(), head.state().getRosterIndex())));
        for (CompletedSplit split : new SplitState(head.state().getFamily()).splits()) {
            if (map.group(split.child()).isEmpty()) {
                List<NodeId> founders = List.copyOf(split.founders().voters());
                map = map.with(
                        new Shard(split.child(), split.range().first()),
                        new GroupPlacement(
                                split.child(),
                                true,
                                founders,
                                split.founders().index(),
                                List.of(),
                                founders,
                                founders.getFirst()));
            }
        }
    }

    private void commit(Log log, List<NodeId> voters) {
        heads.put(log.shard(), log);
        List<NodeId> left = shuffled(voters).stream().filter(disks::containsKey).toList();
        for (NodeId voter : left.subList(0, Math.min(left.size(), voters.size() / 2 + 1 + random.nextInt(4) / 3))) {
            Disk disk = disk(voter);
            keepIfAChildIsMissed(disk, log);
            Copy old = disk.replicas.get(log.shard());
            boolean lags = old != null
                    && old.end().state().getIndex() + 1 == log.state().getIndex()
                    && random.nextBoolean();
            disk.replicas.put(log.shard(), new Copy(log, old != null && lags ? old.applied() : log));
        }
    }

    private static void keepIfAChildIsMissed(Disk disk, Log later) {
        Copy old = disk.replicas.get(later.shard());
        if (old != null
                && new SplitState(later.state().getFamily())
                        .splits().stream()
                                .anyMatch(split -> old.hasRowsOf(split.range().first())
                                        && !disk.replicas.containsKey(split.child()))) {
            disk.setAside.add(old);
        }
    }

    private NodeInventory inventoryOf(NodeId node) {
        Disk disk = disk(node);
        NodeInventory.Builder inventory = NodeInventory.newBuilder()
                .setNode(node.toString())
                .setEpoch(disk.epoch)
                .setIsChecked(true);
        disk.floors.forEach((shard, floor) -> inventory.putFloors(shard.value(), idOf(floor)));
        for (Copy copy : disk.copies().toList()) {
            int place = inventory.getCopiesCount();
            CopyEntry.Builder entry = inventory
                    .addCopiesBuilder()
                    .setGroup(copy.end().shard().value())
                    .setFolder(Integer.toString(place))
                    .setIsCurrent(place < disk.replicas.size())
                    .setApplied(copy.applied().state())
                    .setEnd(idOf(positionOf(copy.end())));
            entry.addElectoratesBuilder().addAllVoters(copy.end().state().getVotersList());
            for (Log log = copy.end();
                    log != null
                            && log.state().getIndex() > copy.applied().state().getIndex();
                    log = log.before()) {
                log.begins().map(SplitState::encode).ifPresent(entry::addSplitting);
            }
        }
        return inventory.build();
    }

    <T> List<T> shuffled(Collection<T> things) {
        var list = new ArrayList<>(things);
        Collections.shuffle(list, random);
        return list;
    }

    private static LogPosition positionOf(Log log) {
        return new LogPosition(log.state().getTerm(), log.state().getIndex());
    }

    private static EntryId idOf(LogPosition position) {
        return EntryId.newBuilder()
                .setTerm(position.term())
                .setIndex(position.index())
                .build();
    }

    private static List<String> print(List<NodeId> nodes) {
        return nodes.stream().map(NodeId::toString).toList();
    }
}
