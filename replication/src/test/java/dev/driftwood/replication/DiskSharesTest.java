package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.replica.Gates;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A client's share of the disks refuses nothing while they have room for as much again as it takes. */
class DiskSharesTest {
    private static final long SHARE_BYTES = 512 << 20;

    /** Long enough for a group to come to rest, and for the leader's last news of a disk to be old. */
    private static final Duration REST = Duration.ofSeconds(3);

    @TempDir
    Path folder;

    /** Counts far more against its one client than its row takes, as happens to rows that compress well. */
    private static final class Overcounter implements ReplicatedMachine {
        static final MachineId ID = new MachineId(12);
        private static final ByteString ACCOUNT = ByteString.copyFromUtf8("account");

        @Override
        public MachineId id() {
            return ID;
        }

        @Override
        public ByteString apply(ByteString command, Table state, ApplyContext context) {
            state.put(
                    ACCOUNT,
                    ByteString.copyFrom(ByteBuffer.allocate(8).putLong(1L << 60).flip()));
            return command;
        }

        @Override
        public Optional<ByteString> accountOf(ByteString command) {
            return Optional.of(ACCOUNT);
        }

        @Override
        public ByteString query(ByteString query, TableView state, ApplyContext context) {
            return query;
        }
    }

    @Test
    void aClientIsNotChargedForMoreThanTheWholeStateTakes() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            IntStream.range(0, 3)
                    .forEach(number -> cluster.node(number).groups().register(new Overcounter()));
            cluster.settle();

            for (String item : List.of("first", "second")) {
                var command = ByteString.copyFromUtf8(item);
                await().atMost(TestCluster.PATIENCE)
                        .ignoreExceptionsInstanceOf(OutcomeUnknown.class)
                        .until(() -> cluster.node(0)
                                .groups()
                                .propose(
                                        TestCluster.SHARD,
                                        Overcounter.ID,
                                        command,
                                        Deadline.after(TestCluster.PATIENCE))
                                .equals(command));
            }
        }
    }

    @Test
    void aGroupAtRestDoesNotGoByDisksThatHaveSinceBeenEnlarged() throws Exception {
        assumeTrue(run("mount", "-t", "tmpfs", "-o", "size=256m", "small", folder.toString()), "mounting needs root");
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            cluster.node(0).save("saved");
            Replica leader = cluster.node(0).replica().orElseThrow();
            assertThat(Gates.hasHeadroomFor(leader, SHARE_BYTES)).isFalse();
            await().pollDelay(REST).until(() -> true);

            assertThat(run("mount", "-o", "remount,size=2g", folder.toString())).isTrue();
            for (int number = 0; number < 3; number++) {
                Gates.lookAtDisk(cluster.node(number).replica().orElseThrow());
            }

            assertThat(Gates.hasHeadroomFor(leader, SHARE_BYTES)).isTrue();
        } finally {
            var _ = run("umount", "--lazy", folder.toString());
        }
    }

    private static boolean run(String... command) throws Exception {
        return new ProcessBuilder(command).inheritIO().start().waitFor() == 0;
    }
}
