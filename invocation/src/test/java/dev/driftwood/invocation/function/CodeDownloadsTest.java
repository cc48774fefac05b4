package dev.driftwood.invocation.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.read.ObjectReader;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CodeDownloadsTest {
    private final byte[] code = new byte[(5 << 20) + 1];
    private final CodeDownloads downloads = new CodeDownloads(Duration.ofMillis(100), MappedBytes::writtenBy, () -> {});
    private final CompletableFuture<Void> linkReturns = new CompletableFuture<>();

    CodeDownloadsTest() {
        new Random(1).nextBytes(code);
    }

    @AfterEach
    void letGo() {
        linkReturns.complete(null);
    }

    @Test
    void slowDownloadsOfLargeModulesHoldUpNoOther() throws InterruptedException {
        stall(8);

        assertThat(downloads.read(new Reader(() -> {}), code.length).toByteArray())
                .isEqualTo(code);
    }

    @Test
    void aDownloadThatFindsNoRoomGivesUp() throws InterruptedException {
        stall(CodeDownloads.MAX_AT_ONCE);

        assertThatThrownBy(() -> downloads.read(new Reader(() -> {}), code.length))
                .isInstanceOf(StoreException.Unavailable.class);
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aDownloadToAStalledDiskGivesUp() {
        var stalled = new OutputStream() {
            @Override
            public void write(int value) {
                linkReturns.join();
            }
        };
        var reported = new CompletableFuture<Void>();
        var toAStalledDisk = new CodeDownloads(
                Duration.ofMinutes(1),
                content -> MappedBytes.writtenBy(_ -> content.writeTo(stalled)),
                () -> reported.complete(null));

        assertThatThrownBy(() -> toAStalledDisk.read(new Reader(() -> {}), code.length))
                .isInstanceOf(StoreException.Unavailable.class)
                .hasMessageContaining("disk");
        assertThat(reported).isDone();
    }

    private void stall(int count) throws InterruptedException {
        var begun = new CountDownLatch(count);
        var slow = new Reader(() -> {
            begun.countDown();
            linkReturns.join();
        });
        for (int i = 0; i < count; i++) {
            Thread.startVirtualThread(() -> downloads.read(slow, code.length));
        }
        assertThat(begun.await(1, TimeUnit.MINUTES)).as("all have begun").isTrue();
    }

    private final class Reader implements ObjectReader {
        private final Runnable beforeEachRead;

        Reader(Runnable beforeEachRead) {
            this.beforeEachRead = beforeEachRead;
        }

        @Override
        public int read(long offset, ByteBuffer into, Deadline patience, Deadline deadline) {
            beforeEachRead.run();
            int length = into.remaining();
            into.put(code, (int) offset, length);
            return length;
        }

        @Override
        public void close() {}
    }
}
