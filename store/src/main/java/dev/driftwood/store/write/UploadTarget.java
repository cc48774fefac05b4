package dev.driftwood.store.write;

import com.google.protobuf.MessageLite;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.RpcPayload;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.store.file.BlobStore;
import dev.driftwood.store.file.DeletionFence;
import dev.driftwood.store.file.PartialFile;
import dev.driftwood.store.peer.FileService;
import dev.driftwood.store.wire.FileReply;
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

/** One holder's disk, as a uploader sees it. All calls may be repeated. */
sealed interface UploadTarget {
    Status push(SpoolFile spool, Ticket ticket, long position, int length, Deadline deadline)
            throws IOException, CallFailed;

    /** Brings the last chunk, which may be empty. {@code DONE} means that the whole file has passed its checksums there, and is synced. */
    Status seal(SpoolFile spool, StoredFile file, long position, int length, Deadline deadline)
            throws IOException, CallFailed;

    /** See {@link BlobStore#progressTowards}. */
    long progress(Ticket ticket, Deadline deadline) throws CallFailed;

    /** This node. The draft becomes the file, so nothing is copied. */
    record Here(BlobStore shelf, DeletionFence custody) implements UploadTarget {
        @Override
        public Status push(SpoolFile spool, Ticket ticket, long position, int length, Deadline deadline)
                throws IOException {
            Optional<PartialFile> draft = spool.wholeOnDisk();
            if (draft.isEmpty()) {
                return Status.DISK_FULL;
            }
            draft.get().syncIfDue(position, length);
            return Status.DONE;
        }

        @Override
        public Status seal(SpoolFile spool, StoredFile file, long position, int length, Deadline deadline)
                throws IOException {
            Optional<PartialFile> draft = spool.wholeOnDisk();
            if (draft.isEmpty()) {
                return Status.DISK_FULL;
            }
            draft.get().syncIfDue(position, length);
            custody.claim(file.getTicket());
            shelf.seal(file, draft.get());
            return Status.DONE;
        }

        @Override
        public long progress(Ticket ticket, Deadline deadline) {
            return shelf.progressTowards(ticket);
        }
    }

    record There(Transport transport, NodeId holder) implements UploadTarget {
        @Override
        public Status push(SpoolFile spool, Ticket ticket, long position, int length, Deadline deadline)
                throws IOException, CallFailed {
            PushChunk chunk = PushChunk.newBuilder()
                    .setTicket(ticket)
                    .setPosition(position)
                    .build();
            return send(FileService.PUSH, chunk, spool, position, length, deadline);
        }

        @Override
        public Status seal(SpoolFile spool, StoredFile file, long position, int length, Deadline deadline)
                throws IOException, CallFailed {
            SealFile request =
                    SealFile.newBuilder().setFile(file).setPosition(position).build();
            return send(FileService.SEAL, request, spool, position, length, deadline);
        }

        private <Q extends MessageLite> Status send(
                Rpc<Q, FileReply> rpc, Q request, SpoolFile spool, long position, int length, Deadline deadline)
                throws IOException, CallFailed {
            ByteBuf memory = PooledByteBufAllocator.DEFAULT.directBuffer(length);
            try {
                ByteBuffer bytes = memory.nioBuffer(0, length);
                spool.read(position, bytes);
                return transport
                        .callParcel(holder, rpc, new RpcPayload<>(request, bytes.flip()), deadline)
                        .message()
                        .getStatus();
            } finally {
                memory.release();
            }
        }

        @Override
        public long progress(Ticket ticket, Deadline deadline) throws CallFailed {
            return transport
                    .call(holder, FileService.PROGRESS, ticket, deadline)
                    .getSteps();
        }
    }
}
