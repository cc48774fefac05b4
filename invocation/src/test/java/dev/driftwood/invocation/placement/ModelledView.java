package dev.driftwood.invocation.placement;

import dev.driftwood.continuation.Effect;
import dev.driftwood.invocation.placement.ModelledMix.Stored;
import dev.driftwood.invocation.wire.Quote;
import dev.driftwood.net.identity.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** What one node of a {@link ModelledCluster} knows of the others. */
final class ModelledView implements ClusterLoadView {
    static final float NANOS_PER_BYTE = 10;
    private static final double CPU_OF_A_MESSAGE = 0.25;

    final RecentQuotes quotes;
    private final ModelledCluster cluster;
    private final ModelledNode self;

    ModelledView(ModelledCluster cluster, ModelledNode self) {
        this.cluster = cluster;
        this.self = self;
        quotes = new RecentQuotes(cluster.clock);
    }

    @Override
    public Offer here(Effect.Read read) {
        Stored object = cluster.mix.named(read.key());
        return new Offer(
                describe(self, object, object.holders()),
                self.quote().setHasBytes(self.hasBytes(object)).build());
    }

    @Override
    public List<Candidate> holders(String key) {
        return servers(key, new LegForecast(0, 0));
    }

    @Override
    public boolean holdsHere(String key) {
        return cluster.mix.named(key).holders().contains(self);
    }

    @Override
    public double opensPerSecondHere(String key) {
        return 1 + cluster.mix.opensPerSecond(cluster.mix.named(key)) / cluster.nodes.size();
    }

    @Override
    public List<Candidate> servers(String key, LegForecast leg) {
        Stored object = cluster.mix.named(key);
        List<ModelledNode> servers = allServers(object, leg);
        Collections.shuffle(servers, cluster.random);
        return servers.stream()
                .filter(node -> !node.equals(self))
                .distinct()
                .limit(3)
                .map(node -> describe(node, object, servers))
                .toList();
    }

    private List<ModelledNode> allServers(Stored object, LegForecast leg) {
        List<ModelledNode> servers = new ArrayList<>(object.holders());
        List<ModelledNode> deputies = deputiesOf(object, leg);
        servers.addAll(deputies.contains(self) ? List.of() : deputies);
        return servers;
    }

    private List<ModelledNode> deputiesOf(Stored object, LegForecast leg) {
        int count = HotObjectServers.countFor(cluster.mix.opensPerSecond(object), leg, ModelledNode.CORES);
        return IntStream.range(3, count)
                .mapToObj(i -> cluster.nodes.get(Math.floorMod(object.key().hashCode() * 31 + i, cluster.nodes.size())))
                .toList();
    }

    boolean isDeputyOf(Stored object) {
        return deputiesOf(object, new LegForecast(0, (long) (1.25e6 * object.cpu())))
                .contains(self);
    }

    @Override
    public List<Candidate> latelyHeard(String key, LegForecast leg) {
        Stored object = cluster.mix.named(key);
        List<ModelledNode> servers = allServers(object, leg);
        return quotes.latest().stream()
                .map(id -> describe(cluster.nodes.get(Integer.parseInt(id.name())), object, servers))
                .toList();
    }

    private static Candidate describe(ModelledNode node, Stored object, List<ModelledNode> servers) {
        boolean isNear = object.holders().stream().anyMatch(holder -> holder.rack == node.rack);
        return new Candidate(node.id, servers.contains(node), isNear);
    }

    @Override
    public void ask(String key, List<Candidate> candidates) {
        NodeId leader = cluster.mix.named(key).holders().getFirst().id;
        candidates.stream()
                .filter(each -> !each.node().equals(leader))
                .forEach(each ->
                        ask(cluster.nodes.get(Integer.parseInt(each.node().name()))));
    }

    @Override
    public void askABystander(String key) {
        if (quotes.takeQuestionToABystander()) {
            ask(cluster.anyNode());
        }
    }

    private void ask(ModelledNode node) {
        if (!node.equals(self) && quotes.takeQuestion(node.id)) {
            cluster.questions++;
            self.spend(CPU_OF_A_MESSAGE);
            cluster.after(node.delay(), () -> {
                node.spend(CPU_OF_A_MESSAGE);
                Quote quote = node.quote().build();
                cluster.after(self.delay(), () -> quotes.note(node.id, quote, Duration.ZERO));
            });
        }
    }

    @Override
    public List<Offer> recall(List<Candidate> candidates) {
        return candidates.stream()
                .map(each -> new Offer(
                        each,
                        quotes.expectedOf(each.node(), each.isHolder())
                                .setHasBytes(each.isHolder())
                                .build()))
                .toList();
    }

    @Override
    public double usualCpuShare() {
        return quotes.usualCpuShare().orElse(1);
    }

    @Override
    public double nanosPerByteTo(NodeId node) {
        return NANOS_PER_BYTE;
    }

    @Override
    public long cacheBytes() {
        return 60 << 20;
    }
}
