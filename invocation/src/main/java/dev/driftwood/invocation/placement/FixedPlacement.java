package dev.driftwood.invocation.placement;

import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.invocation.placement.ClusterLoadView.Candidate;
import dev.driftwood.invocation.placement.ClusterLoadView.Offer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The policies that never weigh moving against pulling. Where one does move a function, it picks the holder as
 * carefully as {@link CostBasedPlacement} would, so that comparing them compares only the decision to move.
 */
public record FixedPlacement(PlacementPolicy policy, ClusterLoadView market) implements Placement {
    /** What {@link PlacementPolicy#ROUTE} takes for the object that a router would have been told of. */
    private static final long LARGE_OBJECT_BYTES = 1 << 20;

    @Override
    public PlacementDecision choose(Effect effect, Continuation rest, AttemptTrace attemptTrace) {
        if (!attemptTrace.mayMove() || attemptTrace.leg().readBytes() > 0) {
            return PlacementDecision.HERE;
        }
        return switch (effect) {
            case Effect.Open(String key)
            when policy != PlacementPolicy.PULL -> {
                attemptTrace.longReadingOf(key).ifPresent(_ -> market.ask(key, market.holders(key)));
                yield PlacementDecision.HERE;
            }
            case Effect.Read read -> forRead(read, rest, attemptTrace);
            // One that has read is already with its data, and its result is smaller than it is.
            case Effect.Mutation write
            when policy == PlacementPolicy.SHIP
                    && attemptTrace.readBytesBefore() == 0
                    && !market.holdsHere(write.key()) ->
                holders(write.key(), attemptTrace).stream()
                        .<PlacementDecision>map(holder -> new PlacementDecision.At(holder.node()))
                        .findFirst()
                        .orElse(PlacementDecision.HERE);
            default -> PlacementDecision.HERE;
        };
    }

    private PlacementDecision forRead(Effect.Read read, Continuation rest, AttemptTrace attemptTrace) {
        var placementCostModel = new PlacementCostModel(
                attemptTrace.forecast().within(read), read.objectBytes(), 1, market.usualCpuShare());
        Offer here = market.here(read);
        Offer best = here;
        if (moves(read, attemptTrace) && !(here.quote().getHasBytes() && placementCostModel.run(here) == 0)) {
            List<Candidate> holders = holders(read.key(), attemptTrace);
            List<Offer> offers = new ArrayList<>(here.quote().getHasBytes() ? List.of(here) : List.of());
            offers.addAll(market.recall(holders));
            long heapBytes = rest.estimatedBytes();
            best = offers.stream()
                    .min(Comparator.comparingDouble(offer -> placementCostModel.run(offer)
                            + (offer.equals(here)
                                    ? 0
                                    : placementCostModel.ship(
                                            heapBytes,
                                            market.nanosPerByteTo(offer.from().node())))))
                    .orElse(here);
        }
        return best.equals(here)
                ? PlacementDecision.HERE
                : new PlacementDecision.At(best.from().node());
    }

    private boolean moves(Effect.Read read, AttemptTrace attemptTrace) {
        return policy == PlacementPolicy.SHIP
                || (policy == PlacementPolicy.ROUTE
                        && read.objectBytes() >= LARGE_OBJECT_BYTES
                        && attemptTrace.readBytesBefore() < LARGE_OBJECT_BYTES);
    }

    private List<Candidate> holders(String key, AttemptTrace attemptTrace) {
        return market.holders(key).stream()
                .filter(holder -> attemptTrace.mayGoTo(holder.node()))
                .toList();
    }
}
