package dev.driftwood.store.peer;

import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.RpcCaller;
import dev.driftwood.net.transport.RpcPayload;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.store.file.BlobStore;
import dev.driftwood.store.file.ChecksummedBlobFormat;
import dev.driftwood.store.file.DamagedFileException;
import dev.driftwood.store.file.DeletionFence;
import dev.driftwood.store.file.DiskFullException;
import dev.driftwood.store.file.DiskTooSlowException;
import dev.driftwood.store.file.LostFileListener;
import dev.driftwood.store.meter.StoreCounter;
import dev.driftwood.store.shard.ObjectMachine;
import dev.driftwood.store.wire.DiskProgress;
import dev.driftwood.store.wire.FileReply;
import dev.driftwood.store.wire.FileReply.Status;
import dev.driftwood.store.wire.PullRange;
import dev.driftwood.store.wire.PushChunk;
import dev.driftwood.store.wire.RefusedUpload;
import dev.driftwood.store.wire.SealFile;
import dev.driftwood.store.wire.StoredFile;
import dev.driftwood.store.wire.Ticket;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A holder's side of moving files. It keeps nothing in memory between calls, and every call may be repeated. */
public final class FileService {
    /** The most that one call carries. Larger arrays would be humongous in a small heap. */
    public static final int CHUNK_BYTES = 256 << 10;

    public static final Rpc<PushChunk, FileReply> PUSH =
            Rpc.of("file.push", TrafficClass.BULK, PushChunk.parser(), FileReply.parser());
    public static final Rpc<SealFile, FileReply> SEAL =
            Rpc.of("file.seal", TrafficClass.BULK, SealFile.parser(), FileReply.parser());
    public static final Rpc<Ticket, DiskProgress> PROGRESS =
            Rpc.of("file.progress", TrafficClass.CONTROL, Ticket.parser(), DiskProgress.parser());
    public static final Rpc<RefusedUpload, FileReply> MAKE_ROOM =
            Rpc.of("file.make-room", TrafficClass.CONTROL, RefusedUpload.parser(), FileReply.parser());
    static final Rpc<StoredFile, FileReply> SEEK =
            Rpc.of("file.seek", TrafficClass.BULK, StoredFile.parser(), FileReply.parser());
    static final Rpc<PullRange, FileReply> PULL =
            Rpc.of("file.pull", TrafficClass.BULK, PullRange.parser(), FileReply.parser());

    private static final Logger log = LoggerFactory.getLogger(FileService.class);
    private static final long MAX_POSITION = ChecksummedBlobFormat.lengthOnDisk(ObjectMachine.MAX_OBJECT_BYTES);

    private final BlobStore blobStore;
    private final DeletionFence deletionFence;
    private final LostFileListener losses;
    private final CachedCopies copies;
    private final Budget replies;
    private final Counter served;

    public interface CachedCopies {
        /** Fills {@code into} with the range, or returns false. */
        boolean serve(PullRange range, ByteBuffer into, Deadline deadline);
    }

    public FileService(
            BlobStore blobStore,
            DeletionFence deletionFence,
            LostFileListener losses,
            CachedCopies copies,
            Budget replies,
            MeterRegistry meters) {
        this.blobStore = blobStore;
        this.deletionFence = deletionFence;
        this.losses = losses;
        this.copies = copies;
        this.replies = replies;
        this.served = StoreCounter.SERVED.in(meters);
    }

    public void serveOn(Transport transport) {
        transport.serveParcels(
                PUSH,
                (chunk, _) -> RpcPayload.of(
                        reply(push(chunk.message().getTicket(), chunk.message().getPosition(), chunk.attachment()))));
        transport.serveParcels(
                SEAL, (request, _) -> RpcPayload.of(reply(seal(request.message(), request.attachment()))));
        transport.serve(
                PROGRESS,
                (ticket, _) -> DiskProgress.newBuilder()
                        .setSteps(blobStore.progressTowards(ticket))
                        .build());
        transport.serve(MAKE_ROOM, (upload, _) -> {
            blobStore.disks().noteRefused(upload);
            return reply(Status.DONE);
        });
        transport.serve(SEEK, (file, _) -> seek(file));
        transport.serveParcels(PULL, (request, caller) -> pull(request.message(), caller));
    }

