package dev.driftwood.store.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.net.transport.ClusterSecret;
import dev.driftwood.net.transport.RpcPayload;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.store.file.BlobStore;
import dev.driftwood.store.file.ChecksummedBlobFormat;
import dev.driftwood.store.file.DeletionFence;
import dev.driftwood.store.peer.FileService;
import dev.driftwood.store.wire.FileReply;
import dev.driftwood.store.wire.FileReply.Status;
import dev.driftwood.store.wire.StoredFile;
import dev.driftwood.store.wire.Ticket;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaUploaderTest {
    private static final Duration MINUTE = Duration.ofMinutes(1);
    private static final NodeId HOLDER = new NodeId("s0", 1);
    private static final Ticket TICKET = Ticket.getDefaultInstance();

    @Test
    void aLongFileWhoseChunksWereDroppedGetsTheTimeToBeSentAgainButOnlyOnce(@TempDir Path folder)
            throws IOException, InterruptedException {
        ProgressDeadline patience = ProgressDeadline.forStream(MINUTE, Deadline.after(MINUTE));
        List<Long> deadlineAtEachSeal = new CopyOnWriteArrayList<>();
        try (Transport transport = transport();
                var spool = new SpoolFile(new BlobStore(folder, 0).draft(TICKET), TICKET, new Budget("uploads", 0))) {
            transport.serveParcels(FileService.PUSH, (_, _) -> RpcPayload.of(reply(Status.DONE)));
            transport.serve(FileService.SEAL, (_, _) -> {
                deadlineAtEachSeal.add(patience.deadline().nanoTime());
                return reply(deadlineAtEachSeal.size() < 3 ? Status.NO_SOUND_COPY : Status.DONE);
            });
            spool.append(ByteBuffer.allocate(4 << 20), () -> Deadline.after(Duration.ofMinutes(1)));
            spool.finish(() -> Deadline.after(Duration.ofMinutes(1)));

            ReplicaUploader.start(spool, new UploadTarget.There(transport, HOLDER), TICKET, patience, 0)
                    .awaitEnd(Deadline.after(MINUTE));
        }

        assertThat(deadlineAtEachSeal.get(1) - deadlineAtEachSeal.get(0)).isPositive();
        assertThat(deadlineAtEachSeal.get(2)).isEqualTo(deadlineAtEachSeal.get(1));
    }

    @Test
    void theLastChunkOfAFinishedFileTakesNoCallOfItsOwn(@TempDir Path folder) throws IOException, InterruptedException {
        List<String> calls = new CopyOnWriteArrayList<>();
        Deadline deadline = Deadline.after(MINUTE);
        try (Transport transport = transport();
                var spool = new SpoolFile(new BlobStore(folder, 0).draft(TICKET), TICKET, new Budget("uploads", 0))) {
            transport.serveParcels(FileService.PUSH, (chunk, _) -> {
                calls.add("push from " + chunk.message().getPosition());
                return RpcPayload.of(reply(Status.DONE));
            });
            transport.serveParcels(FileService.SEAL, (seal, _) -> {
                long from = seal.message().getPosition();
                calls.add("seal from %d to %d"
                        .formatted(from, from + seal.attachment().remaining()));
                return RpcPayload.of(reply(Status.DONE));
            });
            int step = spool.stepBytes();
            spool.append(ByteBuffer.allocate(step + 1000), () -> deadline);
            spool.finish(() -> deadline);
            long end = ChecksummedBlobFormat.lengthOnDisk(spool.size());
            var holder = new UploadTarget.There(transport, HOLDER);

            var first = ReplicaUploader.start(spool, holder, TICKET, ProgressDeadline.until(deadline), 0);
            first.awaitEnd(deadline);
            ReplicaUploader.start(spool, holder, TICKET, ProgressDeadline.until(deadline), first.delivered())
                    .awaitEnd(deadline);

            assertThat(calls)
                    .containsExactly(
                            "push from 0",
                            "seal from %d to %d".formatted(step, end),
                            "seal from %d to %d".formatted(end, end));
        }
    }

    @Test
    void aRepeatedSealNeedsNoRoomForItsChunk(@TempDir Path folder, @TempDir Path disk) throws Exception {
        assumeTrue(succeeds("mount", "-t", "tmpfs", "-o", "size=1m", "small", disk.toString()), "mounting needs root");
        Deadline deadline = Deadline.after(MINUTE);
        try (Transport transport = transport();
                var spool = new SpoolFile(new BlobStore(folder, 0).draft(TICKET), TICKET, new Budget("uploads", 0))) {
            var files = new BlobStore(disk.resolve("objects"), 0);
            new FileService(
                            files,
                            new DeletionFence(files),
                            (_, _) -> {},
                            (_, _, _) -> false,
                            new Budget("replies", 0),
                            new SimpleMeterRegistry())
                    .serveOn(transport);
            spool.append(ByteBuffer.allocate(20_000), () -> deadline);
            spool.finish(() -> deadline);
            var file = StoredFile.newBuilder()
                    .setTicket(TICKET)
                    .setSize(spool.size())
                    .build();
            int length = Math.toIntExact(ChecksummedBlobFormat.lengthOnDisk(spool.size()));
            var holder = new UploadTarget.There(transport, HOLDER);
            assertThat(holder.seal(spool, file, 0, length, deadline)).isEqualTo(Status.DONE);

            assertThat(Files.getFileStore(disk).getTotalSpace()).isEqualTo(1 << 20);
            Files.write(
                    disk.resolve("filler"),
                    new byte[Math.toIntExact(Files.getFileStore(disk).getUsableSpace())]);

            assertThat(holder.seal(spool, file, 0, length, deadline)).isEqualTo(Status.DONE);
            var another = file.toBuilder()
                    .setTicket(TICKET.toBuilder().setIssuedAt(1))
                    .build();
            assertThat(holder.seal(spool, another, 0, length, deadline)).isEqualTo(Status.DISK_FULL);
        } finally {
            assertThat(succeeds("umount", "--lazy", disk.toString())).isTrue();
        }
    }

    private static boolean succeeds(String... command) throws IOException, InterruptedException {
        return new ProcessBuilder(command).start().waitFor() == 0;
    }

    private static Transport transport() throws IOException {
        var anyPort = new Address("127.0.0.1", 0);
        var settings =
                new Transport.Settings(anyPort, anyPort, new ClusterSecret("known to this test alone"), 16 << 20);
        return new Transport(HOLDER, settings, _ -> Optional.empty(), new SimpleMeterRegistry());
    }

    private static FileReply reply(Status status) {
        return FileReply.newBuilder().setStatus(status).build();
    }
}
