package dev.driftwood.lab.chaos.check;

import static java.util.stream.Collectors.toCollection;

import dev.driftwood.lab.chaos.history.Event.Placement;
import dev.driftwood.lab.chaos.history.Fault;
import dev.driftwood.lab.chaos.history.Span;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * A time in which running nodes cannot serve a shard that has a holder away, although they are its majority. Either
 * case looks to them just like a history in which serving would lose a write: see journal 158. A wait is worked out
 * from the faults alone, and never from what a node says of itself.
 *
 * <p>Both cases follow from which nodes may run without the rest: any three, and any that have a majority of every shard.
 * Nodes that may not are an island. And a rebooted node waits if it might have run on with only those that are now away.
 *
 * @param waiting the nodes that run, and wait
 * @param away the nodes that they wait for
 */
public record WitnessWait(String name, Span span, Set<String> waiting, Set<String> away) {
    static final String ISLAND = "an island of two";
    static final String REBOOT = "a reboot with too many away";

    private static final int ENOUGH_TO_RUN = 3;

    /** From this size on, it takes one node more. */
    private static final int LARGE_CLUSTER = 19;

    /** In order of time. */
    static List<WitnessWait> among(Topology topology, List<Placement> placements, List<Fault> faults) {
        List<Fault> absences = faults.stream().filter(Fault::takesNodesAway).toList();
        var changes = new TreeSet<Long>();
        absences.forEach(fault ->
                changes.addAll(List.of(fault.span().start(), fault.span().end())));
        placements.forEach(placement -> changes.add(placement.time()));
        var waits = new ArrayList<WitnessWait>();
        Set<String> rebooted = new TreeSet<>();
        for (long start : changes.isEmpty() ? changes : changes.headSet(changes.getLast())) {
            var span = new Span(start, changes.ceiling(start + 1));
            List<Fault> inForce = absences.stream()
                    .filter(fault -> fault.span().includes(start))
                    .toList();
            var shards = new Shards(topology, placements, start);
            Set<String> holders = shards.holders();
            Set<String> away = setOf(nodesOf(inForce.stream()).filter(holders::contains));
            Set<String> up = setOf(holders.stream().filter(node -> !away.contains(node)));
            nodesOf(inForce.stream().filter(Fault::reboots)).forEach(rebooted::add);
            rebooted.removeIf(node ->
                    up.contains(node) && !shards.mayRunAlone(setOf(Stream.concat(away.stream(), Stream.of(node)))));
            if (up.size() > 1 && up.size() < ENOUGH_TO_RUN && !shards.mayRunAlone(up)) {
                add(waits, new WitnessWait(ISLAND, span, up, away));
            }
            if (!Collections.disjoint(rebooted, up)) {
                add(waits, new WitnessWait(REBOOT, span, setOf(up.stream().filter(rebooted::contains)), away));
            }
        }
        return waits;
    }

    boolean stops(Collection<String> holders) {
        return !Collections.disjoint(holders, waiting) && !Collections.disjoint(holders, away);
    }

    private static void add(List<WitnessWait> waits, WitnessWait next) {
        if (!waits.isEmpty() && waits.getLast().span.end() == next.span.start()) {
            WitnessWait last = waits.getLast();
            if (last.equals(new WitnessWait(next.name, last.span, next.waiting, next.away))) {
                waits.removeLast();
                next = new WitnessWait(
                        next.name, new Span(last.span.start(), next.span.end()), next.waiting, next.away);
            }
        }
        waits.add(next);
    }

    private static Stream<String> nodesOf(Stream<Fault> faults) {
        return faults.flatMap(fault -> fault.nodes().stream());
    }

    private static Set<String> setOf(Stream<String> nodes) {
        return nodes.collect(toCollection(TreeSet::new));
    }

    /** @param all is empty if the history does not say where the replicas were */
    private record Shards(Topology topology, List<Placement.Shard> all) {
        Shards(Topology topology, List<Placement> placements, long time) {
            this(
                    topology,
                    placements.reversed().stream()
                            .filter(placement -> placement.time() <= time)
                            .findFirst()
                            .map(Placement::shards)
                            .orElse(List.of()));
        }

        Set<String> holders() {
            return setOf(all.isEmpty() ? topology.storage() : all.stream().flatMap(shard -> shard.nodes().stream()));
        }

        boolean mayRunAlone(Set<String> nodes) {
            Set<String> holders = holders();
            return nodes.size() >= ENOUGH_TO_RUN + (holders.size() >= LARGE_CLUSTER ? 1 : 0)
                    || (all.isEmpty()
                            ? topology.racksOf(holders.stream().filter(node -> !nodes.contains(node))) <= 1
                            : all.stream().allMatch(shard -> hasMajority(shard, nodes)));
        }

        private static boolean hasMajority(Placement.Shard shard, Set<String> nodes) {
            return shard.nodes().stream().filter(node -> !nodes.contains(node)).count() <= 1;
        }
    }
}
