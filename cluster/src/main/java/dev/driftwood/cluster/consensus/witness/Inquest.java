package dev.driftwood.cluster.consensus.witness;

import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.consensus.wire.Progress;
import dev.driftwood.cluster.consensus.wire.RecallRequest;
import dev.driftwood.cluster.consensus.wire.Recollection;
import dev.driftwood.cluster.consensus.wire.Witness;
import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.cluster.map.ClusterMap;
import dev.driftwood.cluster.map.GroupId;
import dev.driftwood.cluster.map.Member;
import dev.driftwood.cluster.transport.Address;
import dev.driftwood.cluster.transport.Poll;
import dev.driftwood.cluster.transport.Transport;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * The question that every restart must answer: is this disk behind what others remember of it?
 *
 * <p>Anybody's memory can show that it is. Only a witness's own can show that it is not, so an answer counts for the
 * member that gave it, and not for the address that was called. A namesake's shows that the witness has lost its disk,
 * which excuses it just as the map's word would. If so many are excused that their successors must be asked, the map
 * that names those must be as new as the answerers', since the disk's own is as old as the disk.
 */
final class Inquest {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    /** How long peers and spare witnesses are given once there are enough answers. They may know more. */
    private static final Duration STRAGGLERS_WAIT = Duration.ofSeconds(1);

    sealed interface Verdict {}

    /** @param peersLogs for each group, the longest log that a peer has */
    record Cleared(Map<Integer, LogPosition> peersLogs) implements Verdict {}

    record Old(String evidence) implements Verdict {}

    record Undecided(List<String> silent) implements Verdict {}

    private final Transport transport;
    private final long counter;
    private final Map<Integer, Progress> found = new HashMap<>();
    private final Set<NodeId> replaced = new HashSet<>();

    /** The counter and replicas as they were found on the disk. */
    Inquest(Transport transport, long counter, List<Progress> replicas) {
        this.transport = transport;
        this.counter = counter;
        replicas.forEach(replica -> found.put(replica.getGroup(), replica));
    }

    /** @param waiting since this process began to listen */
    Verdict hold(Function<ClusterMap, List<Panel>> panelsToAsk, ClusterMap cached, Duration waiting) {
        replaced.removeIf(node -> cached.member(node).filter(Member::lost).isPresent());
        ClusterMap map = cached.assumingLost(replaced);
        List<Panel> panels = panelsToAsk.apply(map);
        List<Witness> witnesses = panels.stream()
                .flatMap(panel -> panel.witnesses().stream())
                .distinct()
                .toList();
        var asked = new HashSet<>(witnesses);
        map.groupsOn(transport.self()).stream()
                .flatMap(group -> group.hosts().stream())
                .filter(peer -> !peer.equals(transport.self()))
                .forEach(peer -> map.member(peer).map(Panel::witness).ifPresent(asked::add));
        var request = RecallRequest.newBuilder()
                .addAllGroups(found.keySet())
                .setWaitingNanos(waiting.toNanos())
                .build();
        Deadline deadline = Deadline.after(CALL_TIMEOUT);
        Poll<Witness, Recollection> poll = Poll.of(
                asked,
                node -> transport.call(
                        Address.parse(Panel.addressOf(node, map)), WitnessBook.RECALL, request, deadline));
        poll.await(answers -> suffice(answers.values(), panels, map), deadline);
        Map<Witness, Recollection> answers = poll.await(_ -> false, deadline.atMost(STRAGGLERS_WAIT));

        for (var answer : answers.entrySet()) {
            Optional<String> loss = lossShownBy(answer.getValue());
            if (loss.isPresent()) {
                return new Old("its disk is an old copy. " + answer.getKey().getNode() + " remembers " + loss.get());
            }
        }
        if (suffice(answers.values(), panels, map)) {
            return new Cleared(longestLogs(answers.values()));
        }
        answers.forEach(this::noteIfReplaced);
        return new Undecided(witnesses.stream()
                .filter(witness -> !hasAnswered(witness, answers.values()))
                .map(Witness::getNode)
                .toList());
    }

    private boolean suffice(Collection<Recollection> answers, List<Panel> panels, ClusterMap map) {
        if (answers.stream().anyMatch(Recollection::getKeptVigil)) {
            return true;
        }
        boolean knowsSuccessors = answers.stream().allMatch(answer -> answer.getEpoch() <= map.epoch());
        List<Witness> answered = panels.stream()
                .flatMap(panel -> panel.witnesses().stream())
                .filter(witness -> hasAnswered(witness, answers))
                .toList();
        return panels.stream().allMatch(panel -> panel.wasAsked(answered, map))
                && (knowsSuccessors || !panels.getFirst().isDepleted(map))
                && (replaced.isEmpty() || !answered.isEmpty());
    }

    private static boolean hasAnswered(Witness witness, Collection<Recollection> answers) {
        return answers.stream().anyMatch(answer -> answer.getNode().equals(witness.getNode()));
    }

    private void noteIfReplaced(Witness called, Recollection answer) {
        NodeId expected = NodeId.parse(called.getNode());
        NodeId answerer = NodeId.parse(answer.getNode());
        if (answerer.name().equals(expected.name()) && !answerer.equals(expected)) {
            replaced.add(expected);
        }
    }

    private Optional<String> lossShownBy(Recollection recollection) {
        if (recollection.getCounter() > counter) {
            return Optional.of("counter " + recollection.getCounter() + ", and the disk has " + counter);
        }
        return recollection.getPromisedList().stream()
                .filter(promised -> Promises.isBroken(
                        promised, found.getOrDefault(promised.getGroup(), Promises.none(promised.getGroup()))))
                .findFirst()
                .map(promised -> "%s at term %d and entry %d"
                        .formatted(
                                GroupId.of(promised.getGroup()),
                                promised.getTerm(),
                                Math.max(promised.getAcknowledged(), promised.getCommitted())));
    }

    private static Map<Integer, LogPosition> longestLogs(Collection<Recollection> answers) {
        var longest = new HashMap<Integer, LogPosition>();
        for (Recollection answer : answers) {
            for (Progress peer : answer.getOwnList()) {
                longest.merge(peer.getGroup(), LogPosition.endOf(peer), (a, b) -> a.isBefore(b) ? b : a);
            }
        }
        return longest;
    }
}
