package dev.driftwood.invocation.simulation;

import dev.driftwood.cluster.balance.InitialLayout;
import dev.driftwood.cluster.balance.RebalancePlanner;
import dev.driftwood.invocation.simulation.SimulatedMachine.State;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Role;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.wire.Recollection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Machines in racks, the network between them, and the map, whose replicas the real planner moves. Raft is not simulated:
 * a group serves exactly while a majority of its voters can be reached, and the real witness logic lets them vote.
 */
final class SimulatedCluster {
    /** After a fault that did cost a majority, calls that were lost in it must time out and be made again. */
    private static final Duration TIME_TO_RECOVER = Duration.ofSeconds(6);

    private static final int MOST_WITNESSES = 18;

    private static final Duration LONGEST_LATENCY = Duration.ofMillis(2);
    private static final Duration LONGEST_GOSSIP = Duration.ofMillis(300);

    final List<SimulatedMachine> machines = new ArrayList<>();

    /** For each machine that is cut off, those that it can still talk to. */
    final Map<SimulatedMachine, List<SimulatedMachine>> cuts = new HashMap<>();

    final Sabotage sabotage;

    private final Timeline time;
    private final Random random;
    private final int racks;
    private final Map<NodeId, SimulatedMachine> byId = new HashMap<>();
    private final Map<ClusterMap, ClusterMap> falseMaps = new HashMap<>();
    private final Map<SimulatedMachine, Long> excusedAt = new HashMap<>();
    private ClusterMap map;
    private Set<NodeId> holders = Set.of();
    private long plannedEpoch = 1;
    private boolean hasHadFault;

    SimulatedCluster(Timeline time, Random random, Sabotage sabotage, int nodes, int racks) {
        this.time = time;
        this.random = random;
        this.sabotage = sabotage;
        this.racks = racks;
        List<Member> founders =
                IntStream.range(0, nodes).mapToObj(this::newMember).toList();
        map = InitialLayout.of(1, founders, nodes * InitialLayout.SHARDS_PER_NODE);
        holders = holdersIn(map);
        founders.forEach(this::switchOn);
    }

    ClusterMap map() {
        return map;
    }

    boolean isServing(GroupId group) {
        return hasMajority(map.holders(group), machine -> isReachable(machine) && machine.mayVote());
    }

    boolean isReachable(SimulatedMachine machine) {
        return machine.state == State.RUNNING && !cuts.containsKey(machine);
    }

    boolean everyShardHasMajorityWithout(Collection<SimulatedMachine> failed) {
        return map.shards().stream()
                .allMatch(shard -> hasMajority(
                        map.holders(shard.id()), machine -> isReachable(machine) && !failed.contains(machine)));
    }

    List<SimulatedMachine> holdersOf(GroupId group) {
        return map.holders(group).stream().map(byId::get).distinct().toList();
    }

    void join() {
        switchOn(newMember(machines.size()));
    }

    void drain(SimulatedMachine machine) {
        if (isServing(GroupId.MAP)
                && map.members().stream().filter(Member::takesReplicas).count() > RebalancePlanner.REPLICAS + 1) {
            map.member(machine.id()).ifPresent(own -> publish(List.of(own.withDraining(true)), List.of(), List.of()));
        }
    }

    /** Call it just before a fault begins, and just before one ends. */
    void noteFault() {
        hasHadFault = true;
        noteExcuses();
    }

    void tick(boolean isUnderLoad) {
        for (SimulatedMachine machine : machines) {
            machine.tick(isUnderLoad && random.nextInt(4) == 0);
            if (isConnected(machine)) {
                time.after(upTo(LONGEST_GOSSIP), () -> machine.learn(map));
            }
            relayOf(machine).forEach(relay -> machine.deliver(own -> own.peers().add(relay.id(), 0)));
        }
        noteExcuses();
        machines.forEach(this::checkNotSilenced);
        if (isServing(GroupId.MAP)) {
            reviseMap();
        }
    }

    void switchOff() {
        machines.forEach(machine -> machine.stop(State.POWERED_OFF));
    }

    SimulatedMachine machineAt(Address address) {
        return machines.get(address.port());
    }

