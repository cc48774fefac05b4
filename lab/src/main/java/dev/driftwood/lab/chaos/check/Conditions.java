package dev.driftwood.lab.chaos.check;

import dev.driftwood.lab.chaos.history.Event.Placement;
import dev.driftwood.lab.chaos.history.Fault;
import dev.driftwood.lab.chaos.history.History;
import dev.driftwood.lab.chaos.history.Span;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * What the faults of a history left of the cluster at each moment, which decides what was promised then.
 *
 * @param reachable counts a starved node, and a node with a slow disk, as part of a majority. An outcome is due in
 *     time from such a majority
 * @param healthy does not count them. Success is due only from such a majority
 */
record Conditions(Topology topology, List<Fault> faults, Majority reachable, Majority healthy) {
    static Conditions of(History history) {
        var topology = new Topology(history);
        List<Placement> placements = history.all(Placement.class);
        List<Fault> faults = history.faults();
        List<Fault> outages =
                faults.stream().filter(fault -> !fault.onlySlows()).toList();
        return new Conditions(
                topology,
                faults,
                new Majority(topology, placements, outages),
                new Majority(topology, placements, faults));
    }

    /** Whether work on these keys had to succeed. While any node is starved, work must end in time but may fail. */
    boolean allowedSuccess(Span span, Collection<String> keys) {
        return healthy.heldThroughout(span, keys) && faultsIn(span).noneMatch(Fault::starves);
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
