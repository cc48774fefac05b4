package dev.driftwood.store.write;

import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.cluster.transport.CallFailed;
import dev.driftwood.cluster.transport.Parcel;
import dev.driftwood.cluster.transport.Transport;
import dev.driftwood.store.file.Custody;
import dev.driftwood.store.file.Draft;
import dev.driftwood.store.file.Shelf;
import dev.driftwood.store.peer.FileService;
import dev.driftwood.store.wire.FileReply.Status;
import dev.driftwood.store.wire.PushChunk;
import dev.driftwood.store.wire.SealFile;
import dev.driftwood.store.wire.StoredFile;
import dev.driftwood.store.wire.Ticket;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;

/** One holder's disk, as a courier sees it. All calls may be repeated. */
sealed interface Destination {
    Status push(Spool spool, Ticket ticket, long position, int length, Deadline deadline)
            throws IOException, CallFailed;

    /** {@code DONE} means that the whole file has passed its checksums there, and is synced. */
    Status seal(Spool spool, StoredFile file, Deadline deadline) throws IOException, CallFailed;

    /** See {@link Shelf#progressTowards}. */
    long progress(Ticket ticket, Deadline deadline) throws CallFailed;

    /** This node. The draft becomes the file, so nothing is copied. */
    record Here(Shelf shelf, Custody custody) implements Destination {
        @Override
        public Status push(Spool spool, Ticket ticket, long position, int length, Deadline deadline)
                throws IOException {
            Optional<Draft> draft = spool.wholeOnDisk();
            if (draft.isEmpty()) {
                return Status.DISK_FULL;
            }
            draft.get().syncIfDue(position, length);
            return Status.DONE;
        }

        @Override
        public Status seal(Spool spool, StoredFile file, Deadline deadline) throws IOException {
            Optional<Draft> draft = spool.wholeOnDisk();
            if (draft.isEmpty()) {
                return Status.DISK_FULL;
            }
            custody.claim(file.getTicket());
            shelf.seal(file, draft.get());
            return Status.DONE;
        }

        @Override
        public long progress(Ticket ticket, Deadline deadline) {
            return shelf.progressTowards(ticket);
        }
    }

    record There(Transport transport, NodeId holder) implements Destination {
        @Override
        public Status push(Spool spool, Ticket ticket, long position, int length, Deadline deadline)
                throws IOException, CallFailed {
            ByteBuf memory = PooledByteBufAllocator.DEFAULT.directBuffer(length);
            try {
                ByteBuffer bytes = memory.nioBuffer(0, length);
                spool.read(position, bytes);
                PushChunk chunk = PushChunk.newBuilder()
                        .setTicket(ticket)
                        .setPosition(position)
                        .build();
                return transport
                        .callParcel(holder, FileService.PUSH, new Parcel<>(chunk, bytes.flip()), deadline)
                        .message()
                        .getStatus();
            } finally {
                memory.release();
            }
        }

        @Override
        public Status seal(Spool spool, StoredFile file, Deadline deadline) throws CallFailed {
            SealFile request = SealFile.newBuilder().setFile(file).build();
            return transport.call(holder, FileService.SEAL, request, deadline).getStatus();
        }

        @Override
        public long progress(Ticket ticket, Deadline deadline) throws CallFailed {
            return transport
                    .call(holder, FileService.PROGRESS, ticket, deadline)
                    .getSteps();
        }
    }
}
