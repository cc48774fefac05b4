package dev.driftwood.replication.witness;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.wire.Ledger;
import dev.driftwood.replication.wire.Progress;
import dev.driftwood.replication.wire.RecallRequest;
import dev.driftwood.replication.wire.Recollection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The question that every restart must answer: is this disk behind what others remember of it?
 *
 * <p>Anybody's memory can show that it is. Only a witness's own memory can show that it is not, so an answer counts for
 * the member that gave it, and not for the address that was called. A reply from the same name with a new disk means that
 * the witness has lost its disk, which is treated as if the map had declared it lost.
 *
 * <p>While too few witnesses answer, a replica is cleared by itself once all the other voters of its group have. Whatever
 * it helped to commit is in one of their logs, and whoever it voted for is in that term or a later one. So it has nothing
 * to fear from its own memory if it supports no candidate whose log is shorter than theirs, and keeps out of their terms.
 * If the voters changed meanwhile, one of their logs says so, and the voters that it names must answer too.
 *
 * <p>Witnesses that the map has declared lost may only be cut off, and those whose disks are copies may have forgotten. So
 * a disk does without them only if it hears from all of its peers instead, and takes the same care of their logs and terms. A peer is excused only if its disk is known to be gone.
 * A disk that is seen to be a copy needs an operator's word even for that, since the two of them may have saved writes that nobody else has.
 *
 * <p>A disk that names no witnesses may be a copy from before it chose any, and one whose witnesses are lost may be a copy
 * from before it chose others. Both also ask the witnesses that they would choose now. The map that those are chosen from
 * must be as new as the answerers' maps, since the disk's own is as old as the disk. If that map has nobody
 * else in it, the disk may be from before the cluster grew, and every seed must answer. If it has no seeds either, and
 * is seen to be a copy, nobody can clear it but a member who calls, or an operator.
 *
 * <p>The disk may be a copy of one that is still running. That one can complete no round once enough witnesses have answered, but
 * while its lease lasts it can confirm reads with a peer that has not, or alone if it is a sole voter. So the verdict is then held back for as long.
 */
final class DiskRollbackCheck {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    /** How long peers and spare witnesses are given once there are enough answers. They may know more. */
    private static final Duration STRAGGLERS_WAIT = Duration.ofSeconds(1);

    /** The other machine's clock may be up to 5% slower. */
    private static final Duration LONGEST_LEASE = WitnessProtocol.LEASE.plus(WitnessProtocol.LEASE.dividedBy(19));

    sealed interface Verdict {}

    /**
     * @param promised all that the disk is known to have promised, or may have if witnesses had to be excused
     * @param byRestoredDisks whether any of those who answered was put back too
     */
    record Cleared(List<Progress> promised, boolean byRestoredDisks) implements Verdict {}

    /** The answers would clear something, and must be given again under this start's generation. */
    record Provisional() implements Verdict {}

    record Old(String evidence) implements Verdict {}

    /** @param clearedByPeers the groups whose replicas may go on all the same */
    record Undecided(List<NodeId> silent, Map<Integer, Floor> clearedByPeers) implements Verdict {}

    /** A replica may have acknowledged entries up to {@code log}, and voted in terms up to {@code term}, without knowing. */
    record Floor(LogPosition log, long term) {
        static final Floor NONE = new Floor(LogPosition.NONE, -1);

        Progress asPromise(int group) {
            return log.asHeldBy(PromiseVerifier.none(group).toBuilder()
                    .setDoubtfulTerm(term)
                    .build());
        }

        Floor orHigher(Floor other) {
            return new Floor(log.orLater(other.log), Math.max(term, other.term));
        }
    }

    private record HeldBack(Cleared verdict, long until) {}

    private final WitnessEnvironment node;
    private final long counter;
    private final WitnessQuorum named;
    private final Map<Integer, Progress> found = new HashMap<>();

    /** These replicas have gone on since, so what was found says nothing about what others remember of them. */
    private final Map<Integer, Floor> clearedByPeers = new ConcurrentHashMap<>();

