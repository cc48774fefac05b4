package dev.driftwood.replication.replica;

import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.KeyHash;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** Counts a leader's commands, and keeps the keys of the last few. Thread-safe, and never blocks. */
final class CommandSample {
    private static final int KEPT = 256;

    private final AtomicLong count = new AtomicLong();
    private final AtomicLongArray keys = new AtomicLongArray(KEPT);

    void note(long keyHash) {
        keys.lazySet((int) (count.getAndIncrement() % KEPT), keyHash);
    }

    Replica.Commands read() {
        long now = count.get();
        return new Replica.Commands(
                now,
                IntStream.range(0, (int) Math.min(now, KEPT))
                        .mapToObj(place -> new KeyHash(keys.get(place)))
                        .toList());
    }
}
