package dev.driftwood.replication.witness;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.driftwood.replication.state.OutOfSpaceException;
import dev.driftwood.replication.wire.Ledger;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.LongConsumer;

/** The file that holds a disk's generation, its counter and its witnesses. Any thread may read, and one at a time writes. */
final class DiskGenerationFile {
    static final String FILE = "ledger";

    private static final Duration REFUSED_WRITE_PAUSE = Duration.ofSeconds(1);

    private final WitnessEnvironment node;
    private final Ledger found;

    /** These two are on the disk, and so may be shown to others. */
    private volatile long counter;

    private volatile long generation;

    private volatile boolean isRefused;

    DiskGenerationFile(WitnessEnvironment node, Ledger found) {
        this.node = node;
        this.found = found;
        counter = found.getCounter();
        generation = found.getGeneration();
    }

    static Ledger read(WitnessEnvironment node) {
        try {
            return Ledger.parseFrom(node.read(FILE).orElse(new byte[0]));
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    long counter() {
        return counter;
    }

    long generation() {
        return generation;
    }

    /** Whether the disk has refused the last write, which is being tried again. */
    boolean isRefused() {
        return isRefused;
    }

    /** Two copies of a disk get different generations, and both are later than their own last. */
    void beginGeneration(WitnessConfiguration witnesses, Runnable onSynced) {
        long next = (((generation >> Integer.SIZE) + 1) << Integer.SIZE) | Integer.toUnsignedLong(node.randomInt());
        sync(marked(witnesses.encode(next, counter), found.getBirthmark()), () -> {
            generation = next;
            onSynced.run();
        });
    }

    /** The counter is shown only once {@code onSynced} has passed it to {@link #show}, which it may do under a lock. */
    void syncNextCounter(WitnessConfiguration witnesses, LongConsumer onSynced) {
        long next = counter + 1;
        sync(marked(witnesses.encode(generation, next), node.birthmarkOf(FILE)), () -> {
            node.noteCounterOutside(next);
            onSynced.accept(next);
        });
    }

    void show(long syncedCounter) {
        counter = syncedCounter;
    }

    private byte[] marked(Ledger ledger, long birthmark) {
        return ledger.toBuilder()
                .setBirthmark(birthmark)
                .setCopies(found.getCopies())
                .build()
                .toByteArray();
    }

    /** To the protocol, a disk that takes no writes for a while is one whose sync is slow, but whose lease is not renewed. */
    private void sync(byte[] ledger, Runnable onSynced) {
        try {
            node.sync(FILE, ledger, () -> {
                isRefused = false;
                onSynced.run();
            });
        } catch (UncheckedIOException e) {
            if (!OutOfSpaceException.isShownBy(e)) {
                throw e;
            }
            isRefused = true;
            node.schedule(REFUSED_WRITE_PAUSE, () -> sync(ledger, onSynced));
        }
    }
}
