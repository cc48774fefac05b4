package dev.driftwood.store.meter;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;

/** What the store counts. */
public enum StoreCounter {
    READ("read.bytes", "Bytes of files read for this node's own requests, by where they came from"),
    PULLED("pulled.bytes", "Bytes of files that this node received from others, for reads and for repair"),
    SERVED("served.bytes", "Bytes of files that other nodes pulled from this one"),
    REPAIRED_FILES("repaired.files", "Files that were missing or damaged here, and have been rebuilt"),
    REPAIRED_BYTES("repaired.bytes", "Bytes fetched to rebuild files"),
    DAMAGED("damaged.files", "Files that failed a checksum"),
    REFUSED_READS(
            "refused.reads",
            "Reads that a disk was too busy to serve in time, for which a call was refused or a download waited"),
    SCRUBBED("scrubbed.bytes", "Bytes checked in the background"),
    COLLECTED("collected.files", "Files deleted because no version needs them");

    private final String name;
    private final String description;

    StoreCounter(String name, String description) {
        this.name = "driftwood.store." + name;
        this.description = description;
    }

    public Counter in(MeterRegistry meters, String... tags) {
        return Counter.builder(name).description(description).tags(tags).register(meters);
    }
}