    private final Map<Integer, LogPosition> remembered = new ConcurrentHashMap<>();
    private final long generation;
    private final boolean isCopy;
    private final boolean mayBeClearedByPeers;
    private final Set<NodeId> replaced = ConcurrentHashMap.newKeySet();
    private volatile Set<NodeId> goneForGood = Set.of();
    private volatile Optional<HeldBack> heldBack = Optional.empty();

    /** A generation shuts out every other copy of the disk, which an old backup must not do to the node that is running. */
    private volatile boolean showsGeneration;

    /** The counter, witnesses and replicas are as they were found on the disk. */
    DiskRollbackCheck(WitnessEnvironment node, Ledger ledger, List<Progress> replicas, boolean isKnownOld) {
        this.node = node;
        this.counter = ledger.getCounter();
        this.named = WitnessQuorum.decode(ledger.getCurrent());
        this.generation = ledger.getGeneration();
        this.isCopy = ledger.getBirthmark() == 0;
        this.mayBeClearedByPeers = !isKnownOld && !named.isEmpty();
        replicas.forEach(replica -> found.put(replica.getGroup(), replica));
    }

    /** Asks the witnesses and the replicas' peers once. It may be called again after an undecided verdict. */
    void ask(Set<NodeId> goneForGood, Consumer<Verdict> onVerdict) {
        ClusterMap cached = node.map().assumingLost(goneForGood);
        replaced.removeIf(witness -> hasSuccessor(witness, cached));
        this.goneForGood = goneForGood;
        ClusterMap map = cached.assumingLost(replaced);
        List<WitnessQuorum> quorums = named.isDepleted(map)
                ? List.of(named, new WitnessSelector(node.self(), map).without(Set.of()))
                : List.of(named);
        var asked = new TreeMap<NodeId, Address>();
        peersIn(map).forEach(peer -> map.member(peer).ifPresent(member -> asked.put(peer, member.address())));
        quorums.forEach(quorum ->
                quorum.members().forEach(witness -> asked.put(witness, quorum.addressOf(witness, map))));
        if (quorums.stream().allMatch(WitnessQuorum::isEmpty)) {
            node.seeds().forEach(seed -> asked.put(placeholderFor(seed), seed));
        }
        var request = RecallRequest.newBuilder()
                .addAllGroups(found.keySet())
                .setGeneration(showsGeneration ? generation : 0)
                .build();
        var inquiry = new Inquiry(quorums, map, asked.size(), onVerdict);
        asked.forEach((called, address) ->
                node.recall(node.locate(called, address), request, CALL_TIMEOUT, reply -> inquiry.take(called, reply)));
        if (asked.isEmpty()) {
            inquiry.conclude();
        }
    }

    /** For each group, the furthest entry that any answer so far says that this disk has held. */
    Map<Integer, LogPosition> remembered() {
        return Map.copyOf(remembered);
    }

    private Stream<NodeId> peersIn(ClusterMap map) {
        return map.groupsOn(node.self()).stream()
                .flatMap(group -> group.hosts().stream())
                .filter(peer -> !peer.equals(node.self()));
    }

    private static boolean hasSuccessor(NodeId member, ClusterMap map) {
        return map.member(member).filter(Member::lost).isPresent()
                && map.members().stream().anyMatch(other -> other.name().equals(member.name()) && !other.lost());
    }

    /** The peers whose answers are still needed because too many witnesses have to be excused. */
    private List<NodeId> silentPeers(Collection<Recollection> answers, List<WitnessQuorum> quorums, ClusterMap map) {
        Set<NodeId> answered = answerers(answers, answer -> !answer.getIsUnsureOfOwn());
        return excusesNobody(answers, quorums)
                ? List.of()
                : peersIn(map)
                        .filter(peer -> !answered.contains(peer) && !isGone(peer, map))
                        .toList();
    }

    private boolean isGone(NodeId peer, ClusterMap map) {
        return goneForGood.contains(peer) || (!isCopy && (replaced.contains(peer) || hasSuccessor(peer, map)));
    }

    /** Whether another copy of this disk, and those who have not answered, could be a majority of some group. */
    private boolean leavesAnotherMajority(Collection<Recollection> answers, ClusterMap map) {
        Set<NodeId> answered = answerers(answers);
        Stream<NodeId> voters = found.values().stream()
                .flatMap(own -> own.getVotersList().stream())
                .map(NodeId::parse);
        return found.values().stream().anyMatch(own -> own.getVotersCount() == 1)
                || Stream.concat(peersIn(map), voters)
                        .anyMatch(peer -> !peer.equals(node.self()) && !answered.contains(peer) && !isGone(peer, map));
    }

