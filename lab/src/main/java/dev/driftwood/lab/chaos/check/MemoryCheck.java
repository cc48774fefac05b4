package dev.driftwood.lab.chaos.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.driftwood.lab.chaos.history.Event.Memory;
import dev.driftwood.lab.chaos.history.Fault;
import dev.driftwood.lab.chaos.history.History;
import dev.driftwood.lab.chaos.history.Span;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Whether one node's memory grew while one long fault lasted. The live heap is judged. Resident memory is only
 * reported, since a JVM takes its heap from the system at its own pace, and the memory cap already bounds that.
 *
 * @param samples in order of time
 */
record MemoryCheck(Fault fault, List<Memory> samples) {
    /** Two samples differ by the requests that happen to be in flight, and by how full the bounded caches are. */
    private static final double TOLERATED_GROWTH = 0.25;

    private static final long TOLERATED_BYTES = 16 << 20;

    static List<MemoryCheck> among(History history) {
        List<Memory> all = history.all(Memory.class);
        return history.faults().stream()
                .flatMap(fault -> all.stream()
                        .filter(sample -> fault.span().overlaps(new Span(sample.time(), sample.time())))
                        .collect(groupingBy(Memory::node, TreeMap::new, toList()))
                        .values()
                        .stream()
                        .map(samples -> new MemoryCheck(fault, samples)))
                .toList();
    }

    String node() {
        return samples.getFirst().node();
    }

    Optional<Violation> violation() {
        double limit = (double) samples.getFirst().liveHeapBytes() * (1 + TOLERATED_GROWTH) + TOLERATED_BYTES;
        return (double) samples.getLast().liveHeapBytes() > limit
                ? Optional.of(new Violation(
                        Promise.BOUNDED,
                        node(),
                        fault.span(),
                        "its memory grew during " + fault.name() + ": " + course()))
                : Optional.empty();
    }

    String course() {
        return "live heap %s MiB, resident %s MiB"
                .formatted(
                        samples.stream()
                                .map(sample -> sample.liveHeapBytes() >> 20)
                                .toList(),
                        samples.stream()
                                .map(sample -> sample.residentBytes() >> 20)
                                .toList());
    }
}
