package dev.driftwood.invocation.placement;

import dev.driftwood.invocation.placement.ClusterLoadView.Offer;
import dev.driftwood.invocation.wire.Quote;
import java.time.Duration;

/**
 * What a leg costs in each place, in nanoseconds: the time that it loses, and a toll for what it takes from others.
 * Computing appears only where a pull can hide behind it, and on a node that gets far less of its cores than others do.
 *
 * <p>A pull adds work at both its ends, and a node's queue is the price of work there. So the longer the queues, the more
 * a leg must compute for each byte to be worth pulling: a busy cluster sends its transcodes to nodes without data, and
 * keeps its thumbnails on the holders.
 *
 * @param sharers how many runs are expected to use the bytes if they are pulled, and so to share the cost
 * @param usualCpuShare how much of a core a running function gets on other nodes
 */
record PlacementCostModel(LegForecast leg, long objectBytes, double sharers, double usualCpuShare) {
    private static final double MESSAGE_NANOS = Duration.ofNanos(300_000).toNanos();

    /** Shares of a core differ this much between like nodes by chance, and chasing that would only move bytes. */
    private static final double SLOWER_BY_CHANCE = 1.25;

    /** Each end copies and checks every byte that moves. */
    private static final double CPU_NANOS_PER_BYTE = 3;

    /**
     * A puller with any queue was not about to idle, so its queue weighs more than the holder's. Otherwise a saturated
     * cluster pulls to even out queues that are all long, and gets less done.
     */
    private static final double PULLERS_QUEUE_WEIGHT = 3;

    /**
     * A transfer that hides behind computing costs its own function nothing, but the link is then busy for others. With
     * no toll, an idle cluster would pull everything.
     */
    private static final double LINK_TOLL = 0.5;

    double ship(long continuationBytes, double nanosPerByte) {
        return MESSAGE_NANOS + move(continuationBytes, nanosPerByte);
    }

    /** Of running the leg there, once the function is there, if the holders are idle. */
    double run(Offer offer) {
        return run(offer, 0);
    }

    double run(Offer offer, double holdersWaitNanos) {
        return waitForCore(offer)
                + slowness(offer)
                + (offer.quote().getHasBytes() ? waitForDisk(offer) : pull(offer, holdersWaitNanos));
    }

    /** How much longer the leg would compute there than elsewhere, as when a host takes the machine's cores. */
    private double slowness(Offer offer) {
        double share = offer.quote().getCpuShare();
        return share == 0 ? 0 : (double) leg.cpuNanos() * Math.max(0, 1 / share - SLOWER_BY_CHANCE / usualCpuShare);
    }

    double waitForCore(Offer offer) {
        Quote quote = offer.quote();
        return 1000.0 * (double) (leg.isShort() ? quote.getShortWaitMicros() : quote.getLongWaitMicros());
    }

    /** How long a function that pulls there would stand still for its bytes. */
    double stall(Offer offer) {
        return Math.max(0, waitForLink(offer) + transfer(offer) - (double) leg.cpuNanos());
    }

    /** How long the leg would stand still for that node's disk, which reads ahead while the function computes. */
    double waitForDisk(Offer offer) {
        Quote.Path disk = offer.quote().getDisk();
        double reading = (double) leg.readBytes() * disk.getNanosPerByte();
        return 1000.0 * (double) disk.getBacklogMicros() + Math.max(0, reading - (double) leg.cpuNanos());
    }

    private double pull(Offer offer, double holdersWaitNanos) {
        if (offer.quote().getBytesOnTheWay() > 0) {
            return waitForLink(offer);
        }
        double cpuAtEachEnd = CPU_NANOS_PER_BYTE * (double) leg.readBytes();
        double queues = PULLERS_QUEUE_WEIGHT * waitForCore(offer) + holdersWaitNanos;
        double alone = MESSAGE_NANOS
                + stall(offer)
                + LINK_TOLL * transfer(offer)
                + 2 * cpuAtEachEnd
                + queues * Math.min(1, cpuAtEachEnd / (double) Math.max(1, leg.cpuNanos()));
        return sharers > 1 ? Math.min(alone, move(objectBytes, path(offer).getNanosPerByte()) / sharers) : alone;
    }

    private static double move(long bytes, double nanosPerByte) {
        return (double) bytes * (nanosPerByte * (1 + LINK_TOLL) + 2 * CPU_NANOS_PER_BYTE);
    }

    private double transfer(Offer offer) {
        return (double) leg.readBytes() * path(offer).getNanosPerByte();
    }

    /** What shipping so many continuations a second would take of this node's path to the holders, from 0 to 1. */
    static double linkShare(Offer here, double perSecond, long continuationBytes) {
        return perSecond * (double) continuationBytes * path(here).getNanosPerByte() / 1e9;
    }

    private static double waitForLink(Offer offer) {
        double copying = (double) offer.quote().getBytesOnTheWay() * path(offer).getNanosPerByte();
        return Math.max(copying, 1000.0 * (double) path(offer).getBacklogMicros());
    }

    private static Quote.Path path(Offer offer) {
        return offer.from().isNearHolder()
                ? offer.quote().getNear()
                : offer.quote().getFar();
    }
}