    private boolean excusesNobody(Collection<Recollection> answers, List<WitnessQuorum> quorums) {
        Set<NodeId> answered = originals(answers);
        return quorums.stream().allMatch(quorum -> quorum.meetsEveryWriteQuorum(answered));
    }

    /** Nobody knows which member listens at a seed's address until it answers. */
    private NodeId placeholderFor(Address seed) {
        return new NodeId("seed-" + (node.seeds().indexOf(seed) + 1), 0);
    }

    /** Collects the answers to one round of questions, and gives exactly one verdict. */
    private final class Inquiry {
        private final List<WitnessQuorum> quorums;
        private final ClusterMap map;
        private final Consumer<Verdict> onVerdict;
        private final Map<NodeId, Recollection> answers = new TreeMap<>();
        private int outstanding;
        private boolean awaitsStragglers;
        private boolean isConcluded;

        Inquiry(List<WitnessQuorum> quorums, ClusterMap map, int outstanding, Consumer<Verdict> onVerdict) {
            this.quorums = quorums;
            this.map = map;
            this.outstanding = outstanding;
            this.onVerdict = onVerdict;
        }

        synchronized void take(NodeId called, Optional<Recollection> reply) {
            reply.ifPresent(answer -> answers.put(called, answer));
            if (--outstanding == 0) {
                conclude();
            } else if (!awaitsStragglers && suffice(answers, quorums, map)) {
                awaitsStragglers = true;
                node.schedule(STRAGGLERS_WAIT, this::conclude);
            }
        }

        synchronized void conclude() {
            if (!isConcluded) {
                isConcluded = true;
                onVerdict.accept(judge(answers, quorums, map));
            }
        }
    }

    private Verdict judge(Map<NodeId, Recollection> answers, List<WitnessQuorum> quorums, ClusterMap map) {
        for (var answer : answers.entrySet()) {
            Optional<String> loss = lossShownBy(answer.getValue());
            if (loss.isPresent()) {
                return new Old("its disk is an old copy. " + answer.getKey() + " remembers " + loss.get());
            }
        }
        answers.values().stream()
                .flatMap(answer -> answer.getPromisedList().stream())
                .forEach(each -> remembered.merge(each.getGroup(), LogPosition.heldBy(each), LogPosition::orLater));
        boolean suffices = suffice(answers, quorums, map);
        List<Progress> clearable = found.values().stream()
                .filter(own -> mayBeClearedByPeers && haveAllVotersAnswered(own, answers.values()))
                .toList();
        if (!showsGeneration && (suffices || !clearable.isEmpty())) {
            showsGeneration = true;
            return new Provisional();
        }
        if (suffices) {
            Cleared cleared = clearanceBy(answers.values(), quorums);
            if (!mayBeClearedByPeers || !leavesAnotherMajority(answers.values(), map)) {
                return cleared;
            }
            long until = heldBack.map(HeldBack::until).orElse(node.nanoTime() + LONGEST_LEASE.toNanos());
            heldBack = Optional.of(new HeldBack(cleared, until));
        }
        Optional<HeldBack> due = heldBack.filter(held -> held.until() - node.nanoTime() <= 0);
        if (due.isPresent()) {
            return due.get().verdict();
        }
        answers.forEach(this::noteIfReplaced);
        var silent = new TreeSet<NodeId>();
        quorums.forEach(quorum -> silent.addAll(quorum.members()));
        silent.removeAll(answerers(answers.values()));
        silent.addAll(silentSeeds(answers, quorums));
        silent.addAll(silentPeers(answers.values(), quorums, map));
        if (isCopy && answers.isEmpty() && silent.isEmpty()) {
            silent.add(node.self());
        }
        clearable.forEach(own -> clearedByPeers.putIfAbsent(own.getGroup(), floorOf(own.getGroup(), answers.values())));
        return new Undecided(List.copyOf(silent), Map.copyOf(clearedByPeers));
    }

