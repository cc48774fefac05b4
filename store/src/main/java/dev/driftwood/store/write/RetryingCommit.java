package dev.driftwood.store.write;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.object.PreparedWrite;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.shard.WriteResultCodec;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Content;
import dev.driftwood.store.wire.Locate;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.Refusal;
import dev.driftwood.store.wire.RestoreFences;
import dev.driftwood.store.wire.Ticket;
import dev.driftwood.store.wire.Write;
import dev.driftwood.store.write.BucketGate.Pass;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One write, sent until it has a result. For one thread.
 *
 * <p><b>Why it is safe.</b> Every send carries the same id, and the shard applies an id once. The id changes only when
 * the shard has retired it and no send under it is in doubt. Once any send is in doubt, no failure claims that the
 * write did not apply.
 */
final class RetryingCommit implements AutoCloseable {
    /** Time for a leader whose own disk is full to hand over to a holder that has room. */
    private static final Duration HANDOVER_PATIENCE = Duration.ofSeconds(4);

    private static final Duration RETRY_PAUSE = Duration.ofMillis(50);

    private final UploadResources uploads;
    private final UploadTicketIssuer tickets;
    private final ContentDeduplicator deduplicator;
    private final KeyHash key;
    private final ShardId shard;
    private final ProgressDeadline patience;
    private @Nullable ReplicatedUpload upload;
    private Optional<Pass> pass = Optional.empty();
    private boolean inDoubt;

    RetryingCommit(
            UploadResources uploads,
            UploadTicketIssuer tickets,
            ContentDeduplicator deduplicator,
            KeyHash key,
            ProgressDeadline patience) {
        this.uploads = uploads;
        this.tickets = tickets;
        this.deduplicator = deduplicator;
        this.key = key;
        this.shard = uploads.shards().of(key);
        this.patience = patience;
    }

    /** Makes the write's content a file. */
    ReplicatedUpload beginUpload() {
        ShardClient.Status status = uploads.shards().status(key, patience.deadline());
        tickets.observe(shard, status.clock());
        Ticket ticket = tickets.issueAt(status.clock()).toBuilder()
                .setKeyHash(key.value())
                .build();
        ReplicatedUpload begun = new ReplicatedUpload(uploads, patience, ticket, status.roster());
        upload = begun;
        return begun;
    }

    void upload(ByteString bytes) {
        ReplicatedUpload whole = beginUpload();
        for (ByteBuffer piece : bytes.asReadOnlyByteBufferList()) {
            whole.append(piece);
        }
        whole.finish();
    }

    /** @param admitted is empty if the writer found no bucket */
    WriteResult write(Write.Builder write, Optional<Pass> admitted) {
        show(admitted, write);
        if (write.hasDelete() && !write.hasNumbered()) {
            return delete(write);
        }
        return sendUntilEnded(write);
    }

    /** Every delete leaves rows behind, so the disk's reserve is only for those that remove something. */
    private WriteResult delete(Write.Builder write) {
        try {
            return sendUntilEnded(write.setNeedsRoom(true));
        } catch (StoreException.DiskFull _) {
            // No send is in doubt, so a look at the key can be the moment at which the delete takes effect.
            Located now = uploads.shards()
                    .locate(key, Locate.newBuilder().setName(write.getName()).build(), patience.deadline());
            Optional<WriteResult> idle = WriteCommands.resultOfIdleDelete(write, now);
            if (idle.isEmpty()) {
                return sendUntilEnded(write.setNeedsRoom(false));
            }
            return pass.isPresent() && pass.get().bucketStillExists(patience.deadline())
                    ? idle.get()
                    : new WriteResult.Rejected(WriteResult.Reason.NO_SUCH_BUCKET);
        }
    }

    private WriteResult sendUntilEnded(Write.Builder write) {
        ByteString bytes = inlineBytes(write);
        if (upload == null && write.hasPut()) {
            deduplicator.abbreviate(shard, write.getPutBuilder());
        }
        try {
            while (true) {
                if (upload != null && !write.getNoSuchBucket()) {
                    upload.awaitSynced(content(write));
                }
                if (write.getIdCase() == Write.IdCase.ID_NOT_SET) {
                    write.setTicket(tickets.issue(key, patience.deadline()));
                }
                Applied applied = send(Command.newBuilder().setWrite(write).build());
                if (applied.hasResult()) {
                    return ended(applied);
                }
                if (applied.hasUnfencedEra()) {
                    restoreFences(applied.getUnfencedEra());
                } else {
                    adaptTo(applied.getRefusal(), write, bytes);
                }
            }
        } catch (StoreException failure) {
            throw withDoubt(failure);
        }
    }

