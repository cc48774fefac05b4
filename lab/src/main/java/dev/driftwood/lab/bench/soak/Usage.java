package dev.driftwood.lab.bench.soak;

import java.util.List;

/** One node's use of one resource, sampled at even intervals from the start of a run to its end. */
public record Usage(String node, Resource resource, List<Long> samples) {
    /** A use that grew steadily from nothing would show 67%. */
    public static final double MOST_GROWTH = 0.10;

    /** The median of the first, middle or last third of the run. The first is for warming up. */
    public long medianOfThird(int third) {
        List<Long> sorted = samples.subList(third * samples.size() / 3, (third + 1) * samples.size() / 3).stream()
                .sorted()
                .toList();
        return sorted.get(sorted.size() / 2);
    }

    /** From the middle third to the last, as a share. */
    public double growth() {
        return (double) medianOfThird(2) / Math.max(1, medianOfThird(1)) - 1;
    }

    public boolean levelsOff() {
        return growth() <= MOST_GROWTH;
    }
}
