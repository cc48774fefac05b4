package dev.driftwood.store.write;

import static dev.driftwood.store.shard.ObjectMachine.MAX_INLINE_BYTES;
import static dev.driftwood.store.shard.ObjectMachine.MAX_OBJECT_BYTES;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.catalog.CatalogSnapshot;
import dev.driftwood.store.commit.StagedRowResolver;
import dev.driftwood.store.object.MultipartCompletion;
import dev.driftwood.store.object.MultipartId;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.PutRequest;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.object.WriteResult.Reason;
import dev.driftwood.store.outbox.Outbox;
import dev.driftwood.store.outbox.Subscriptions;
import dev.driftwood.store.shard.Etag;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.shard.WriteResultCodec;
import dev.driftwood.store.wire.Content;
import dev.driftwood.store.wire.Ticket;
import dev.driftwood.store.wire.Write;
import dev.driftwood.store.write.BucketGate.Pass;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Turns each kind of write into a {@link RetryingCommit}: small content rides in the command, and the rest in a file. */
public final class ObjectWriter {
    private static final WriteResult NO_SUCH_BUCKET = new WriteResult.Rejected(Reason.NO_SUCH_BUCKET);

    /** One part in so many of the uploads' memory is kept from streamed bodies. */
    private static final int MEMORY_OVER_KEPT = 9;

    private final UploadResources uploads;

    /** A sender decides how long its upload lasts. Accepted calls, whose bytes are all here, must not have to wait for that. */
    private final Budget memoryForStreams;

    /** Slow senders must leave room for files, which are charged less. */
    private final Budget memoryForTheLog;

    /** An origin decides how long a copy lasts, and cannot be evicted as a slow client can. */
    private final Budget memoryForCopies;

    private final UploadTicketIssuer tickets;
    private final ContentDeduplicator deduplicator = new ContentDeduplicator(MonotonicClock.SYSTEM);
    private final BucketGate buckets;
    private final VerifiedWallClock wallClock;
    private final StagedRowResolver rows;
    private final Supplier<Optional<CatalogSnapshot>> leasedCatalog;
    private final Subscriptions subscriptions = new Subscriptions();

    public ObjectWriter(
            UploadResources uploads,
            Duration ticketLife,
            BucketGate buckets,
            VerifiedWallClock wallClock,
            StagedRowResolver rows,
            Supplier<Optional<CatalogSnapshot>> leasedCatalog) {
        this.leasedCatalog = leasedCatalog;
        this.uploads = uploads;
        long capacity = uploads.memory().capacityBytes();
        this.memoryForStreams =
                uploads.memory().part("streamed puts", capacity - capacity / MEMORY_OVER_KEPT, 2 * capacity / 3);
        this.memoryForTheLog = memoryForStreams.part("inline puts", capacity / 2, capacity / 8);
        this.memoryForCopies = memoryForStreams.part("copies from origins", capacity / 3);
        this.tickets = new UploadTicketIssuer(uploads.shards(), ticketLife);
        this.buckets = buckets;
        this.wallClock = wallClock;
        this.rows = rows;
    }

    public WriteResult write(Mutation mutation, Deadline deadline) {
        Optional<Pass> pass = buckets.admit(mutation.name().bucket(), deadline);
        return pass.isPresent()
                ? commit(
                        mutation.name(),
                        WriteCommands.write(mutation, dateFor(mutation.name(), deadline)),
                        pass.get(),
                        ProgressDeadline.until(deadline))
                : NO_SUCH_BUCKET;
    }

    /** Returns once a quorum has synced the file. The holder that it did not wait for may still finish. */
    Content.Builder upload(KeyHash key, Consumer<ReplicatedUpload> fill, Deadline deadline) {
        ProgressDeadline patience = ProgressDeadline.until(deadline);
        try (var _ = reserveMemory(uploads.memory(), patience);
                RetryingCommit commit = begin(key, patience)) {
            ReplicatedUpload upload = commit.beginUpload();
            fill.accept(upload);
            upload.finish();
            Content.Builder file = Content.newBuilder();
            upload.awaitSynced(file);
            upload.noteCommitted();
            return file;
        }
    }

    Instant dateFor(ObjectName name, Deadline deadline) {
        return wallClock.now(name.hash(), deadline);
    }

    ContentDeduplicator deduplicator() {
        return deduplicator;
    }

    public MultipartId beginMultipart(ObjectName name, Deadline deadline) {
        Ticket ticket =
                tickets.issueAt(uploads.shards().status(name.hash(), deadline).clock());
        return new MultipartId(name.hash(), ticket.getIssuedAt(), ticket.getNonce());
    }

    public WriteResult completeMultipart(MultipartCompletion completion, Deadline deadline) {
        ObjectName name = completion.put().name();
        return buckets.admit(name.bucket(), deadline)
                .filter(pass -> pass.bucketId() == completion.bucketId())
                .map(pass -> commit(
                        name,
                        WriteCommands.complete(completion, dateFor(name, deadline)),
                        pass,
                        ProgressDeadline.until(deadline)))
                .orElse(NO_SUCH_BUCKET);
    }

    public WriteResult abortMultipart(MultipartId upload, Deadline deadline) {
        var proposer = new RetryingProposer(uploads, upload.key(), () -> deadline);
        return WriteResultCodec.decode(
                proposer.sendAlone(WriteCommands.abort(upload)).getResult());
    }