    void transmit(SimulatedMachine from, SimulatedMachine to, Runnable onArrival) {
        if (mayTalk(from, to) && mayTalk(to, from)) {
            time.after(upTo(LONGEST_LATENCY), onArrival);
        }
    }

    Duration upTo(Duration most) {
        return Duration.ofNanos(random.nextLong(most.toNanos()));
    }

    /** Under one sabotage, any three nodes seem to share a shard once the first witnesses have been chosen. */
    ClusterMap asSeenByWitnesses(ClusterMap real) {
        return switch (sabotage) {
            case REPLACE_WITNESSES_WITH_ANY_NODE ->
                hasHadFault ? falseMaps.computeIfAbsent(real, SimulatedCluster::withEveryThreeNodesInAShard) : real;
            case TAKE_WITNESSES_FROM_TWO_SHARDS -> falseMaps.computeIfAbsent(real, SimulatedCluster::withTwoShards);
            default -> real;
        };
    }

    Optional<Recollection> tamperWith(Optional<Recollection> answer, Address from) {
        return sabotage == Sabotage.TAKE_SILENCE_FOR_AN_ANSWER && answer.isEmpty()
                ? Optional.of(Recollection.newBuilder()
                        .setNode(machineAt(from).id().toString())
                        .build())
                : answer;
    }

    private void checkNotSilenced(SimulatedMachine machine) {
        boolean isExcused = time.nanos() - excusedAt.getOrDefault(machine, 0L) < TIME_TO_RECOVER.toNanos();
        if (machine.hasKeptRunning() && !isExcused && !machine.mayVote()) {
            throw new AssertionError(
                    "isolated: %s kept running, with enough other holders or every shard's majority, and is silenced: %s"
                            .formatted(machine.id(), machine.protocol().waitingFor()));
        }
    }

    private void noteExcuses() {
        boolean isMajorityMissing = !everyShardHasMajorityWithout(List.of());
        for (SimulatedMachine machine : machines) {
            Set<NodeId> inTouch = holdersInTouchWith(machine);
            machine.expectations.observe(holders, machine.mayVote() ? inTouch : Set.of(), time.nanos());
            inTouch.removeIf(holder -> !machine.expectations.counts(holder, time.nanos()));
            if ((isMajorityMissing || !isConnected(machine)) && inTouch.size() < holdersToKeepRunning()) {
                excusedAt.put(machine, time.nanos());
            }
        }
    }

    /** Two will do until a node has the full number of witnesses. It then needs three, and some holders may not be among them. */
    private int holdersToKeepRunning() {
        int others = Math.max(machines.size(), holders.size()) - 1;
        return others < MOST_WITNESSES ? 2 : 3 + others - MOST_WITNESSES;
    }

    private Set<NodeId> holdersInTouchWith(SimulatedMachine machine) {
        var inTouch = new HashSet<NodeId>();
        for (SimulatedMachine other : machines) {
            boolean bothRun = machine.state == State.RUNNING && other.state == State.RUNNING;
            if (other != machine
                    && bothRun
                    && mayTalk(machine, other)
                    && mayTalk(other, machine)
                    && holders.contains(other.id())) {
                inTouch.add(other.id());
            }
        }
        return inTouch;
    }

    private static Set<NodeId> holdersIn(ClusterMap map) {
        return map.shards().stream()
                .flatMap(shard -> map.holders(shard.id()).stream())
                .collect(Collectors.toSet());
    }

    /** One healthy peer is enough, since it passes on the map and relays testimonies. */
    private boolean isConnected(SimulatedMachine machine) {
        return isReachable(machine) || relayOf(machine).findAny().isPresent();
    }

    private Stream<SimulatedMachine> relayOf(SimulatedMachine machine) {
        return machine.state == State.RUNNING
                ? cuts.getOrDefault(machine, List.of()).stream()
                        .filter(peer ->
                                isReachable(peer) && map.member(peer.id()).isPresent())
                : Stream.empty();
    }

    private boolean mayTalk(SimulatedMachine one, SimulatedMachine other) {
        List<SimulatedMachine> reach = cuts.get(one);
        return reach == null || reach.contains(other);
    }

