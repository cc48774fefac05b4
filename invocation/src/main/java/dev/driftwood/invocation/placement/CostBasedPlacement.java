package dev.driftwood.invocation.placement;

import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.invocation.placement.ClusterLoadView.Candidate;
import dev.driftwood.invocation.placement.ClusterLoadView.Offer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Resumes a function wherever its next leg costs least: here, at a holder, or at an idle node that pulls.
 *
 * <p>Load figures are stale within one function's running time, and stale figures send a herd to whoever was idle last.
 * So it asks an object's servers when the object is opened, and their answers arrive beside the look-up's. The first read
 * is placed by those that have come, and waits for none.
 *
 * <p>Only reads move a function. A write's bytes are part of its continuation, so sending them alone is never dearer.
 */
public record CostBasedPlacement(ClusterLoadView market) implements Placement {
    /** A pull that has begun is thought over again only if the function would stand still this long for the rest. */
    private static final long REGRET_NANOS = Duration.ofMillis(50).toNanos();

    /**
     * Moving a short leg costs about as much CPU as running it, and is done on old quotes. So one whose bytes are here
     * stays unless it would lose this much, and moves only to a queue that is this much shorter than half its own.
     */
    private static final long SHORT_LEGS_PATIENCE_NANOS = Duration.ofMillis(100).toNanos();

    /** Capturing, sending and restoring a continuation, and bringing its result back, at both nodes together. */
    private static final double MOVE_CPU_NANOS = Duration.ofMillis(3).toNanos();

    /** Continuations go ahead of bulk, so any more would starve the very copy that will let them stay. */
    private static final double LINK_SHARE_WHILE_COPYING = 0.1;

    /**
     * Every gateway sends a run of a viral request at the same moment, over links whose speed it may only be guessing. If
     * they all pull, thousands wait for seconds, and the bytes are not read again.
     */
    private static final long AWAITED_PULL_NANOS = Duration.ofSeconds(5).toNanos();

    /**
     * A function on a holder books all its bytes at once, at its own place in the disk's queue. A pull asks for them a part at
     * a time, and each part starts at the back.
     */
    private static final int DISK_WAITS_OF_A_PULL = 2;

    @Override
    public PlacementDecision choose(Effect effect, Continuation rest, AttemptTrace attemptTrace) {
        if (effect instanceof Effect.Open(String key)) {
            attemptTrace.longReadingOf(key).ifPresent(leg -> {
                market.ask(key, market.servers(key, leg));
                market.askABystander(key);
            });
        }
        if (!(effect instanceof Effect.Read read) || !attemptTrace.mayMove()) {
            return PlacementDecision.HERE;
        }
        boolean isLegNew = attemptTrace.leg().readBytes() == 0;
        Offer here = market.here(read);
        // A run that others wait for goes ahead of the queue, wherever it is.
        if ((!isLegNew || attemptTrace.isAwaited()) && here.quote().getHasBytes()) {
            return PlacementDecision.HERE;
        }
        LegForecast leg = attemptTrace.forecast().within(read);
        // A copy would serve about as many runs as have opened the object here in the last second, besides this one.
        double opens = market.opensPerSecondHere(read.key());
        double sharers = read.objectBytes() <= market.cacheBytes() ? Math.max(1, opens - 1) : 1;
        var placementCostModel = new PlacementCostModel(leg, read.objectBytes(), sharers, market.usualCpuShare());

        boolean isDear = isLegNew
                ? isDearHere(read, attemptTrace, placementCostModel, here)
                : placementCostModel.stall(here) > REGRET_NANOS;
        // Sizing a continuation takes a look at every page, so that waits until it might move.
        long heapBytes = isDear ? rest.estimatedBytes() : Long.MAX_VALUE;
        boolean awaitsCopy = isDear
                && here.quote().getBytesOnTheWay() > 0
                && PlacementCostModel.linkShare(here, opens, heapBytes) > LINK_SHARE_WHILE_COPYING;
        // A heap that is larger than the data stays where it is.
        Offer best = heapBytes < leg.readBytes() && !awaitsCopy
                ? new Search(read, attemptTrace, placementCostModel, heapBytes, here).cheapest()
                : here;
        return best.equals(here)
                ? PlacementDecision.HERE
                : new PlacementDecision.At(best.from().node());
    }

