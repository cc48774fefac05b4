package dev.driftwood.lab.chaos.check;

import static java.util.function.Predicate.not;

import dev.driftwood.lab.chaos.history.Event.Placement;
import dev.driftwood.lab.chaos.history.Fault;
import dev.driftwood.lab.chaos.history.History;
import dev.driftwood.lab.chaos.history.Span;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What the faults of a history left of the cluster at each moment, which decides what was promised then.
 *
 * <p>A fault is over when it has been undone, and a restarted node then has fixed times to come back. A node can shorten
 * those by being quick, but cannot lengthen them by saying that it is not ready.
 *
 * @param faults each lasts until its nodes had to be ready
 * @param reachable counts a node that is slow, or still warming up, as part of a majority. An outcome is due in time
 *     from such a majority
 * @param healthy does not count them. Success is due only from such a majority
 * @param readable is the same, but counts a node whose disk is full
 */
record FaultConditions(
        Topology topology,
        List<Fault> faults,
        List<WitnessWait> waits,
        MajorityTimeline reachable,
        MajorityTimeline healthy,
        MajorityTimeline readable) {
    /** A process that has not opened its port cannot be reached. */
    private static final Duration TIME_TO_LISTEN = Duration.ofSeconds(10);

    /** That, and the 8 s for which a node may warm up. */
    private static final Duration TIME_TO_BE_READY = Duration.ofSeconds(20);

    /** A replica that was destroyed is no part of a majority until it has been made again. A campaign has little data. */
    private static final Duration TIME_TO_REPAIR = Duration.ofSeconds(60);

    /** For what was accepted. An island may refuse calls, but owes an outcome and success like any majority. */
    static FaultConditions of(History history) {
        return of(history, wait -> !wait.name().equals(WitnessWait.ISLAND));
    }

    /** For new calls. */
    static FaultConditions sparingIslands(History history) {
        return of(history, _ -> true);
    }

    private static FaultConditions of(History history, Predicate<WitnessWait> isAnExcuse) {
        var topology = new Topology(history);
        List<Placement> placements = history.all(Placement.class);
        List<Fault> faults = history.faults().stream()
                .map(fault -> fault.prolonged(TIME_TO_LISTEN, TIME_TO_BE_READY, TIME_TO_REPAIR))
                .toList();
        List<Fault> outages = history.faults().stream()
                .filter(not(Fault::leavesNodesVoting))
                .map(fault -> fault.prolonged(TIME_TO_LISTEN, Duration.ZERO, TIME_TO_REPAIR))
                .toList();
        List<WitnessWait> waits = WitnessWait.among(topology, placements, outages);
        List<WitnessWait> excuses = waits.stream().filter(isAnExcuse).toList();
        List<Fault> harmingReads =
                faults.stream().filter(not(Fault::fillsADisk)).toList();
        return new FaultConditions(
                topology,
                faults,
                waits,
                new MajorityTimeline(topology, placements, outages, excuses),
                new MajorityTimeline(topology, placements, faults, excuses),
                new MajorityTimeline(topology, placements, harmingReads, excuses));
    }

    /** As the other half sees each cut into halves. */
    static FaultConditions acrossTheCutsOf(History history) {
        var topology = new Topology(history);
        List<Fault> faults = history.faults().stream()
                .map(fault -> fault.cutsInTwo() ? fault.on(topology.allBut(fault.nodes())) : fault)
                .toList();
        return sparingIslands(new History(history.events(), faults));
    }

    Stream<Fault> faultsIn(Span span) {
        return faults.stream().filter(fault -> fault.span().overlaps(span));
    }

    /** The faults that impaired a node at any time in a span. */
    Stream<Fault> faultsOn(String node, Span span) {
        return faultsIn(span).filter(fault -> fault.nodes().contains(node));
    }

    boolean wasFit(String node, Span span) {
        return faultsOn(node, span).findAny().isEmpty();
    }
}
