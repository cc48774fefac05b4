package dev.driftwood.store;

import static dev.driftwood.store.StoreRig.MIB;
import static dev.driftwood.store.StoreRig.random;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.net.transport.RpcPayload;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.PutRequest;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.peer.FileService;
import dev.driftwood.store.wire.DiskProgress;
import dev.driftwood.store.wire.FileReply;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A long file has reached its three holders, which take longer to seal it than an upload may stand still. */
class BusyHoldersTest extends StoreScenario {
    private static final Duration STANDSTILL = Duration.ofSeconds(10);
    private static final FileReply DONE =
            FileReply.newBuilder().setStatus(FileReply.Status.DONE).build();

    private final List<Transport> holders = new ArrayList<>();
    private final CompletableFuture<FileReply> sealed = new CompletableFuture<>();

    @AfterEach
    void stopHolders() {
        sealed.complete(DONE);
        holders.forEach(Transport::close);
    }

    @Test
    void itIsSavedIfTheDisksOfAMajorityKeepMoving() throws IOException {
        addHolders(moving(), moving(), () -> 7);

        assertThat(upload()).isInstanceOf(WriteResult.Written.class);
    }

    @Test
    void itFailsInTimeIfOnlyOneDiskDoes() throws IOException {
        addHolders(moving(), () -> 7, () -> 7);

        assertThatThrownBy(this::upload).isInstanceOf(StoreException.Unavailable.class);
    }

    private static LongSupplier moving() {
        return new AtomicLong()::incrementAndGet;
    }

    private void addHolders(LongSupplier... disks) throws IOException {
        for (LongSupplier disk : disks) {
            Transport holder = rig.addScripted("r" + holders.size());
            holder.serveParcels(FileService.PUSH, (_, _) -> RpcPayload.of(DONE));
            holder.serve(
                    FileService.SEAL,
                    (_, _) -> sealed.completeOnTimeout(DONE, 2 * STANDSTILL.toSeconds(), TimeUnit.SECONDS)
                            .join());
            holder.serve(
                    FileService.PROGRESS,
                    (_, _) ->
                            DiskProgress.newBuilder().setSteps(disk.getAsLong()).build());
            holders.add(holder);
        }
        rig.setRoster(holders.stream().map(Transport::self).toList());
    }

    private WriteResult upload() throws IOException {
        var body = Channels.newChannel(new ByteArrayInputStream(random(9 * MIB)));
        return outsider.store().put(new PutRequest(NAME, Metadata.NONE, Condition.ALWAYS), body, STANDSTILL);
    }
}
