package dev.driftwood.continuation.overlay;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.wire.Content;
import dev.driftwood.continuation.wire.Content.Start;
import dev.driftwood.continuation.wire.DraftState;
import dev.driftwood.continuation.wire.Piece;
import dev.driftwood.continuation.wire.StoredKey;
import java.util.ArrayList;
import java.util.List;

/**
 * All of a run's writes to one key, folded into one. The n-th of them has the version that it would get if each were committed
 * by itself on top of {@code base}, which is the key as the run last found it. Immutable.
 */
record PendingKeyWrite(DraftState state) {
    private static final int HEAP_BYTES_OF_A_DRAFT = 128;

    static PendingKeyWrite of(String key) {
        return new PendingKeyWrite(DraftState.newBuilder()
                .setKey(key)
                .addContents(Content.getDefaultInstance())
                .build());
    }

    String key() {
        return state.getKey();
    }

    Content content() {
        return state.getContentsList().getLast();
    }

    boolean isDeleted() {
        return content().getStart() == Start.DELETED;
    }

    PendingKeyWrite after(Effect.Mutation mutation) {
        DraftState.Builder next = state.toBuilder()
                .setWrites(state.getWrites() + 1)
                .setWasMade(
                        state.getWasMade() || !(mutation instanceof Effect.Delete delete) || delete.isOfUnsavedFile());
        Content.Builder begun = Content.newBuilder().setFirstWrite(state.getWrites());
        Content.Builder content = switch (mutation) {
            case Effect.Write write -> {
                next.setIsLock(state.getIsLock() || write.condition() instanceof Condition.IfAbsent);
                write.contentType().ifPresent(begun::setContentType);
                yield begun.setStart(Start.PUT).putAllAttributes(write.attributes());
            }
            case Effect.Append _ -> isDeleted() ? begun.setStart(Start.PUT) : content().toBuilder();
            case Effect.Delete _ -> begun.setStart(Start.DELETED);
        };
        if (content.hasKept()) {
            content.getKeptBuilder().setHasSameBytes(false);
        }
        if (!mutation.keepsReplaced()) {
            next.removeContents(next.getContentsCount() - 1);
        }
        return new PendingKeyWrite(
                next.addContents(extend(content, mutation.bytes())).build());
    }

    /** Gives the put that it has just taken the metadata of what that key held before it. */
    PendingKeyWrite continuing(String source, Content before) {
        DraftState.Builder next = state.toBuilder();
        Content.Builder put = next.getContentsBuilder(next.getContentsCount() - 1);
        boolean isMoved = !source.equals(key());
        put.putAllAttributes(before.getAttributesMap());
        if (before.getStart() == Start.STORED) {
            put.getKeptBuilder().setOfKey(source).setHasSameBytes(isMoved && before.getPiecesCount() == 0);
        } else if (before.hasKept()) {
            put.setKept(before.getKept().toBuilder()
                    .setHasSameBytes(isMoved && before.getKept().getHasSameBytes()));
        } else if (!before.getContentType().isEmpty()) {
            put.setContentType(before.getContentType());
        }
        return new PendingKeyWrite(next.build());
    }

    private static Content.Builder extend(Content.Builder content, ByteString bytes) {
        int last = content.getPiecesCount() - 1;
        if (last >= 0 && content.getPieces(last).hasHeld()) {
            return content.setPieces(
                    last, held(content.getPieces(last).getHeld().concat(bytes)));
        }
        return bytes.isEmpty() ? content : content.addPieces(held(bytes));
    }

    private static Piece held(ByteString bytes) {
        return Piece.newBuilder().setSize(bytes.size()).setHeld(bytes).build();
    }

    /** The bytes at its end that have not been uploaded. */
    ByteString tail() {
        List<Piece> pieces = content().getPiecesList();
        return pieces.isEmpty() ? ByteString.EMPTY : pieces.getLast().getHeld();
    }

    PendingKeyWrite withTailUploaded(ByteString ticket) {
        DraftState.Builder next = state.toBuilder();
        next.getContentsBuilder(next.getContentsCount() - 1)
                .getPiecesBuilder(content().getPiecesCount() - 1)
                .setTicket(ticket);
        return new PendingKeyWrite(next.build());
    }

    long version(StoredKey base) {
        return base.getNextVersion() + state.getWrites() - 1;
    }

    long size(StoredKey base) {
        return storedBytes(content(), base)
                + content().getPiecesList().stream().mapToLong(Piece::getSize).sum();
    }

    /** For a read of one of its own versions. Appends only add, so each version is a prefix of a content. */
    List<ReadSegment> locate(Effect.Read read, StoredKey base) {
        long write = read.version() - base.getNextVersion();
        Content content = state.getContentsList().reversed().stream()
                .filter(each -> each.getFirstWrite() <= write)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("a version that was not kept is read: " + read));
        List<ReadSegment> parts = new ArrayList<>();
        long start = storedBytes(content, base);
        long end = read.offset() + read.length();
        if (read.offset() < start) {
            int length = (int) (Math.min(end, start) - read.offset());
            parts.add(new ReadSegment.Stored(new Effect.Read(key(), base.getVersion(), read.offset(), length, start)));
        }
        for (Piece piece : content.getPiecesList()) {
            int from = (int) Math.clamp(read.offset() - start, 0, piece.getSize());
            int to = (int) Math.clamp(end - start, 0, piece.getSize());
            if (from < to) {
                parts.add(
                        piece.hasHeld()
                                ? new ReadSegment.Held(piece.getHeld().substring(from, to))
                                : new ReadSegment.Uploaded(piece.getTicket(), piece.getSize(), from, to - from));
            }
            start += piece.getSize();
        }
        return parts;
    }

    private static long storedBytes(Content content, StoredKey base) {
        return content.getStart() == Start.STORED ? base.getSize() : 0;
    }

    long heapBytes() {
        return HEAP_BYTES_OF_A_DRAFT + (long) state.getSerializedSize();
    }
}
