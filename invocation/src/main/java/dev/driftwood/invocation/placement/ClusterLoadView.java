package dev.driftwood.invocation.placement;

import dev.driftwood.continuation.Effect;
import dev.driftwood.invocation.wire.Quote;
import dev.driftwood.net.identity.NodeId;
import java.util.List;
import java.util.function.Predicate;

/** What one node can find out about where a function could run. No suspect is ever named. */
public interface ClusterLoadView {
    /**
     * @param isHolder or a deputy, which has the bytes as a holder does, or soon will
     * @param isNearHolder whether it shares a rack with a holder, so that its pulls would cross no uplink
     */
    record Candidate(NodeId node, boolean isHolder, boolean isNearHolder) {}

    record Offer(Candidate from, Quote quote) {}

    /** This node's own offer, as it stands now. */
    Offer here(Effect.Read read);

    /** The key's holders, other than this node, in random order. */
    List<Candidate> holders(String key);

    boolean holdsHere(String key);

    double opensPerSecondHere(String key);

    /** Who should run a leg that reads the key: as many as it has holders, drawn from its {@link HotObjectServers}. */
    List<Candidate> servers(String key, LegForecast leg);

    /** A few other nodes, drawn at random: some in the holders' racks, and some anywhere. */
    List<Candidate> bystanders(String key);

    /** Asks them all at once. It returns early with an offer that is good enough, and leaves out slow replies. */
    List<Offer> ask(List<Candidate> candidates, Effect.Read read, Predicate<Offer> isGoodEnough);

    /** Their last offers, less the time that has passed. This sends nothing. */
    List<Offer> recall(List<Candidate> candidates);

    /** The mean of the waits that other nodes have lately quoted for a long leg. */
    long usualWaitNanos();

    /** The measured speed of the path from here. */
    double nanosPerByteTo(NodeId node);

    /** How much a node may keep of objects that it does not hold. */
    long cacheBytes();
}
