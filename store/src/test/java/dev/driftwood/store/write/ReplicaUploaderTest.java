package dev.driftwood.store.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.net.transport.ClusterSecret;
import dev.driftwood.net.transport.RpcPayload;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.store.file.BlobStore;
import dev.driftwood.store.peer.FileService;
import dev.driftwood.store.wire.FileReply;
import dev.driftwood.store.wire.FileReply.Status;
import dev.driftwood.store.wire.Ticket;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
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
