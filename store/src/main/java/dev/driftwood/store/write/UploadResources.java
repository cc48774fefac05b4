package dev.driftwood.store.write;

import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.store.file.BlobStore;
import dev.driftwood.store.file.DeletionFence;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.peer.FileService;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.wire.RefusedUpload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What all of a node's uploads share. */
public final class UploadResources {
    private static final Logger log = LoggerFactory.getLogger(UploadResources.class);

    /** The holder that a quorum did not wait for gets this long to finish. After that it fetches the file itself. */
    private static final Duration STRAGGLER_GRACE = Duration.ofSeconds(30);

    private static final int MAX_UPLOADS_WITH_STRAGGLERS = 64;

    private final ShardClient shards;
    private final PerKeyWriteBatcher batcher;
    private final LostMetadata lostMetadata;
    private final Transport transport;
    private final BlobStore shelf;
    private final DeletionFence deletionFence;
    private final Budget memory;
    private final Semaphore stragglers = new Semaphore(MAX_UPLOADS_WITH_STRAGGLERS);

    public UploadResources(
            ShardClient shards, Transport transport, BlobStore shelf, DeletionFence deletionFence, Budget memory) {
        this.shards = shards;
        this.batcher = new PerKeyWriteBatcher(shards::propose, transport.lag()::waitedAtPeer);
        this.lostMetadata = new LostMetadata(transport, shards);
        this.transport = transport;
        this.shelf = shelf;
        this.deletionFence = deletionFence;
        this.memory = memory;
    }

    PerKeyWriteBatcher batcher() {
        return batcher;
    }

    LostMetadata lostMetadata() {
        return lostMetadata;
    }

    ShardClient shards() {
        return shards;
    }

    BlobStore shelf() {
        return shelf;
    }

    Budget memory() {
        return memory;
    }

    UploadTarget destination(NodeId holder) {
        return holder.equals(transport.self())
                ? new UploadTarget.Here(shelf, deletionFence)
                : new UploadTarget.There(transport, holder);
    }

    /** An upload takes room here too, while it passes. */
    void askForRoom(ObjectName name, long bytes) {
        RefusedUpload upload = RefusedUpload.newBuilder()
                .setBucket(name.bucket())
                .setBytes(bytes)
                .build();
        shelf.disks().noteRefused(upload);
        for (NodeId holder : shards.votersFor(name.hash())) {
            var _ = transport.callAsync(holder, FileService.MAKE_ROOM, upload, Deadline.after(STRAGGLER_GRACE));
        }
    }

    /** Ends an upload in the background, so that its writer waits neither for a slow holder nor for a large delete. */
    void windUp(List<ReplicaUploader> couriers, SpoolFile spool, boolean committed) {
        boolean linger = committed && stragglers.tryAcquire();
        Thread.ofVirtual().name("upload-end").start(() -> {
            try (spool) {
                if (linger) {
                    awaitStragglers(couriers);
                }
                couriers.forEach(ReplicaUploader::stop);
            } catch (IOException failure) {
                log.warn("Could not delete an upload's draft: {}", failure.toString());
            }
        });
    }

    private void awaitStragglers(List<ReplicaUploader> couriers) {
        Deadline deadline = Deadline.after(STRAGGLER_GRACE);
        couriers.forEach(ReplicaUploader::relent);
        try {
            for (ReplicaUploader uploader : couriers) {
                uploader.awaitEnd(deadline);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            stragglers.release();
        }
    }
}