    /** In a saturated cluster every leg waits, and few that have their bytes would move even if they weighed nothing. */
    private boolean isDearHere(
            Effect.Read read, AttemptTrace attemptTrace, PlacementCostModel placementCostModel, Offer here) {
        if (attemptTrace.avoids(here.from().node())) {
            return true;
        } else if (!here.quote().getHasBytes()) {
            return placementCostModel.run(here) > 0;
        }
        return placementCostModel.run(here) > (placementCostModel.leg().isShort() ? SHORT_LEGS_PATIENCE_NANOS : 0)
                && !new Search(read, attemptTrace, placementCostModel, 0, here)
                        .cheapest()
                        .equals(here);
    }

    /** The offers that one decision gathers. */
    private final class Search {
        private final Effect.Read read;
        private final AttemptTrace attemptTrace;
        private final PlacementCostModel placementCostModel;
        private final long heapBytes;
        private final Offer here;
        private final List<Offer> offers = new ArrayList<>();

        Search(
                Effect.Read read,
                AttemptTrace attemptTrace,
                PlacementCostModel placementCostModel,
                long heapBytes,
                Offer here) {
            this.read = read;
            this.attemptTrace = attemptTrace;
            this.placementCostModel = placementCostModel;
            this.heapBytes = heapBytes;
            this.here = here;
            offers.add(here);
        }

        Offer cheapest() {
            offers.addAll(market.recall(candidates()));
            Comparator<Offer> avoidedLast = Comparator.comparing(
                    offer -> attemptTrace.avoids(offer.from().node()));
            return Collections.min(offers, avoidedLast.thenComparingDouble(this::cost));
        }

        /** An object that no other node could keep has no deputies. */
        private List<Candidate> candidates() {
            LegForecast leg = placementCostModel.leg();
            boolean hasDeputies = read.objectBytes() <= market.cacheBytes();
            List<Candidate> servers = hasDeputies ? market.servers(read.key(), leg) : market.holders(read.key());
            Stream<Candidate> others = leg.isShort()
                    ? Stream.empty()
                    : market.latelyHeard(read.key(), leg).stream()
                            .filter(other ->
                                    servers.stream().map(Candidate::node).noneMatch(other.node()::equals))
                            .map(other ->
                                    hasDeputies ? other : new Candidate(other.node(), false, other.isNearHolder()));
            return Stream.concat(servers.stream(), others)
                    .filter(each -> attemptTrace.mayGoTo(each.node()))
                    .toList();
        }

        private double cost(Offer offer) {
            double getThere = offer.from().equals(here.from())
                    ? 0
                    : placementCostModel.ship(
                            heapBytes, market.nanosPerByteTo(offer.from().node()));
            if (getThere > 0) {
                getThere += costOfLeavingItsBytes();
            }
            double risk = attemptTrace.isAwaited() && !offer.quote().getHasBytes() ? AWAITED_PULL_NANOS : 0;
            double disk = offer.quote().getHasBytes()
                    ? 0
                    : DISK_WAITS_OF_A_PULL * leastAtAHolder(placementCostModel::waitForDisk);
            return getThere
                    + risk
                    + disk
                    + placementCostModel.run(offer, leastAtAHolder(placementCostModel::waitForCore));
        }

        /** In a queue of n, more work delays all who come before it next empties, by (n + 1) squared times as much in all. */
        private double costOfLeavingItsBytes() {
            if (!here.quote().getHasBytes()) {
                return 0;
            }
            double wait = placementCostModel.waitForCore(here);
            if (placementCostModel.leg().isShort()) {
                return SHORT_LEGS_PATIENCE_NANOS + wait / 2;
            }
            double queued = wait / (double) placementCostModel.leg().cpuNanos();
            return Math.min(wait / 2, MOVE_CPU_NANOS * (queued + 1) * (queued + 1));
        }

        private double leastAtAHolder(ToDoubleFunction<Offer> wait) {
            return offers.stream()
                    .filter(offer -> offer.from().isHolder())
                    .mapToDouble(wait)
                    .min()
                    .orElse(0);
        }
    }
}
