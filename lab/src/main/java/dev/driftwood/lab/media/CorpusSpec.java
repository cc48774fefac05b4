package dev.driftwood.lab.media;

import dev.driftwood.tooling.CommandException;
import java.util.random.RandomGenerator;

/**
 * What a corpus holds. Sizes are log-normal, between a third of the median and ten times it.
 *
 * @param objects photos, clips and recordings, as 8 to 1 to 1. With phones, a quarter of the photos are HEIC.
 *     The lists for contact sheets come on top
 */
public record CorpusSpec(long seed, int objects, long medianBytes, double sigma, MediaProfile profile) {
    public static final int REFERENCE_OBJECTS = 400;
    public static final long REFERENCE_MEDIAN_BYTES = 6L << 20;
    public static final double REFERENCE_SIGMA = 0.7;

    private static final int MIN_OBJECTS = 10;
    private static final long MIN_MEDIAN_BYTES = 64L << 10;
    private static final long MAX_MEDIAN_BYTES = 8L << 20;

    public CorpusSpec {
        if (objects < MIN_OBJECTS || medianBytes < MIN_MEDIAN_BYTES || medianBytes > MAX_MEDIAN_BYTES || sigma < 0) {
            throw new CommandException("a corpus needs at least 10 objects, a median of 64k to 8m, and a sigma from 0");
        }
    }

    public CorpusSpec(long seed, int objects, long medianBytes, double sigma) {
        this(seed, objects, medianBytes, sigma, MediaProfile.REFERENCE);
    }

    /** The reference lab's: a median of 6 MiB, within 2 to 60. */
    public static CorpusSpec reference(long seed, int objects) {
        return new CorpusSpec(seed, objects, REFERENCE_MEDIAN_BYTES, REFERENCE_SIGMA);
    }

    /** For a benchmark that brings objects of its own. */
    public static CorpusSpec smallest(long seed) {
        return new CorpusSpec(seed, MIN_OBJECTS, MIN_MEDIAN_BYTES, 0);
    }

    public long drawBytes(RandomGenerator random) {
        long bytes = Math.round(medianBytes * Math.exp(sigma * random.nextGaussian()));
        return Math.clamp(bytes, medianBytes / 3, medianBytes * 10);
    }
}
