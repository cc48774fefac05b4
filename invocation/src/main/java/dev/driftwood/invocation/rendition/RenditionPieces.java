package dev.driftwood.invocation.rendition;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.InvocationService;
import dev.driftwood.invocation.wire.RenditionOrder;
import dev.driftwood.invocation.wire.RenditionPiece;
import dev.driftwood.invocation.wire.RenditionReply;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.KeyHash;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Gets the pieces of renditions from their owners, and keeps copies of those that it is asked for most. Thread-safe.
 *
 * <p>A rendition's <b>owner</b> is one of its source's holders, chosen by rendezvous hashing. The owner computes it and keeps the
 * only file. If the owner does not answer, the next holder takes its place and computes it again. The source needs two of its
 * three holders, so a rendition is available whenever its source is.
 */
final class RenditionPieces {
    /** An offset past the end of every rendition. */
    static final long HEADER_ONLY = Long.MAX_VALUE;

    /** A page or a function waits for the first piece. The rest of a large rendition is bulk, like an object's bytes. */
    private static final Rpc<RenditionOrder, RenditionReply> FIRST_PIECE =
            Rpc.of("rendition.first", TrafficClass.CONTINUATION, RenditionOrder.parser(), RenditionReply.parser());

    private static final Rpc<RenditionOrder, RenditionReply> LATER_PIECE =
            Rpc.of("rendition.later", TrafficClass.BULK, RenditionOrder.parser(), RenditionReply.parser());

    private static final int MAX_FETCHES = 512;
    private static final int COPY_OVERHEAD_BYTES = 512;

    private final InvocationService.Cluster cluster;
    private final MonotonicClock clock;
    private final RenditionFetchCoalescer fetches = new RenditionFetchCoalescer(MAX_FETCHES);

    /** So that a viral rendition is not served by its owner alone. They expire, so that the owner still sees it used. */
    private final Cache<PieceKey, RenditionPiece> copies;

    private record PieceKey(String etag, long offset) {}

    RenditionPieces(
            InvocationService.Cluster cluster,
            RenditionOwner owner,
            long copyBytes,
            Duration copyLife,
            MonotonicClock clock) {
        this.cluster = cluster;
        this.clock = clock;
        copies = Caffeine.newBuilder()
                .maximumWeight(copyBytes)
                .weigher((PieceKey _, RenditionPiece piece) -> COPY_OVERHEAD_BYTES + piece.getSerializedSize())
                .expireAfterWrite(copyLife)
                .executor(Runnable::run)
                .build();
        cluster.transport().serve(FIRST_PIECE, (order, _) -> owner.answer(order));
        cluster.transport().serve(LATER_PIECE, (order, _) -> owner.answer(order));
    }

    /** @param etag that which the caller expects. A piece with another is current too, but is not copied */
    RenditionPiece get(RenditionOrder order, String etag) throws RenditionException {
        Optional<RenditionPiece> copy = copyOf(etag, order.getOffset());
        if (copy.isPresent()) {
            return copy.get();
        }
        // A piece that has the ETag which was asked for can never be out of date.
        Predicate<RenditionPiece> isAsAsked =
                piece -> piece.getHeader().getEtag().equals(etag);
        RenditionPiece fetched = fetches.run(order, () -> fetch(order), isAsAsked);
        if (isAsAsked.test(fetched)) {
            copies.put(new PieceKey(etag, isWhole(fetched) ? 0 : order.getOffset()), fetched);
        }
        return fetched;
    }

    Optional<RenditionPiece> copyOf(String etag, long offset) {
        return Optional.ofNullable(copies.getIfPresent(new PieceKey(etag, offset)))
                .or(() -> Optional.ofNullable(copies.getIfPresent(new PieceKey(etag, 0)))
                        .filter(RenditionPieces::isWhole));
    }

    void dropExpiredCopies() {
        copies.cleanUp();
    }

    List<NodeId> holdersOf(String source) {
        ClusterMap map = cluster.maps().current();
        return List.copyOf(map.holders(map.shardFor(source)));
    }

    private RenditionPiece fetch(RenditionOrder order) throws RenditionException {
        Deadline deadline = Deadline.after(clock, Renderer.LONGEST);
        boolean isFirst = RenditionFetchCoalescer.isFirst(order);
        for (NodeId owner : candidatesFor(order)) {
            try {
                RenditionReply reply =
                        cluster.transport().call(owner, isFirst ? FIRST_PIECE : LATER_PIECE, order, deadline);
                if (reply.hasFault()) {
                    throw RenditionException.of(reply.getFault());
                }
                if (reply.hasPiece()) {
                    // If the owner could not keep it, the only bytes are those that have just come.
                    NodeId having =
                            reply.getPiece().getIsUnkept() ? cluster.transport().self() : owner;
                    return reply.getPiece().toBuilder()
                            .setOwner(having.toString())
                            .build();
                }
            } catch (CallFailed _) {
                // The next holder takes the owner's place.
            }
        }
        throw RenditionException.unavailable("No holder of the source answered.");
    }

    private List<NodeId> candidatesFor(RenditionOrder order) {
        long lot = KeyHash.of(RenditionId.of(order).hex()).value();
        return cluster.liveness()
                .suspectsLast(holdersOf(order.getCapture().getSource()).stream()
                        .sorted(Comparator.comparingLong(node -> node.lotFor(lot)))
                        .toList());
    }

    private static boolean isWhole(RenditionPiece piece) {
        return piece.getBytes().size() == piece.getHeader().getSize();
    }
}
