package dev.driftwood.continuation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ThreadSchedulingTest {
    private static final Path STATE = Path.of("/proc/thread-self/sched");
    private static final String SLICE = "se.slice";

    @BeforeEach
    void requireSlices() throws IOException {
        int[] kernel = Arrays.stream(System.getProperty("os.version").split("\\D+", 3))
                .limit(2)
                .mapToInt(Integer::parseInt)
                .toArray();
        assumeTrue(Arrays.compare(kernel, new int[] {6, 12}) >= 0);
        assumeTrue(Files.exists(STATE) && Files.readString(STATE).contains(SLICE));
    }

    @Test
    void aNodesThreadsGoBeforeOrdinaryOnesAndThoseBeforeAnyGuest() {
        long ordinary = read(SLICE);

        assertThat(inANode(Thread::new, SLICE)).isLessThan(ordinary);
        assertThat(inANode(GuestThread.factory("guest"), SLICE)).isGreaterThan(ordinary);
        assertThat(inANode(GuestThread.backgroundFactory("guest"), SLICE)).isGreaterThan(ordinary);
    }

    @Test
    void theOperatorsNicenessAndPolicyAreKept() {
        long niced = on(GuestThread.factory("niced"), () -> inANode(Thread::new, "prio"));

        assertThat(niced).isEqualTo(on(GuestThread.factory("niced"), () -> read("prio")));
        assertThat(inANode(GuestThread.factory("guest"), "policy")).isEqualTo(read("policy"));
    }

    private static long inANode(ThreadFactory threads, String field) {
        return on(Thread::new, () -> {
            ThreadScheduling.PLATFORM.applyToThisThread();
            return on(threads, () -> read(field));
        });
    }

    private static long on(ThreadFactory threads, Supplier<Long> reading) {
        return CompletableFuture.supplyAsync(
                        reading, task -> threads.newThread(task).start())
                .join();
    }

    private static long read(String field) {
        try {
            return Files.readAllLines(STATE).stream()
                    .filter(line -> line.startsWith(field + " "))
                    .mapToLong(line ->
                            Long.parseLong(line.substring(line.indexOf(':') + 1).strip()))
                    .findFirst()
                    .orElseThrow();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
