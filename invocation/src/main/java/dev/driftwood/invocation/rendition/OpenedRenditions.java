package dev.driftwood.invocation.rendition;

import dev.driftwood.continuation.Outcome.Failed;
import dev.driftwood.invocation.function.Functions;
import dev.driftwood.invocation.placement.RenditionKey;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.RenditionHeader;
import dev.driftwood.invocation.wire.RenditionOrder;
import dev.driftwood.invocation.wire.RenditionPiece;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.store.object.StoreException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Gives functions the renditions that they open. Thread-safe. */
public final class OpenedRenditions implements RenditionSource {
    private final boolean mayReuse;
    private final Functions functions;
    private volatile @Nullable RenditionPieces pieces;

    public OpenedRenditions(boolean mayReuse, Functions functions) {
        this.mayReuse = mayReuse;
        this.functions = functions;
    }

    /** Renditions are made by functions, which open renditions, so one of the two has to be wired last. */
    public void takeFrom(Renditions renditions) {
        pieces = renditions.pieces();
    }

    public boolean isCopiedHere(RenditionKey key) {
        return pieces().copyOf(key.order().getEtag(), 0).isPresent();
    }

    @Override
    public boolean mayReuse(Request request) {
        return request.hasCapture() ? request.getCapture().getMayReuse() : mayReuse;
    }

    @Override
    public Optional<Code> functionNamed(String name) {
        return functions.resolve(name);
    }

    @Override
    public Opening open(RenditionOrder order, Request opener) {
        try {
            RenditionPiece piece = pieces().get(
                            onBehalfOf(opener, order, RenditionPieces.HEADER_ONLY),
                            RenditionId.of(order).etag(List.of()));
            RenditionHeader header = piece.getHeader();
            RenditionOrder pinned = order.toBuilder().setEtag(header.getEtag()).build();
            return new Opened(
                    RenditionKey.of(NodeId.parse(piece.getOwner()), header.getSize(), pinned),
                    header.getDependenciesList());
        } catch (RenditionException e) {
            return e.failure().<Opening>map(Failed::new).orElseGet(() -> new Unavailable(e.getMessage()));
        }
    }

    @Override
    public boolean read(RenditionKey key, Request opener, long offset, ByteBuffer into) {
        RenditionOrder order = key.order();
        long end = offset + into.remaining();
        try {
            Rendition.PieceSource source = at -> pieces().get(onBehalfOf(opener, order, at), order.getEtag());
            var rendition = new Rendition(source.pieceAt(RenditionFile.startOfChunk(offset)), source);
            while (into.hasRemaining() && rendition.etag().equals(order.getEtag())) {
                rendition.read(end - into.remaining(), end).copyTo(into);
            }
            if (!into.hasRemaining()) {
                return true;
            }
        } catch (RenditionException e) {
            if (e.reason() == RenditionException.Reason.UNAVAILABLE
                    || e.reason() == RenditionException.Reason.NO_ROOM) {
                return false;
            }
        }
        throw new StoreException.VersionGone("the rendition of " + key.source() + " that was opened");
    }

    private RenditionPieces pieces() {
        return Objects.requireNonNull(pieces);
    }

    private static RenditionOrder onBehalfOf(Request opener, RenditionOrder order, long offset) {
        return order.toBuilder()
                .setOffset(offset)
                .setTraceparent(opener.getTraceparent())
                .setAccount(opener.getAccount())
                .setIsBackground(opener.getIsBackground() && !opener.hasCapture())
                .build();
    }
}