    public WriteResult put(
            PutRequest request, ReadableByteChannel body, LongSupplier sendersClock, Duration standstill, Duration left)
            throws IOException {
        try (var start = new BufferedBodyPrefix(body)) {
            ProgressDeadline patience = ProgressDeadline.forStream(standstill, Deadline.after(left));
            Optional<Pass> pass = buckets.admit(request.name().bucket(), patience.deadline());
            if (pass.isEmpty()) {
                return NO_SUCH_BUCKET;
            }
            boolean isCopy = request.copy().isPresent();
            // Every holder is asked at once for a system object's extents, so each would cross the links three times.
            if (!start.isWhole() && !request.name().bucket().equals(ObjectName.SYSTEM_BUCKET)) {
                long asked = sendersClock.getAsLong();
                start.readOn(isCopy ? memoryForCopies : memoryForTheLog);
                patience.excuse(Duration.ofNanos(sendersClock.getAsLong() - asked));
            }
            if (start.isWhole()) {
                return putInline(request, start.bytes(), pass.get(), patience);
            }
            start.release();
            try (var _ = reserveMemory(isCopy ? memoryForCopies : memoryForStreams, patience)) {
                return putFile(request, start, body, sendersClock, pass.get(), patience);
            }
        }
    }

    public void askForRoom(ObjectName name, long bytes) {
        uploads.askForRoom(name, bytes);
    }

    private WriteResult putInline(PutRequest request, ByteString bytes, Pass pass, ProgressDeadline patience) {
        Content.Builder content = WriteCommands.inline(bytes);

        return commit(
                request.name(),
                WriteCommands.put(request, content, dateFor(request.name(), patience.deadline())),
                pass,
                patience);
    }

    private WriteResult putFile(
            PutRequest request,
            BufferedBodyPrefix start,
            ReadableByteChannel body,
            LongSupplier sendersClock,
            Pass pass,
            ProgressDeadline patience)
            throws IOException {
        try (RetryingCommit commit = begin(request.name().hash(), patience)) {
            ReplicatedUpload upload = commit.beginUpload();
            Etag etag = new Etag();
            start.bytes().asReadOnlyByteBufferList().forEach(part -> {
                etag.add(part);
                upload.append(part);
            });
            // A long upload would otherwise keep it on the heap.
            start.close();
            ByteBuffer chunk = ByteBuffer.allocate(SpoolFile.stepBytes(uploads.memory()));
            for (boolean more = true; more; chunk.clear()) {
                long asked = sendersClock.getAsLong();
                more = fill(chunk, body);
                patience.excuse(Duration.ofNanos(sendersClock.getAsLong() - asked));
                if (upload.size() + chunk.flip().remaining() > MAX_OBJECT_BYTES) {
                    return new WriteResult.Rejected(Reason.TOO_LARGE);
                }
                etag.add(chunk);
                upload.append(chunk);
            }
            upload.finish();
            // The body may have taken longer than the lease by which the write names its subscriptions.
            var _ = buckets.exists(request.name().bucket(), patience.deadline());
            Content.Builder content = Content.newBuilder().setEtag(etag.finish());
            return commit.write(
                    notifying(
                            request.name(),
                            WriteCommands.put(request, content, dateFor(request.name(), patience.deadline()))),
                    pass);
        }
    }

    private WriteResult commit(ObjectName name, Write.Builder unaddressed, Pass pass, ProgressDeadline patience) {
        Write.Builder write = notifying(name, unaddressed);
        ByteString bytes = RetryingCommit.inlineBytes(write);
        try (RetryingCommit commit = begin(name.hash(), patience)) {
            if (bytes.size() <= MAX_INLINE_BYTES) {
                return commit.write(write, pass);
            }
            try (var _ = reserveMemory(uploads.memory(), patience)) {
                commit.upload(bytes);
                return commit.write(write, pass);
            }
        }
    }

    /**
     * Names the subscriptions that get an event if the write changes its key. Checking the bucket has just renewed the lease
     * if that was possible. Without one, the write goes ahead, and its event is matched with subscriptions later.
     */
    Write.Builder notifying(ObjectName name, Write.Builder write) {
        // A restored write has a Notify only if it is to fire triggers.
        if ((!write.getIsRestored() || write.hasNotify()) && !name.bucket().equals(ObjectName.SYSTEM_BUCKET)) {
            subscribersTo(write.getName(), write.hasDelete())
                    .forEach(id -> write.getNotifyBuilder().addSubscriptions(id));
            if (write.hasDelete() && write.hasVersionId()) {
                write.getNotifyBuilder().addAllIfReinstated(subscribersTo(write.getName(), false));
            }
        }
        return write;
    }

    private List<Long> subscribersTo(String object, boolean isDelete) {
        return leasedCatalog
                .get()
                .map(catalog -> subscriptions.matching(catalog, object, isDelete))
                .orElse(List.of(Outbox.UNMATCHED));
    }

    private RetryingCommit begin(KeyHash key, ProgressDeadline patience) {
        return new RetryingCommit(uploads, tickets, deduplicator, rows, key, patience);
    }

    private Budget.Lease reserveMemory(Budget memory, ProgressDeadline patience) {
        return memory.take(SpoolFile.STEPS_IN_MEMORY * SpoolFile.stepBytes(uploads.memory()), patience.deadline())
                .orElseThrow(() -> new StoreException.Unavailable("this node has too many uploads under way", null));
    }

    /** Returns false if the body ended before the chunk was full. */
    private static boolean fill(ByteBuffer chunk, ReadableByteChannel body) throws IOException {
        while (chunk.hasRemaining()) {
            if (body.read(chunk) < 0) {
                return false;
            }
        }
        return true;
    }
}