    private boolean hasMajority(List<NodeId> voters, Predicate<SimulatedMachine> counts) {
        int count = 0;
        for (NodeId voter : voters) {
            SimulatedMachine machine = byId.get(voter);
            count += machine != null && machine.id().equals(voter) && counts.test(machine) ? 1 : 0;
        }
        return count > voters.size() / 2;
    }

    /** Lists new members in place of their namesakes, takes the next step of some moves, or plans new ones. */
    private void reviseMap() {
        for (SimulatedMachine machine : machines) {
            if (isReachable(machine) && !byId.containsKey(machine.id())) {
                byId.put(machine.id(), machine);
                Stream<Member> replaced =
                        map.memberNamed(machine.member.name()).stream().map(old -> old.withLost(true));
                publish(Stream.concat(replaced, Stream.of(machine.member)).toList(), List.of(), List.of());
            }
        }
        List<GroupPlacement> moved = map.groups().stream()
                .filter(group -> !group.isSettled() && random.nextInt(4) == 0 && isServing(group.id()))
                .flatMap(this::nextStep)
                .toList();
        List<NodeId> forgotten = map.members().stream()
                .filter(member -> member.lost() && map.groupsOn(member.id()).isEmpty())
                .map(Member::id)
                .toList();
        if (!moved.isEmpty() || !forgotten.isEmpty()) {
            publish(List.of(), moved, forgotten);
        } else if (plannedEpoch < map.epoch()) {
            plannedEpoch = map.epoch();
            List<GroupPlacement> planned = RebalancePlanner.plan(map, Set.of());
            if (!planned.isEmpty()) {
                publish(List.of(), planned, List.of());
            }
        }
    }

    /** A newcomer first becomes a fourth voter, and then the one that it replaces leaves. Neither step needs the dead. */
    private Stream<GroupPlacement> nextStep(GroupPlacement group) {
        var voters = new HashSet<>(group.voters());
        List<NodeId> next = voters.addAll(group.wanted()) ? List.copyOf(voters) : group.wanted();
        Predicate<SimulatedMachine> votes = machine -> isReachable(machine) && machine.mayVote();
        boolean isReady = group.wanted().stream()
                .allMatch(node -> group.voters().contains(node) || hasMajority(List.of(node), votes));
        return isReady && hasMajority(next, votes)
                ? Stream.of(group.withVoters(next, group.votersIndex() + 1))
                : Stream.empty();
    }

    private void publish(List<Member> members, List<GroupPlacement> groups, List<NodeId> forgotten) {
        map = map.next(members, groups, forgotten);
        holders = holdersIn(map);
        machines.stream()
                .filter(machine -> !isConnected(machine) || !machine.mayVote())
                .forEach(SimulatedMachine::missChangeOfMap);
    }

    private void switchOn(Member member) {
        var machine = new SimulatedMachine(this, time, member, map);
        machines.add(machine);
        map.member(member.id()).ifPresent(_ -> byId.put(member.id(), machine));
        machine.start();
    }

    private Member newMember(int number) {
        var id = new NodeId("s" + number, random.nextLong());
        return new Member(id, Role.STORAGE, "r" + number % racks, new Address("machine", number));
    }

    private static ClusterMap withTwoShards(ClusterMap map) {
        return new ClusterMap(
                map.cluster(),
                map.epoch(),
                map.members(),
                map.shards(),
                map.groups().subList(0, 3));
    }

    private static ClusterMap withEveryThreeNodesInAShard(ClusterMap map) {
        List<NodeId> nodes = map.members().stream().map(Member::id).toList();
        var groups = new ArrayList<>(map.groups());
        for (int i = 0; i < nodes.size(); i++) {
            for (int j = 0; j < i; j++) {
                for (int k = 0; k < j; k++) {
                    var id = new ShardId(groups.size() + 1);
                    groups.add(GroupPlacement.founded(id, List.of(nodes.get(i), nodes.get(j), nodes.get(k))));
                }
            }
        }
        return new ClusterMap(map.cluster(), map.epoch(), map.members(), map.shards(), groups);
    }
}
