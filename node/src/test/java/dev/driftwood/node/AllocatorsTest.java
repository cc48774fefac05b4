package dev.driftwood.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Deadline;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What {@code jvm.options} makes of memory that has been freed, for which no budget pays. */
class AllocatorsTest {
    private static final int BLOCK_BYTES = 64 << 10;
    private static final int BLOCKS = 2048;
    private static final int PAGE_BYTES = 4096;

    @Test
    void nativeMemoryGoesBackToTheKernelThoughItLiesBetweenBlocksThatAreInUse() throws IOException {
        List<Long> freed = new ArrayList<>();
        try (var kept = Arena.ofConfined()) {
            try (var passing = Arena.ofConfined()) {
                for (int i = 0; i < BLOCKS; i++) {
                    MemorySegment block = passing.allocate(BLOCK_BYTES).fill((byte) 1);
                    freed.add(block.address() + BLOCK_BYTES / 2);
                    var _ = kept.allocate(PAGE_BYTES);
                }
            }

            Deadline deadline = Deadline.after(Duration.ofMinutes(1));
            while (countResident(freed) >= BLOCKS / 2) {
                assertThat(deadline.pause(Duration.ofMillis(100)))
                        .as("it goes back in time")
                        .isTrue();
            }
        }
    }

    @Test
    void threadsThatTakeTurnsShareOneChunkOfPooledBuffers() throws InterruptedException {
        var pool = PooledByteBufAllocator.DEFAULT;
        for (int i = 0; i < 16; i++) {
            Thread.ofVirtual()
                    .start(() -> pool.directBuffer(BLOCK_BYTES).release())
                    .join();
        }

        assertThat(pool.metric().usedDirectMemory())
                .isLessThanOrEqualTo(pool.metric().chunkSize());
    }

    /** The file has eight bytes for each page, whose highest bit says that the page is in memory. */
    private static int countResident(List<Long> addresses) throws IOException {
        int resident = 0;
        try (var pages = Files.newByteChannel(Path.of("/proc/self/pagemap"))) {
            for (long address : addresses) {
                var entry = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.nativeOrder());
                pages.position(address / PAGE_BYTES * Long.BYTES).read(entry);
                resident += entry.getLong(0) < 0 ? 1 : 0;
            }
        }
        return resident;
    }
}