    private FileReply seek(StoredFile file) {
        long changes = blobStore.disks().changes();
        return FileReply.newBuilder()
                .setStatus(blobStore.isAbsent(file) ? Status.ABSENT : Status.DONE)
                .setIsADiskAway(blobStore.disks().outOfService() > 0
                        || blobStore.disks().changes() != changes)
                .build();
    }

    private Status push(Ticket ticket, long position, ByteBuffer chunk) throws CallFailed.Refused {
        if (position < 0 || position > MAX_POSITION) {
            throw new CallFailed.Refused("no file reaches position " + position);
        }
        try {
            blobStore.receive(ticket, position, chunk);
            return Status.DONE;
        } catch (DiskFullException _) {
            return Status.DISK_FULL;
        } catch (IOException failure) {
            throw new CallFailed.Refused("could not store a chunk: " + failure);
        }
    }

    private Status seal(SealFile request, ByteBuffer lastChunk) throws CallFailed.Refused {
        Status stored = lastChunk.hasRemaining()
                ? push(request.getFile().getTicket(), request.getPosition(), lastChunk)
                : Status.DONE;
        // A repeat needs no room if the first has sealed the file.
        if (stored != Status.DONE && !blobStore.has(request.getFile())) {
            return stored;
        }
        deletionFence.claim(request.getFile().getTicket());
        try {
            blobStore.seal(request.getFile());
            return Status.DONE;
        } catch (IOException failure) {
            log.info("An upload must be sent again: {}", failure.toString());
            return Status.NO_SOUND_COPY;
        }
    }

    private RpcPayload<FileReply> pull(PullRange range, RpcCaller caller) throws CallFailed.Refused {
        int length = range.getLength();
        if (length <= 0
                || length > CHUNK_BYTES
                || range.getOffset() < 0
                || range.getOffset() > range.getFile().getSize() - length) {
            throw new CallFailed.Refused("not a range that one call can carry");
        }
        Budget.Lease lease = replies.take(length, caller.deadline())
                .orElseThrow(() -> CallFailed.Refused.busy("too many file ranges are waiting to be sent"));
        ByteBuf memory = PooledByteBufAllocator.DEFAULT.directBuffer(length);
        Runnable free = () -> {
            memory.release();
            lease.close();
        };
        Status status = Status.NO_SOUND_COPY;
        try {
            ByteBuffer bytes = memory.nioBuffer(0, length);
            status = read(range, bytes, caller.deadline());
            if (status != Status.DONE) {
                return RpcPayload.of(reply(status));
            }
            served.increment(length);
            return new RpcPayload<>(
                    reply(status).toBuilder().setCrc32C(crcOf(bytes.flip())).build(), bytes, free);
        } finally {
            if (status != Status.DONE) {
                free.run();
            }
        }
    }

    private Status read(PullRange range, ByteBuffer into, Deadline deadline) {
        if (range.getDepth() != 0) {
            return copies.serve(range, into, deadline) ? Status.DONE : Status.NO_SOUND_COPY;
        }

        try {
            if (range.getIsBackground()) {
                blobStore.openInBackground(range.getFile()).read(range.getOffset(), into);
            } else {
                blobStore.open(range.getFile()).read(range.getOffset(), into);
            }
            return Status.DONE;
        } catch (DiskTooSlowException _) {
            return Status.NO_SOUND_COPY;
        } catch (IOException failure) {
            // If a repair could set off another, the holders of a lost block would ask each other for it for ever.
            if (!range.getIsBackground()) {
                losses.report(range.getFile(), failure);
            }
            return switch (failure) {
                case DamagedFileException _ -> Status.DAMAGED;
                case NoSuchFileException _ -> Status.ABSENT;
                default -> Status.NO_SOUND_COPY;
            };
        }
    }

    static int crcOf(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.duplicate());
        return (int) crc.getValue();
    }

    private static FileReply reply(Status status) {
        return FileReply.newBuilder().setStatus(status).build();
    }
}
