package dev.driftwood.store.write;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.commit.StagedRowResolver;
import dev.driftwood.store.commit.StagedRowWait;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.shard.WriteResultCodec;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Content;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.Refusal;
import dev.driftwood.store.wire.RestoreFences;
import dev.driftwood.store.wire.Ticket;
import dev.driftwood.store.wire.Versioning;
import dev.driftwood.store.wire.Write;
import dev.driftwood.store.write.BucketGate.Pass;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One write, sent until it has a result. For one thread.
 *
 * <p><b>Why it is safe.</b> Every send carries the same id, and the shard applies an id once. The id changes only when
 * the shard has retired it and no send under it is in doubt. Once any send is in doubt, no failure claims that the
 * write did not apply.
 */
final class RetryingCommit implements AutoCloseable {
    private final UploadResources uploads;
    private final UploadTicketIssuer tickets;
    private final ContentDeduplicator deduplicator;
    private final KeyHash key;
    private final ShardId shard;
    private final ProgressDeadline patience;
    private final StagedRowResolver rows;
    private final RetryingProposer proposer;
    private @Nullable ReplicatedUpload upload;
    private Optional<Pass> pass = Optional.empty();

    RetryingCommit(
            UploadResources uploads,
            UploadTicketIssuer tickets,
            ContentDeduplicator deduplicator,
            StagedRowResolver rows,
            KeyHash key,
            ProgressDeadline patience) {
        this.uploads = uploads;
        this.tickets = tickets;
        this.deduplicator = deduplicator;
        this.key = key;
        this.shard = uploads.shards().of(key);
        this.patience = patience;
        this.rows = rows;
        this.proposer = new RetryingProposer(uploads, key, patience::deadline);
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

    WriteResult write(Write.Builder write, Pass admitted) {
        admit(Optional.of(admitted), write);
        return write.hasDelete() ? delete(write) : sendUntilEnded(write);
    }

    /** Every delete leaves rows behind, so the disk's reserve is only for those that remove or hide something. */
    private WriteResult delete(Write.Builder write) {
        try {
            return sendUntilEnded(write.setNeedsRoom(true));
        } catch (StoreException.DiskFull full) {
            // No send is in doubt, so a look at the key can be the moment at which the delete takes effect.
            Located now = rows.locate(
                    () -> uploads.shards().locate(key, WriteCommands.locateTargetOf(write), patience.deadline()),
                    patience.deadline());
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
        StagedRowWait wait = rows.newWait();
        try {
            while (true) {
                if (upload != null && !write.getNoSuchBucket()) {
                    upload.awaitSynced(content(write));
                }
                if (write.getIdCase() == Write.IdCase.ID_NOT_SET) {
                    write.setTicket(tickets.issue(key, patience.deadline()));
                }
                Applied applied =
                        proposer.send(Command.newBuilder().setWrite(write).build());
                tickets.observe(shard, applied.getClock());
                if (applied.hasResult()) {
                    return ended(applied);
                }
                if (applied.hasBlockedBy()) {
                    var blocked = new StagedRowWait.Blocked(write, applied.getBlockedBy());
                    var _ = wait.makeWay(List.of(blocked), Optional.empty(), patience.deadline());
                } else if (applied.hasUnfencedEra()) {
                    restoreFences(uploads, key, applied.getUnfencedEra(), pass.orElseThrow(), patience::deadline);
                } else {
                    adaptTo(applied.getRefusal(), write, bytes);
                }
            }
        } catch (StoreException.OutcomeUnknown failure) {
            // Doubt about a command that cleared the way is no doubt about the write.
            throw proposer.withDoubt(new StoreException.Unavailable(String.valueOf(failure.getMessage()), failure));
        } catch (StoreException failure) {
            throw proposer.withDoubt(failure);
        }
    }

    private void adaptTo(Refusal refusal, Write.Builder write, ByteString bytes) {
        switch (refusal) {
            case TICKET_RETIRED -> {
                if (proposer.isInDoubt()) {
                    throw new StoreException.OutcomeUnknown(shard + " no longer remembers this write", null);
                }
                write.clearTicket();
            }
            case FENCED -> admit(pass.orElseThrow().renew(patience.deadline()), write);
            case ROSTER_RETIRED -> Objects.requireNonNull(upload).followRoster(patience.deadline());
            case UPLOAD_RETIRED -> Objects.requireNonNull(upload).reissue();
            // The log reaches every holder, but a file can go round the full one.
            case NO_ROOM_INLINE -> upload(bytes);
            case NO_ROOM -> throw new StoreException.DiskFull("the disks of " + shard + " are full");
            case PART_GONE ->
                throw new StoreException.Unavailable("a part was replaced while the upload was being completed", null);
            case BYTES_UNKNOWN -> content(write).getSharedBuilder().setBytes(bytes);
            case REFUSAL_UNSPECIFIED, UNRECOGNIZED -> throw new IllegalStateException("an unknown refusal: upgrade");
        }
    }

    static void restoreFences(UploadResources node, KeyHash key, int era, Pass pass, Supplier<Deadline> deadline) {
        var fences = RestoreFences.newBuilder().setEra(era).addAllLeast(pass.latestFences(deadline.get()));
        var _ = new RetryingProposer(node, key, deadline)
                .send(Command.newBuilder().setRestoreFences(fences).build());
    }

    private void admit(Optional<Pass> latest, Write.Builder write) {
        pass = latest;
        show(pass, write, patience.deadline());
    }

    /** Even without a bucket the write goes to the log, which alone knows whether an earlier send of it applied. */
    static void show(Optional<Pass> pass, Write.Builder write, Deadline deadline) {
        pass.ifPresent(admitted -> admitted.announce(List.of(write.getName()), deadline));
        pass.flatMap(Pass::admittedBy).ifPresentOrElse(write::setAdmittedBy, write::clearAdmittedBy);
        write.setBucketId(pass.map(Pass::bucketId).orElse(0L));
        write.setVersioning(pass.map(Pass::versioning)
                .map(state -> state == Versioning.ENABLED && write.getHasNoId() ? Versioning.SUSPENDED : state)
                .orElse(Versioning.UNVERSIONED));
        if (pass.isEmpty()) {
            write.setNoSuchBucket(true);
        } else {
            OriginDependence.settle(pass.get(), write, deadline);
        }
    }

    private WriteResult ended(Applied applied) {
        WriteResult result = WriteResultCodec.decode(applied.getResult());
        if (upload != null && result instanceof WriteResult.Written) {
            upload.noteCommitted();
        }
        return result;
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
