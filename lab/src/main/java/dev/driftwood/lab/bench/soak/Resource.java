package dev.driftwood.lab.bench.soak;

import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.host.HostProcess;
import dev.driftwood.tooling.Folders;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;

/** What a node could run out of, as the kernel counts it. */
public enum Resource {
    RESIDENT_MIB,
    THREADS,
    DESCRIPTORS,
    MAPPINGS,
    DISK_MIB;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }

    long usedBy(LabNode node, HostProcess process) {
        return switch (this) {
            case RESIDENT_MIB -> process.residentBytes() >> 20;
            case THREADS -> process.threads();
            case DESCRIPTORS -> process.openDescriptors();
            case MAPPINGS -> process.memoryMappings();
            case DISK_MIB -> {
                var bytes = new LongAdder();
                Folders.forEachFile(
                        node.dataDir(), file -> bytes.add(file.toFile().length()));
                yield bytes.sum() >> 20;
            }
        };
    }
}
