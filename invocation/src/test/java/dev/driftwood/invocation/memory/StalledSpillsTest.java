package dev.driftwood.invocation.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Budget;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.ContinuationBytes;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.ResourceUsage;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.Reserving;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An invocation whose continuation a stalled disk has is given up here, so that it can run elsewhere. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StalledSpillsTest {
    private static final int MIB = 1 << 20;
    private static final EffectAnswer ANSWER = new EffectAnswer.Written(1, 0);

    private final CompletableFuture<Void> diskRecovers = new CompletableFuture<>();
    private final CompletableFuture<Void> writeBegan = new CompletableFuture<>();
    private final CompletableFuture<Void> closed = new CompletableFuture<>();

    @TempDir
    Path folder;

    private GuestMemoryPool guestMemoryPool;
    private GuestMemoryLease lease;

    @BeforeEach
    void open() throws IOException {
        var spills = new SpillFolder(folder, MIB, Duration.ofSeconds(2));
        guestMemoryPool = new GuestMemoryPool(new Budget("functions", 100 * MIB), spills, () -> () -> {});
        lease = guestMemoryPool.newLease(0, () -> 0);
    }

    @AfterEach
    void close() {
        diskRecovers.complete(null);
        guestMemoryPool.close();
    }

    @Test
    void aWriteThatStallsHoldsUpNeitherItsOwnerNorAnotherContinuation() throws Exception {
        ParkedContinuation stalled = park(new Stalling(1));
        do {
            // On a busy disk the file may be late, which leaves the continuation in memory.
            assertThat(stalled.spill()).isFalse();
        } while (!writeBegan.isDone());

        assertThat(stalled.resume(ANSWER)).isEqualTo(Step.Abandoned.OUT_OF_BUDGET);
        ParkedContinuation next = park(new Reserving(lease, MIB));
        assertThat(next.spill()).isFalse();
        assertThat(next.encodedBytes()).isOne();
        assertThat(closed).as("while it is being read").isNotDone();

        diskRecovers.complete(null);
        closed.get(30, TimeUnit.SECONDS);
        var _ = spillUntilItWorks();
    }

    /** A pipe stands in for the file that does not open. */
    @Test
    void aSpillThatTheDiskDoesNotGiveBackIsComputedAgain() throws Exception {
        ParkedContinuation parked = spillUntilItWorks();
        Path pipe = stallEveryFile();

        assertThat(parked.resume(ANSWER)).isEqualTo(Step.Abandoned.OUT_OF_BUDGET);
        new RandomAccessFile(pipe.toFile(), "rw").close();
    }

    @Test
    void aDiskThatStallsInTheMiddleOfASpillIsNotWaitedFor() throws Exception {
        var spills = new SpillFolder(folder, MIB, Duration.ofSeconds(10));
        var large = new Stalling(MIB);
        diskRecovers.complete(null);
        ContinuationBytes encoding = spills.write(large).read();
        long lent = encoding.pieceAt(0).byteSize();
        Path pipe = stallEveryFile();

        assertThatExceptionOfType(UncheckedIOException.class).isThrownBy(() -> encoding.pieceAt(lent));
        new RandomAccessFile(pipe.toFile(), "rw").close();
    }

    private Path stallEveryFile() throws Exception {
        List<Path> files;
        try (var listed = Files.list(folder)) {
            files = listed.toList();
        }
        Path pipe = folder.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        for (Path file : files) {
            Files.deleteIfExists(file);
            Files.createLink(file, pipe);
        }
        return pipe;
    }

    private ParkedContinuation spillUntilItWorks() {
        while (true) {
            ParkedContinuation parked = park(new Reserving(lease, MIB));
            if (parked.spill()) {
                return parked;
            }
            parked.close();
        }
    }

    private ParkedContinuation park(Continuation rest) {
        Step step = new Step.Yielded(new Effect.Append("test/output", ByteString.EMPTY, false), rest);
        return (ParkedContinuation) ((Step.Yielded) lease.park(step, Reserving.NEVER_RESTORED)).rest();
    }

    /** Its encoding waits as it would for a page of the mapped file. */
    private final class Stalling implements Continuation {
        private final int encodedBytes;

        Stalling(int encodedBytes) {
            this.encodedBytes = encodedBytes;
        }

        @Override
        public void encodeTo(MemorySegment target) {
            writeBegan.complete(null);
            diskRecovers.join();
        }

        @Override
        public Step resume(EffectAnswer answer) {
            throw new AssertionError("it is still being read");
        }

        @Override
        public long estimatedBytes() {
            return 1;
        }

        @Override
        public int encodedBytes() {
            return encodedBytes;
        }

        @Override
        public long residentBytes() {
            return 0;
        }

        @Override
        public ResourceUsage usage() {
            return new ResourceUsage(Duration.ZERO, 0, 0, List.of());
        }

        @Override
        public void close() {
            closed.complete(null);
        }
    }
}
