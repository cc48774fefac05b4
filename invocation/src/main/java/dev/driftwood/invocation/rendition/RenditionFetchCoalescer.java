package dev.driftwood.invocation.rendition;

import dev.driftwood.invocation.wire.RenditionOrder;
import dev.driftwood.invocation.wire.RenditionPiece;
import java.util.function.Predicate;

/** Shares and bounds a node's fetches of pieces. Only a request whose reply has not begun can be refused. Thread-safe. */
final class RenditionFetchCoalescer {
    private final SingleFlight<RenditionOrder, RenditionPiece> first;

    /** A download that has begun was admitted with its memory, and asks for one piece at a time. */
    private final SingleFlight<RenditionOrder, RenditionPiece> later = new SingleFlight<>(Integer.MAX_VALUE);

    RenditionFetchCoalescer(int maxFirstPieces) {
        first = new SingleFlight<>(maxFirstPieces);
    }

    static boolean isFirst(RenditionOrder order) {
        return order.getOffset() == 0 || order.getOffset() == RenditionPieces.HEADER_ONLY;
    }

    RenditionPiece run(
            RenditionOrder order, SingleFlight.Work<RenditionPiece> fetch, Predicate<RenditionPiece> stillHolds)
            throws RenditionException {
        RenditionOrder shared =
                order.toBuilder().clearTraceparent().clearAccount().build();
        return (isFirst(order) ? first : later).run(shared, fetch, stillHolds);
    }
}
