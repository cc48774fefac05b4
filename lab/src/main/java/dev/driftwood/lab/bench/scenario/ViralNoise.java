package dev.driftwood.lab.bench.scenario;

import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.Traffic;
import dev.driftwood.lab.media.Corpus;
import dev.driftwood.tooling.Folders;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;

/** A large object of which everyone wants the checksum of another range. */
final class ViralNoise {
    private static final String NAME = Corpus.BUCKET + "/viral.bin";
    private static final int BYTES = 60 << 20;
    private static final int RANGE_BYTES = 1 << 20;
    private static final int LIVE_STATE_KIB = 16;

    private final BenchmarkCluster rig;
    private final Path file;

    ViralNoise(BenchmarkCluster rig) {
        this.rig = rig;
        this.file = rig.corpus().folder().resolve(NAME);
        byte[] noise = new byte[BYTES];
        new SplittableRandom(rig.plan().corpus().seed()).nextBytes(noise);
        Folders.write(file, noise);
    }

    /** Calls on a new version, which no node has cached. */
    Traffic fromCold() {
        rig.store(List.of(NAME));
        return new Traffic(
                rig.nodes(), random -> SampleCall.anywhereIn(NAME, file, RANGE_BYTES, LIVE_STATE_KIB, random));
    }
}
