package dev.driftwood.invocation.rendition;

import com.google.protobuf.ByteString;
import dev.driftwood.invocation.attempt.RenditionDependencies;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.wire.RenditionHeader;
import dev.driftwood.invocation.wire.RenditionOrder;
import dev.driftwood.invocation.wire.RenditionPiece;
import dev.driftwood.invocation.wire.RenditionReply;
import dev.driftwood.store.object.OriginFailure;
import dev.driftwood.store.object.StoreException;
import java.util.Optional;

/**
 * Answers for the renditions that this node owns: from its cache, or by computing them once for all who ask meanwhile.
 *
 * <p><b>Why an answer is fresh.</b> The source's version is part of the order. Whatever else the function read was either
 * looked up again after the order arrived, or was read by a computation that began after the order arrived.
 */
final class RenditionOwner {
    private static final int MAX_COMPUTATIONS = 512;

    /** A rendition that cannot be kept is sent whole, because each of its chunks would otherwise compute it again. */
    private static final int MAX_UNKEPT_BYTES = 4 << 20;

    private final RenditionCache cache;
    private final DiskCalls disk;
    private final Renderer renderer;
    private final RenditionDependencies dependencies;
    private final SingleFlight<Work, RenditionPiece> computations = new SingleFlight<>(MAX_COMPUTATIONS);

    /** Callers with other grants do not share a computation, since one might fail where the other would not. */
    private record Work(RenditionId id, Grants grants) {}

    RenditionOwner(RenditionCache cache, DiskCalls disk, Renderer renderer, RenditionDependencies dependencies) {
        this.cache = cache;
        this.disk = disk;
        this.renderer = renderer;
        this.dependencies = dependencies;
    }

    RenditionReply answer(RenditionOrder order) {
        RenditionReply.Builder reply = RenditionReply.newBuilder();
        var work = new Work(RenditionId.of(order), Grants.of(order.getCode()));
        Optional<Optional<RenditionPiece>> kept = disk.call(() -> cache.read(work.id(), order.getOffset()));
        if (kept.isEmpty()) {
            return reply.setIsStalled(true).build();
        }
        try {
            Optional<RenditionPiece> current = kept.get().filter(piece -> serves(piece.getHeader(), order));
            reply.setPiece(current.isPresent() ? current.get() : computeOnce(order, work));
        } catch (RenditionException failure) {
            reply.setFault(failure.toWire());
        } catch (StoreException failure) {
            reply.setFault(RenditionException.unavailable(
                            OriginFailure.behind(failure).isPresent()
                                    ? "The origin of an object that the function reads is unavailable."
                                    : "An object that the function reads cannot be reached.")
                    .toWire());
        }
        return reply.build();
    }

    private RenditionPiece computeOnce(RenditionOrder order, Work work) throws RenditionException {
        RenditionPiece piece =
                computations.run(work, () -> compute(order, work.id()), made -> serves(made.getHeader(), order));
        if (order.getOffset() == RenditionPieces.HEADER_ONLY) {
            return piece.getIsUnkept() ? piece : piece.toBuilder().clearBytes().build();
        }
        return order.getOffset() == 0 || order.getOffset() < piece.getBytes().size()
                ? piece
                : read(work.id(), order.getOffset())
                        .orElseThrow(() -> RenditionException.unavailable("The rendition was evicted at once."));
    }

    private Optional<RenditionPiece> read(RenditionId id, long offset) {
        return disk.call(() -> cache.read(id, offset)).flatMap(piece -> piece);
    }

    private boolean serves(RenditionHeader header, RenditionOrder order) {
        return header.getEtag().equals(order.getEtag())
                || dependencies.areCurrent(header.getDependenciesList(), Grants.of(order.getCode()));
    }

    /** Returns the first piece. */
    private RenditionPiece compute(RenditionOrder order, RenditionId id) throws RenditionException {
        // Another computation may have ended since the caller looked.
        Optional<RenditionPiece> kept = read(id, 0)
                .filter(piece ->
                        dependencies.areCurrent(piece.getHeader().getDependenciesList(), Grants.of(order.getCode())));
        if (kept.isPresent()) {
            return kept.get();
        }
        return renderer.render(order, whole -> keep(id, whole))
                .orElseThrow(() -> new RenditionException(
                        RenditionException.Reason.NO_ROOM, "There is no room to keep a rendition of this size."));
    }

    /** Returns the first piece, or nothing if the rendition can be neither kept nor sent whole. */
    private Optional<RenditionPiece> keep(RenditionId id, RenditionPiece whole) {
        ByteString bytes = whole.getBytes();
        if (!disk.call(() -> cache.keep(id, whole)).orElse(false)) {
            return Optional.of(whole.toBuilder().setIsUnkept(true).build())
                    .filter(_ -> bytes.size() <= MAX_UNKEPT_BYTES);
        }
        // A copy, so that the first chunk does not keep all the others in memory.
        byte[] first = bytes.substring(0, Math.min(bytes.size(), RenditionFile.CHUNK_BYTES))
                .toByteArray();
        return Optional.of(
                whole.toBuilder().setBytes(ByteString.copyFrom(first)).build());
    }
}
