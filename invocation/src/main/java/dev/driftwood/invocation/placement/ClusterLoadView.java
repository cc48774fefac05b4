package dev.driftwood.invocation.placement;

import dev.driftwood.continuation.Effect;
import dev.driftwood.invocation.wire.Quote;
import dev.driftwood.net.identity.NodeId;
import java.util.List;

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

    /** The few nodes that have quoted last, whether they serve the key or not. */
    List<Candidate> latelyHeard(String key, LegForecast leg);

    /** Asks them for quotes, which {@link #recall} has once they arrive. It never waits. Call it just before the key's look-up. */
    void ask(String key, List<Candidate> candidates);

    /** Likewise, but only now and then, asks a node that does not hold the key. */
    void askABystander(String key);

    /** What they can be expected to offer now. This sends nothing. */
    List<Offer> recall(List<Candidate> candidates);

    /** The mean of the shares of a core that other nodes have lately quoted. */
    double usualCpuShare();

    /** The measured speed of the path from here. */
    double nanosPerByteTo(NodeId node);

    /** How much a node may keep of objects that it does not hold. */
    long cacheBytes();
}
