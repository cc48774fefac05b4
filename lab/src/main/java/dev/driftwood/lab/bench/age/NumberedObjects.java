package dev.driftwood.lab.bench.age;

import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.bench.store.StoreBenchmark;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.host.ByteSize;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.tooling.CommandException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/**
 * A series of incompressible objects of one size, whose bytes follow from their numbers.
 *
 * @param inOneShard whether the names are chosen so that their hashes lie close together
 */
record NumberedObjects(long seed, int size, boolean inOneShard) {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final int BYTES_IN_FLIGHT = 64 << 20;
    private static final int MOST_CLIENTS = 128;
    private static final int SAMPLES = 2_000;

    /** Far from the round fractions at which shards begin. */
    private static final long FIRST_BYTE_OF_HASH = 0x0B;

    int countIn(ByteSize bytes) {
        return Math.toIntExact(bytes.bytes() / size);
    }

    void put(NodeClient client, int from, int to) {
        forEach(from, to, number -> Retrying.untilOk(PATIENCE, () -> client.put(name(number), content(number))));
    }

    void delete(NodeClient client, int count) {
        forEach(0, count, number -> Retrying.untilOk(PATIENCE, () -> client.delete(name(number))));
    }

    /** Reads back an even sample of them, and throws if one differs. */
    void verify(NodeClient client, int count) {
        int step = Math.ceilDiv(count, SAMPLES);
        forEach(0, count / step, sample -> {
            String name = name(sample * step);
            byte[] read = Retrying.untilOk(PATIENCE, () -> client.get(name)).body();
            if (!Arrays.equals(read, content(sample * step))) {
                throw new CommandException(name + " came back with other bytes than were saved");
            }
        });
    }

    private void forEach(int from, int to, IntConsumer action) {
        var next = new AtomicInteger(from);
        Parallel.forEach(Collections.nCopies(Math.min(MOST_CLIENTS, BYTES_IN_FLIGHT / size), next), _ -> {
            for (int number = next.getAndIncrement(); number < to; number = next.getAndIncrement()) {
                action.accept(number);
            }
        });
    }

    private String name(int number) {
        for (var random = new SplittableRandom(~(seed + number)); ; ) {
            String name = StoreBenchmark.BUCKET + "/" + Long.toHexString(random.nextLong());
            if (!inOneShard || KeyHash.of(name).value() >> (Long.SIZE - Byte.SIZE) == FIRST_BYTE_OF_HASH) {
                return name;
            }
        }
    }

    private byte[] content(int number) {
        var bytes = new byte[size];
        new SplittableRandom(seed + number).nextBytes(bytes);
        return bytes;
    }
}
