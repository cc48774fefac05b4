package dev.driftwood.lab.bench;

import dev.driftwood.lab.media.CorpusSpec;
import dev.driftwood.lab.media.MixSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a benchmark is told.
 *
 * @param plainKeys whether invocations have plain keys, and not ids that are routed to their outputs
 * @param cacheShare the part of the corpus that one node may cache
 * @param folder for the corpus and a local cluster. Only the nodes' logs are left in it
 * @param keptCorpora where a corpus is left for later runs with the same seed; null to make it afresh
 * @param checkout whose nodes are measured, if not this one's
 */
public record BenchmarkPlan(
        CorpusSpec corpus,
        MixSpec mix,
        boolean plainKeys,
        double cacheShare,
        Timing timing,
        Path folder,
        @Nullable Path keptCorpora,
        Optional<OtherCheckout> checkout,
        Consumer<String> progress) {
    /**
     * @param warmUp at most
     * @param probe each step of a search for goodput
     * @param measure each run that gives a figure
     */
    public record Timing(Duration warmUp, int probes, Duration probe, Duration measure) {}

    public BenchmarkPlan withMix(MixSpec other) {
        return new BenchmarkPlan(corpus, other, plainKeys, cacheShare, timing, folder, keptCorpora, checkout, progress);
    }

    public BenchmarkPlan withCheckout(OtherCheckout other) {
        return new BenchmarkPlan(
                corpus, mix, plainKeys, cacheShare, timing, folder, keptCorpora, Optional.of(other), progress);
    }
}
