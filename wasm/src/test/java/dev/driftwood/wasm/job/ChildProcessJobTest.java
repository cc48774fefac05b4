package dev.driftwood.wasm.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.wasm.InvalidModuleException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChildProcessJobTest {
    private static final long MIB = 1 << 20;

    /** A grandchild takes 100 MiB, and keeps it until the file "leased" exists. */
    private static final String TAKES_100_MIB = """
            echo started >>starts
            (x=$(head -c 100M /dev/zero | tr '\\0' x); until [ -e leased ]; do sleep 0.05; done; echo ${#x})
            true""";

    private static final class Budget implements JobMemory {
        private final long limitBytes;
        private final LongPredicate grants;
        long heldBytes;

        Budget(long limitBytes, LongPredicate grants) {
            this.limitBytes = limitBytes;
            this.grants = grants;
        }

        @Override
        public long limitBytes() {
            return limitBytes;
        }

        @Override
        public Optional<Lease> tryTake(long bytes) {
            if (!grants.test(heldBytes + bytes)) {
                return Optional.empty();
            }
            heldBytes += bytes;
            return Optional.of(() -> heldBytes -= bytes);
        }
    }

    @Test
    void processesThatOutgrowTheLimitAreKilledAndTheModuleIsRefused() throws Exception {
        var budget = new Budget(80 * MIB, _ -> true);
        try (var job = new ChildProcessJob(budget)) {
            assertThatThrownBy(() -> job.run(script(job), ChildProcessJob.TIME_LIMIT, () -> {}))
                    .isInstanceOf(InvalidModuleException.class)
                    .hasMessageContaining("too much memory to compile: this node allows 80 MiB");
        }

        assertThat(budget.heldBytes).isZero();
    }

    @Test
    void aCommandWhoseLeaseCannotGrowStartsAgainOnceItCan() throws Exception {
        var refusals = new int[1];
        var leased = new Runnable[1];
        var budget = new Budget(1000 * MIB, total -> {
            boolean isGranted = total <= 64 * MIB || refusals[0]++ >= 3;
            if (isGranted && total > 100 * MIB) {
                leased[0].run();
            }
            return isGranted;
        });
        try (var job = new ChildProcessJob(budget)) {
            leased[0] = () -> job.file("leased").toFile().mkdir();

            assertThat(job.run(script(job), ChildProcessJob.TIME_LIMIT, () -> {}))
                    .isZero();
            assertThat(job.complaint()).isEqualTo("" + 100 * MIB);
            assertThat(Files.readAllLines(job.file("starts"))).hasSizeGreaterThan(1);
        }
        assertThat(budget.heldBytes).isZero();
    }

    @Test
    void aCommandThatNeverEndsIsKilledAndTheModuleIsRefused() throws Exception {
        var budget = new Budget(1000 * MIB, _ -> true);
        try (var job = new ChildProcessJob(budget)) {
            var command = new ProcessBuilder("sleep", "987");

            assertThatThrownBy(() -> job.run(command, Duration.ofMillis(100), () -> {}))
                    .isInstanceOf(InvalidModuleException.class)
                    .hasMessageContaining("minutes to prepare");
        }

        assertThat(ProcessHandle.current().children())
                .noneMatch(child -> child.info().commandLine().orElse("").endsWith("sleep 987"));
        assertThat(budget.heldBytes).isZero();
    }

    @Test
    void aModuleIsNotBlamedWhenOthersHaveTheMemory() throws Exception {
        try (var job = new ChildProcessJob(new Budget(1000 * MIB, _ -> false))) {
            assertThatThrownBy(() -> job.run(script(job), Duration.ZERO, () -> {}))
                    .isInstanceOf(JobMemory.Unavailable.class);
            assertThat(job.file("starts")).doesNotExist();
        }
    }

    @Test
    void theFolderOfAKilledProcessIsDeletedAndThatOfALiveOneIsNot(@TempDir Path parent) throws Exception {
        Path abandoned = Files.createDirectory(parent.resolve("driftwood-prepare1"));
        Path live = Files.createDirectory(parent.resolve("driftwood-prepare2"));
        Files.createFile(abandoned.resolve("owner.lock"));
        Files.createFile(abandoned.resolve("part0.c"));

        try (var owner = FileChannel.open(
                        live.resolve("owner.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = owner.lock()) {
            JobFolder.deleteAbandoned(parent);
        }

        assertThat(abandoned).doesNotExist();
        assertThat(live.resolve("owner.lock")).exists();
    }

    private static ProcessBuilder script(ChildProcessJob job) {
        return new ProcessBuilder("bash", "-c", TAKES_100_MIB)
                .directory(job.file("").toFile());
    }
}