    private Cleared clearanceBy(Collection<Recollection> answers, List<WitnessQuorum> quorums) {
        var promised = new ArrayList<Progress>();
        answers.forEach(answer -> promised.addAll(answer.getPromisedList()));
        if (!excusesNobody(answers, quorums)) {
            found.keySet().forEach(group -> promised.add(floorOf(group, answers).asPromise(group)));
        }
        return new Cleared(promised, answers.stream().anyMatch(Recollection::getWasRestored));
    }

    private List<NodeId> silentSeeds(Map<NodeId, Recollection> answers, List<WitnessQuorum> quorums) {
        return quorums.stream().allMatch(WitnessQuorum::isEmpty)
                ? node.seeds().stream()
                        .map(this::placeholderFor)
                        .filter(seed -> !answers.containsKey(seed))
                        .toList()
                : List.of();
    }

    private boolean suffice(Map<NodeId, Recollection> byCalled, List<WitnessQuorum> quorums, ClusterMap map) {
        Collection<Recollection> answers = byCalled.values();
        Set<NodeId> answered = answerers(answers);
        boolean knowsSuccessors = answers.stream().allMatch(answer -> answer.getEpoch() <= map.epoch());
        return quorums.stream().allMatch(quorum -> quorum.isReadQuorum(answered, originals(answers), map))
                && !(isCopy && answers.isEmpty())
                && silentPeers(answers, quorums, map).isEmpty()
                && silentSeeds(byCalled, quorums).isEmpty()
                && (knowsSuccessors || !named.isDepleted(map))
                && (replaced.isEmpty() || quorums.stream().anyMatch(quorum -> quorum.count(answered::contains) > 0));
    }

    private static Set<NodeId> answerers(Collection<Recollection> answers) {
        return answerers(answers, _ -> true);
    }

    /** A copy that has been cleared may still lack its last second as a witness, which matters if this disk is one too. */
    private Set<NodeId> originals(Collection<Recollection> answers) {
        return answerers(answers, answer -> !answer.getIsFromCopy() || (answer.getIsCleared() && !isCopy));
    }

    private static Set<NodeId> answerers(Collection<Recollection> answers, Predicate<Recollection> counts) {
        return answers.stream()
                .filter(counts)
                .map(answer -> NodeId.parse(answer.getNode()))
                .collect(Collectors.toSet());
    }

    private void noteIfReplaced(NodeId called, Recollection answer) {
        NodeId answerer = NodeId.parse(answer.getNode());
        if (answerer.name().equals(called.name()) && !answerer.equals(called)) {
            replaced.add(called);
        }
    }

    private Optional<String> lossShownBy(Recollection recollection) {
        if (recollection.getCounter() > counter) {
            return Optional.of("counter " + recollection.getCounter() + ", and the disk has " + counter);
        }
        if (recollection.getGeneration() > generation) {
            return Optional.of("that another copy of it has been started");
        }
        return PromiseVerifier.firstBroken(
                recollection.getPromisedList().stream()
                        .filter(promise -> !clearedByPeers.containsKey(promise.getGroup()))
                        .toList(),
                found);
    }

    private boolean haveAllVotersAnswered(Progress own, Collection<Recollection> answers) {
        var voters = new HashSet<>(own.getVotersList());
        var heard = new HashSet<>(Set.of(node.self().toString()));
        for (Recollection answer : answers) {
            soundReplica(own.getGroup(), answer).ifPresent(peer -> {
                heard.add(answer.getNode());
                voters.addAll(peer.getVotersList());
            });
        }
        return own.getVotersCount() > 1 && heard.containsAll(voters);
    }

    private static Floor floorOf(int group, Collection<Recollection> answers) {
        return answers.stream()
                .flatMap(answer -> answer.getOwnList().stream())
                .filter(peer -> peer.getGroup() == group)
                .map(peer -> new Floor(LogPosition.endOf(peer).orLater(LogPosition.heldBy(peer)), peer.getTerm()))
                .reduce(Floor.NONE, Floor::orHigher);
    }

    private static Optional<Progress> soundReplica(int group, Recollection answer) {
        return answer.getOwnList().stream()
                .filter(peer -> peer.getGroup() == group && peer.getVotersCount() > 0)
                .findAny();
    }
}
