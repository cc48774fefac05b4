package dev.driftwood.invocation.placement;

import dev.driftwood.continuation.Effect;
import dev.driftwood.invocation.placement.ClusterLoadView.Candidate;
import dev.driftwood.invocation.placement.ClusterLoadView.Offer;
import dev.driftwood.invocation.wire.Quote;
import java.time.Duration;
import java.util.List;

/**
 * What a leg costs in each place, in nanoseconds: the time that it loses, and a toll for what it takes from others.
 * Computing costs the same everywhere, so it appears only where a pull can hide behind it.
 *
 * <p>A pull adds work at both its ends, and a node's queue is the price of work there. So the longer the queues, the more
 * a leg must compute for each byte to be worth pulling: a busy cluster sends its transcodes to nodes without data, and
 * keeps its thumbnails on the holders.
 *
 * @param sharers how many runs are expected to use the bytes if they are pulled, and so to share the cost
 */
record PlacementCostModel(LegForecast leg, long objectBytes, double sharers) {
    private static final double MESSAGE_NANOS = Duration.ofNanos(300_000).toNanos();
    /** A full link delivers. One that seems this slow is waiting for its holders, and refusing work would not help. So too a disk. */
    private static final double STALLED_NANOS_PER_BYTE = 1000;

    /**
     * A copy's first chunks are its slowest, so its end is forecast far too late. A gateway refuses the object's work for
     * as long as it was quoted, so it had better look again soon.
     */
    private static final double LONGEST_QUOTED_COPY_NANOS =
            Duration.ofMillis(1300).toNanos();

    /** A round of questions takes about this long, so shorter waits are not worth avoiding. */
    private static final long ASKING_NANOS = Duration.ofMillis(3).toNanos();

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

    /** Fresh ones if that is worth a round trip, and otherwise what they last said. */
    List<Offer> offersOf(List<Candidate> holders, Effect.Read read, ClusterLoadView clusterLoadView) {
        return leg.isShort() || clusterLoadView.usualWaitNanos() < ASKING_NANOS
                ? clusterLoadView.recall(holders)
                : clusterLoadView.ask(holders, read, offer -> run(offer) == 0);
    }

    double ship(long continuationBytes, double nanosPerByte) {
        return MESSAGE_NANOS + move(continuationBytes, nanosPerByte);
    }

    /** Of running the leg there, once the function is there, if the holders are idle. */
    double run(Offer offer) {
        return run(offer, 0);
    }

    double run(Offer offer, double holdersWaitNanos) {
        return waitForCore(offer) + (offer.quote().getHasBytes() ? waitForDisk(offer) : pull(offer, holdersWaitNanos));
    }

    /** The part of the cost that is owed to other work, and that refusing work would reduce. */
    long queueing(Offer offer) {
        boolean isLinkBusy = !offer.quote().getHasBytes() && path(offer).getNanosPerByte() < STALLED_NANOS_PER_BYTE;
        double longest = offer.quote().getBytesOnTheWay() > 0 ? LONGEST_QUOTED_COPY_NANOS : Double.MAX_VALUE;
        return (long)
                (waitForCore(offer) + diskOverload(offer) + (isLinkBusy ? Math.min(waitForLink(offer), longest) : 0));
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

    /**
     * A disk refuses calls that it would make late, so they leave a backlog of at most {@link AttemptTrace#READ_WITHIN}. Any more
     * comes from work that was accepted before it read, which only the gateway can shed.
     */
    private static double diskOverload(Offer offer) {
        Quote.Path disk = offer.quote().getDisk();
        return disk.getNanosPerByte() < STALLED_NANOS_PER_BYTE
                ? Math.max(0, 1000.0 * (double) disk.getBacklogMicros() - (double) AttemptTrace.READ_WITHIN.toNanos())
                : 0;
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