    /** Sends nothing to the log. Closing the result closes this commit. */
    PreparedWrite leaveToCaller(Write.Builder write, Pass admitted) {
        show(Optional.of(admitted), write);
        if (upload != null) {
            upload.awaitSynced(content(write));
        } else {
            // A shard that lacks the bytes refuses the command, and the caller then makes an ordinary write.
            deduplicator.abbreviate(shard, write.getPutBuilder());
        }
        ByteString command = write.build().toByteString();
        return new PreparedWrite() {
            @Override
            public ByteString command() {
                return command;
            }

            @Override
            public void noteCommitted() {
                if (upload != null) {
                    upload.noteCommitted();
                }
            }

            @Override
            public void close() {
                RetryingCommit.this.close();
            }
        };
    }

    WriteResult settle(Command settle) {
        try {
            return ended(send(settle));
        } catch (StoreException failure) {
            throw withDoubt(failure);
        }
    }

    private void adaptTo(Refusal refusal, Write.Builder write, ByteString bytes) {
        switch (refusal) {
            case TICKET_RETIRED -> {
                if (inDoubt) {
                    throw new StoreException.OutcomeUnknown(shard + " no longer remembers this write", null);
                }
                write.clearTicket();
            }
            case FENCED -> show(pass.orElseThrow().renew(patience.deadline()), write);
            case ROSTER_RETIRED -> Objects.requireNonNull(upload).followRoster(patience.deadline());
            case UPLOAD_RETIRED -> Objects.requireNonNull(upload).reissue();
            // The log reaches every holder, but a file can go round the full one.
            case NO_ROOM_INLINE -> upload(bytes);
            case NO_ROOM -> throw new StoreException.DiskFull("the disks of " + shard + " are full");
            case BYTES_UNKNOWN -> content(write).getSharedBuilder().setBytes(bytes);
            case REFUSAL_UNSPECIFIED, UNRECOGNIZED -> throw new IllegalStateException("an unknown refusal: upgrade");
        }
    }

    /** Doubt about this command is no doubt about the write. */
    private void restoreFences(int era) {
        var fences = RestoreFences.newBuilder()
                .setEra(era)
                .addAllLeast(pass.orElseThrow().latestFences(patience.deadline()));
        boolean wasInDoubt = inDoubt;
        try {
            var _ = send(Command.newBuilder().setRestoreFences(fences).build());
        } finally {
            inDoubt = wasInDoubt;
        }
    }

    /** Even without a bucket the write goes to the log, which alone knows whether an earlier send of it applied. */
    private void show(Optional<Pass> latest, Write.Builder write) {
        pass = latest;
        pass.flatMap(Pass::admittedBy).ifPresentOrElse(write::setAdmittedBy, write::clearAdmittedBy);
        write.setBucketId(pass.map(Pass::bucketId).orElse(0L));
        if (pass.isEmpty()) {
            write.setNoSuchBucket(true);
        }
    }

    private Applied send(Command command) {
        Deadline handover = patience.deadline().atMost(HANDOVER_PATIENCE);
        while (true) {
            try {
                Applied applied = uploads.batcher().propose(key, command, patience.deadline());
                tickets.observe(shard, applied.getClock());
                return applied;
            } catch (NotApplied.NoRoom full) {
                if (command.getWrite().getNeedsRoom() && inDoubt) {
                    // Only the log can tell what became of the earlier send.
                    return send(command.toBuilder()
                            .setWrite(command.getWrite().toBuilder().clearNeedsRoom())
                            .build());
                }
                if (command.getWrite().getNeedsRoom() || !handover.pause(RETRY_PAUSE)) {
                    throw new StoreException.DiskFull(String.valueOf(full.getMessage()));
                }
            } catch (NotApplied | OutcomeUnknown failure) {
                inDoubt |= failure instanceof OutcomeUnknown;
                if (!patience.deadline().pause(RETRY_PAUSE)) {
                    throw new StoreException.Unavailable(
                            "no majority of " + shard + " confirmed the write in time: " + failure.getMessage(),
                            failure);
                }
            }
        }
    }

    private WriteResult ended(Applied applied) {
        WriteResult result = WriteResultCodec.decode(applied.getResult());
        if (upload != null && result instanceof WriteResult.Written) {
            upload.noteCommitted();
        }
        return result;
    }

    private StoreException withDoubt(StoreException failure) {
        return inDoubt ? new StoreException.OutcomeUnknown(String.valueOf(failure.getMessage()), failure) : failure;
    }

    static ByteString inlineBytes(Write.Builder write) {
        return (write.hasAppend() ? write.getAppend() : write.getPut()).getInline();
    }

    private static Content.Builder content(Write.Builder write) {
        return write.hasAppend() ? write.getAppendBuilder() : write.getPutBuilder();
    }

    @Override
    public void close() {
        if (upload != null) {
            upload.close();
        }
    }
}
