package dev.driftwood.invocation.placement;

import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.invocation.placement.Market.Candidate;
import dev.driftwood.invocation.placement.Market.Offer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Resumes a function wherever its next leg costs least: here, at a holder, or at an idle node that pulls.
 *
 * <p>Load figures are stale within one function's running time, and stale figures send a herd to whoever was idle last.
 * So for work that is long beside a round trip, it asks. It asks the holders first, and others only if those are busy.
 *
 * <p>Only reads move a function. A write's bytes are part of its continuation, so sending them alone is never dearer.
 */
public record CheapestPlace(Market market, Demand demand) implements Placement {
    /** A cost below this is not worth a round of questions. */
    private static final long NEGLIGIBLE_NANOS = Duration.ofMillis(2).toNanos();

    /** A pull that has begun is thought over again only if what is left of it costs this much. */
    private static final long REGRET_NANOS = Duration.ofMillis(50).toNanos();

    /**
     * Moving a short leg costs about as much CPU as running it, and is done on old quotes. So one whose bytes are here
     * stays unless it would lose this much.
     */
    private static final long SHORT_LEGS_PATIENCE_NANOS = Duration.ofMillis(100).toNanos();

    private record Choice(Place place, Offer offer, double cost) {}

    @Override
    public Place choose(Effect effect, Continuation rest, Journey journey) {
        if (!(effect instanceof Effect.Read read) || !journey.mayMove()) {
            return Place.HERE;
        }
        boolean isLegNew = journey.leg().readBytes() == 0;
        Offer here = market.here(read);
        if (!isLegNew && here.quote().getHasBytes()) {
            return Place.HERE;
        }
        Forecast leg = journey.forecast().within(read);
        double sharers = read.objectBytes() <= market.cacheBytes() ? demand.sharersOf(read.key()) : 1;
        // Sizing a continuation takes a look at every page, so that waits until it might move.
        var prices = new Prices(leg, read.objectBytes(), 0, sharers);

        Choice best = new Choice(Place.HERE, here, prices.run(here));
        long bearable = leg.isShort() && here.quote().getHasBytes() ? SHORT_LEGS_PATIENCE_NANOS : 0;
        boolean isDear = isLegNew ? best.cost() > bearable : best.cost() - prices.waitForCore(here) > REGRET_NANOS;
        // A heap that is larger than the data stays where it is.
        if (isDear && rest.estimatedBytes() < leg.readBytes()) {
            prices = new Prices(leg, read.objectBytes(), rest.estimatedBytes(), sharers);
            best = cheapest(best, market.holders(read.key()), read, prices, journey);
            if (!leg.isShort() && prices.queueing(best.offer()) > NEGLIGIBLE_NANOS) {
                best = cheapest(best, market.bystanders(read.key()), read, prices, journey);
            }
        }
        if (isLegNew) {
            demand.placed(journey.code(), read.key(), leg, prices.queueing(best.offer()));
        }
        return best.place();
    }

    private Choice cheapest(Choice best, List<Candidate> candidates, Effect.Read read, Prices prices, Journey journey) {
        List<Candidate> allowed =
                candidates.stream().filter(each -> journey.mayGoTo(each.node())).toList();
        List<Offer> offers = prices.leg().isShort()
                ? market.recall(allowed)
                : market.ask(allowed, read, offer -> prices.run(offer) == 0);
        List<Choice> choices = new ArrayList<>(List.of(best));
        for (Offer offer : offers) {
            var node = offer.from().node();
            double cost = prices.ship(market.nanosPerByteTo(node)) + prices.run(offer);
            choices.add(new Choice(new Place.At(node), offer, cost));
        }
        return choices.stream().min(Comparator.comparingDouble(Choice::cost)).orElseThrow();
    }
}
