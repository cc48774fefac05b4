package dev.driftwood.lab.bench;

import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.media.CorpusSpec;
import dev.driftwood.lab.media.MixSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a reader must know to trust or repeat a benchmark.
 *
 * @param cluster null for a cluster elsewhere
 * @param loadHadOwnCores false if the generator competed with the nodes
 * @param steadyAfterWarmUp false if the nodes were still speeding up when the measuring began
 */
public record BenchmarkConditions(
        CorpusSpec corpus,
        long corpusBytes,
        MixSpec mix,
        @Nullable ClusterSpec cluster,
        int cores,
        boolean loadHadOwnCores,
        boolean steadyAfterWarmUp,
        List<String> nodesThatDied) {}
