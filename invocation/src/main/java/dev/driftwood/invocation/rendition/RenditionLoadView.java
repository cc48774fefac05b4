package dev.driftwood.invocation.rendition;

import dev.driftwood.continuation.Effect;
import dev.driftwood.invocation.placement.ClusterLoadView;
import dev.driftwood.invocation.placement.ClusterLoadView.Candidate;
import dev.driftwood.invocation.placement.ClusterLoadView.Offer;
import dev.driftwood.invocation.placement.LegForecast;
import dev.driftwood.invocation.placement.RenditionKey;
import dev.driftwood.net.identity.NodeId;
import java.util.List;
import java.util.function.Predicate;

/**
 * Lets a read of a rendition be placed like any other. A rendition is an object with one holder, its owner. The other holders of
 * its source are bystanders, and a node that has a copy in memory has the bytes.
 */
public record RenditionLoadView(ClusterLoadView objects, NodeId self, Predicate<RenditionKey> isCopiedHere)
        implements ClusterLoadView {
    /** A larger one would not stay among a node's copies, so later runs would not share what one has pulled. */
    private static final long MAX_SHARED_BYTES = 2 << 20;

    @Override
    public Offer here(Effect.Read read) {
        return RenditionKey.parse(read.key())
                .map(key ->
                        having(objects.here(ofSource(key, read)), key.owner().equals(self) || isCopiedHere.test(key)))
                .orElseGet(() -> objects.here(read));
    }

    @Override
    public List<Candidate> holders(String name) {
        return RenditionKey.parse(name)
                .map(key -> objects.holders(key.source()).stream()
                        .filter(holder -> holder.node().equals(key.owner()))
                        .toList())
                .orElseGet(() -> objects.holders(name));
    }

    @Override
    public boolean holdsHere(String name) {
        return RenditionKey.parse(name).map(key -> key.owner().equals(self)).orElseGet(() -> objects.holdsHere(name));
    }

    @Override
    public double opensPerSecondHere(String name) {
        return RenditionKey.parse(name)
                .map(key -> key.size() <= MAX_SHARED_BYTES ? objects.opensPerSecondHere(key.source()) : 0)
                .orElseGet(() -> objects.opensPerSecondHere(name));
    }

    @Override
    public List<Candidate> servers(String name, LegForecast leg) {
        return RenditionKey.isOne(name) ? holders(name) : objects.servers(name, leg);
    }

    @Override
    public List<Candidate> latelyHeard(String name, LegForecast leg) {
        return RenditionKey.parse(name)
                .map(key -> objects.latelyHeard(key.source(), leg).stream()
                        .map(other ->
                                new Candidate(other.node(), other.node().equals(key.owner()), other.isNearHolder()))
                        .toList())
                .orElseGet(() -> objects.latelyHeard(name, leg));
    }

    @Override
    public void ask(String name, List<Candidate> candidates) {
        objects.ask(name, candidates);
    }

    @Override
    public void askABystander(String name) {
        objects.askABystander(name);
    }

    @Override
    public List<Offer> recall(List<Candidate> candidates) {
        return objects.recall(candidates);
    }

    @Override
    public double usualCpuShare() {
        return objects.usualCpuShare();
    }

    @Override
    public double nanosPerByteTo(NodeId node) {
        return objects.nanosPerByteTo(node);
    }

    @Override
    public long cacheBytes() {
        return objects.cacheBytes();
    }

    private static Effect.Read ofSource(RenditionKey key, Effect.Read read) {
        return new Effect.Read(key.source(), read.version(), 0, 1, 1);
    }

    private static Offer having(Offer offer, boolean hasBytes) {
        return new Offer(
                new Candidate(offer.from().node(), hasBytes, offer.from().isNearHolder()),
                offer.quote().toBuilder()
                        .setHasBytes(hasBytes)
                        .clearBytesOnTheWay()
                        .build());
    }
}
