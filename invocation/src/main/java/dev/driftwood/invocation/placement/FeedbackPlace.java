package dev.driftwood.invocation.placement;

import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.invocation.placement.Market.Offer;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Ships by default, and keeps a share of the legs here to pull. The share grows while holders have longer queues than
 * this node's cores and links do, and shrinks otherwise. It asks nobody: it goes by the figures on receipts.
 */
public final class FeedbackPlace implements Placement {
    private static final double STEP = 0.05;
    private static final long MARGIN_NANOS = Duration.ofMillis(50).toNanos();

    private final Market market;
    private final Demand demand;
    private volatile double keptShare;

    public FeedbackPlace(Market market, Demand demand) {
        this.market = market;
        this.demand = demand;
    }

    @Override
    public Place choose(Effect effect, Continuation rest, Journey journey) {
        if (!(effect instanceof Effect.Read read)
                || !journey.mayMove()
                || journey.leg().readBytes() > 0) {
            return Place.HERE;
        }
        var prices = new Prices(journey.forecast().within(read), read.objectBytes(), 1);
        Offer here = market.here(read);
        Optional<Offer> holder = market.recall(market.holders(read.key())).stream()
                .filter(offer -> journey.mayGoTo(offer.from().node()))
                .min(Comparator.comparingLong(prices::queueing))
                .filter(offer -> rest.estimatedBytes() < prices.leg().readBytes() && !keeps(here, offer, prices));
        demand.placed(journey.code(), read.key(), prices.leg(), prices.queueing(holder.orElse(here)));
        return holder.<Place>map(offer -> new Place.At(offer.from().node())).orElse(Place.HERE);
    }

    private boolean keeps(Offer here, Offer holder, Prices prices) {
        long gain = prices.queueing(holder) - prices.queueing(here);
        if (here.quote().getHasBytes()) {
            return gain > -MARGIN_NANOS;
        }
        double share = Math.clamp(keptShare + (gain > MARGIN_NANOS ? STEP : -STEP), 0, 1);
        keptShare = share;
        return ThreadLocalRandom.current().nextDouble() < share;
    }
}
