package dev.driftwood.continuation.host;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.OwnInputQuery;
import dev.driftwood.continuation.RandomSeed;
import dev.driftwood.continuation.wire.FileTime;
import dev.driftwood.continuation.wire.OwnedValues;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import javax.crypto.Cipher;
import javax.crypto.spec.ChaCha20ParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** A function's time and randomness, which follow from its inputs and from how often it has asked. */
final class GuestEntropy {
    /** Each look at the clock takes this long, so that a loop that waits for the clock ends. */
    static final long TICK_NANOS = 1_000;

    /** Sleeping moves the clock no further than this, so that it never wraps around. */
    private static final long MAX_ELAPSED_NANOS = Duration.ofDays(36_500).toNanos();

    private static final int NONCE_BYTES = 12;
    private static final int CHUNK_BYTES = 4096;

    private final InputAccessLog looks;
    private RandomSeed seed;
    private long draws;
    private long clockNanos;
    private long elapsedNanos;

    GuestEntropy(OwnedValues owned, InputAccessLog looks) {
        this.looks = looks;
        seed = new RandomSeed(owned.getSeed());
        draws = owned.getDraws();
        clockNanos = owned.getClockNanos();
        elapsedNanos = owned.getElapsedNanos();
    }

    OwnedValues.Builder toWire() {
        return OwnedValues.newBuilder()
                .setSeed(seed.bytes())
                .setDraws(draws)
                .setClockNanos(clockNanos)
                .setElapsedNanos(elapsedNanos);
    }

    /**
     * Each task of each fork draws its own numbers. The parent's state stays as it is, because a parent that has drawn
     * nothing may be given another seed.
     *
     * @param fork which of the parent's effects the fork is, counting from 1
     */
    void branch(int fork, int task) {
        seed = new RandomSeed(ByteString.copyFrom(keystream(fork, task).update(new byte[RandomSeed.BYTES])));
    }

    /** The clock never goes back. */
    void renew(RandomSeed fresh, Instant time) {
        seed = fresh;
        sleep(Math.max(0, Instant.EPOCH.until(time).toNanos() - clockNanos));
    }

    long now() {
        looks.note(OwnInputQuery.ENTROPY);
        long now = clockNanos;
        advance(TICK_NANOS);
        return now;
    }

    /** The time for a file. The function has not seen it until it asks for it. */
    FileTime stamp() {
        advance(TICK_NANOS);
        return FileTime.newBuilder().setNanos(elapsedNanos).setSinceStart(true).build();
    }

    long nanosOf(FileTime time) {
        if (time.getSinceStart()) {
            looks.note(OwnInputQuery.ENTROPY);
        }
        return time.getNanos() + (time.getSinceStart() ? clockNanos - elapsedNanos : 0);
    }

    /** Sleeping only moves the clock. */
    void sleep(long nanos) {
        advance(Math.clamp(MAX_ELAPSED_NANOS - elapsedNanos, 0, nanos));
    }

    private void advance(long nanos) {
        clockNanos += nanos;
        elapsedNanos += nanos;
    }

    void fill(MemorySegment target) {
        looks.note(OwnInputQuery.ENTROPY);
        Cipher stream = keystream(0, draws++);
        for (long at = 0; at < target.byteSize(); at += CHUNK_BYTES) {
            var zeros = new byte[(int) Math.min(CHUNK_BYTES, target.byteSize() - at)];
            target.asSlice(at).copyFrom(MemorySegment.ofArray(stream.update(zeros)));
        }
    }

    /** ChaCha20 under the seed. Each draw and each task has a nonce of its own, so no stream says anything about another. */
    private Cipher keystream(int fork, long number) {
        byte[] nonce =
                ByteBuffer.allocate(NONCE_BYTES).putInt(fork).putLong(number).array();
        try {
            Cipher cipher = Cipher.getInstance("ChaCha20");
            cipher.init(
                    Cipher.ENCRYPT_MODE,
                    new SecretKeySpec(seed.bytes().toByteArray(), "ChaCha20"),
                    new ChaCha20ParameterSpec(nonce, 0));
            return cipher;
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every JDK has ChaCha20", e);
        }
    }
}
