package dev.driftwood.invocation.host;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.load.DiskLoad;
import dev.driftwood.continuation.Effect;
import dev.driftwood.invocation.placement.ClusterLoadView;
import dev.driftwood.invocation.placement.HedgeRule;
import dev.driftwood.invocation.placement.HotObjectServers;
import dev.driftwood.invocation.placement.LegForecast;
import dev.driftwood.invocation.placement.MemberRing;
import dev.driftwood.invocation.placement.RecentQuotes;
import dev.driftwood.invocation.wire.Inquiry;
import dev.driftwood.invocation.wire.Quote;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.liveness.LinkThroughput;
import dev.driftwood.replication.liveness.PeerSuspicion;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.Member;
import dev.driftwood.store.ObjectCalls;
import dev.driftwood.store.object.ObjectName;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The market as a real node sees it: it quotes for itself, asks others, and remembers what they last said. */
public final class PeerLoadTable implements ClusterLoadView {
    private static final Rpc<Inquiry, Quote> INQUIRE =
            Rpc.of("placement.inquire", TrafficClass.CONTROL, Inquiry.parser(), Quote.parser());

    /** A question may need a new connection. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    /** A disk that reads a typical object within this time is left out of quotes. */
    private static final Duration QUICK_DISK = Duration.ofMillis(20);

    private final Transport transport;
    private final MapCache maps;
    private final Function<GroupId, Optional<NodeId>> leaders;
    private final PeerSuspicion liveness;
    private final ObjectCalls store;
    private final WorkerPool cores;
    private final RecentQuotes quotes = new RecentQuotes(MonotonicClock.SYSTEM);
    private final LoadingCache<ClusterMap, MemberRing> rings = Caffeine.newBuilder()
            .weakKeys()
            .executor(Runnable::run)
            .build(map -> new MemberRing(map.members().stream()
                    .filter(member -> !member.draining())
                    .collect(Collectors.toMap(Member::id, Member::rack))));

    public PeerLoadTable(
            Transport transport,
            MapCache maps,
            Function<GroupId, Optional<NodeId>> leaders,
            PeerSuspicion liveness,
            ObjectCalls store,
            WorkerPool cores) {
        this.leaders = leaders;
        this.transport = transport;
        this.maps = maps;
        this.liveness = liveness;
        this.store = store;
        this.cores = cores;
        transport.serve(INQUIRE, (_, _) -> quote().build());
        transport.mentionBacklog(cores::backlog);
    }

    @Override
    public Offer here(Effect.Read read) {
        return new Offer(candidatesFor(read.key()).describe(transport.self()), quote(read));
    }

    @Override
    public boolean holdsHere(String key) {
        return candidatesFor(key).describe(transport.self()).isHolder();
    }

    @Override
    public List<Candidate> holders(String key) {
        return candidatesFor(key).holders();
    }

    @Override
    public double opensPerSecondHere(String key) {
        return store.heat().opensPerSecondHere(KeyHash.of(key));
    }

    @Override
    public List<Candidate> servers(String key, LegForecast leg) {
        return candidatesFor(key).servers(ring(), countOfServers(key, leg));
    }

    @Override
    public List<Candidate> latelyHeard(String key, LegForecast leg) {
        return candidatesFor(key).among(quotes.latest(), ring(), countOfServers(key, leg));
    }

    private int countOfServers(String key, LegForecast leg) {
        return HotObjectServers.countFor(store.heat().opensPerSecond(KeyHash.of(key)), leg, cores.count());
    }

    private MemberRing ring() {
        return rings.get(maps.current());
    }

    /** The leader's answer to the look-up will mention its queue, but a hot key's look-ups go to other nodes. */
    @Override
    public void ask(String key, List<Candidate> candidates) {
        KeyHash hash = KeyHash.of(key);
        Optional<NodeId> answers = leaders.apply(maps.current().shardFor(hash))
                .filter(_ -> !store.heat().isHot(hash));
        candidates.stream()
                .map(Candidate::node)
                .filter(node -> !answers.equals(Optional.of(node)))
                .forEach(this::askUnlessFresh);
    }

    @Override
    public void askABystander(String key) {
        if (quotes.takeQuestionToABystander()) {
            candidatesFor(key).bystander(ring()).forEach(drawn -> askUnlessFresh(drawn.node()));
        }
    }

    private void askUnlessFresh(NodeId node) {
        noteLastReplyOf(node);
        if (!quotes.takeQuestion(node)) {
            return;
        }
        long sentAt = System.nanoTime();
        var _ = transport
                .callAsync(node, INQUIRE, Inquiry.getDefaultInstance(), Deadline.after(PATIENCE))
                .whenComplete((quote, failure) -> {
                    if (failure != null) {
                        quotes.noteNoAnswer(node);
                    } else {
                        liveness.linkTo(node).answered(Duration.ofNanos(System.nanoTime() - sentAt));
                        remember(node, quote, Duration.ZERO);
                    }
                });
    }

    @Override
    public List<Offer> recall(List<Candidate> candidates) {
        return candidates.stream().map(this::recall).toList();
    }

    private Offer recall(Candidate candidate) {
        noteLastReplyOf(candidate.node());
        Quote.Builder quote = quotes.expectedOf(candidate.node(), candidate.isHolder());
        quote.setDisk(describe(candidate.isHolder() ? transport.diskLoadOf(candidate.node()) : DiskLoad.IDLE));
        return new Offer(candidate, quote.setHasBytes(candidate.isHolder()).build());
    }

    private void noteLastReplyOf(NodeId node) {
        transport.backlogOf(node).ifPresent(said -> quotes.noteWait(node, said.length(), said.heardAtNanos()));
    }

    @Override
    public double usualCpuShare() {
        return quotes.usualCpuShare().orElseGet(cores::cpuShare);
    }

    @Override
    public double nanosPerByteTo(NodeId node) {
        return liveness.linkTo(node).nanosPerByte();
    }

    @Override
    public long cacheBytes() {
        return store.cacheBytes();
    }

    /** @param sent work that it has taken from here and has yet to count, so that more does not follow blindly */
    void remember(NodeId node, Quote quote, Duration sent) {
        quotes.note(node, quote, sent.dividedBy(cores.count()));
    }

    /** By what other nodes have lately quoted. */
    public HedgeRule hedgeRule() {
        return new HedgeRule(quotes.usualWait(), usualCpuShare());
    }

    /** For no object in particular. */
    Quote.Builder quote() {
        return Quote.newBuilder()
                .setShortWaitMicros(cores.waitFor(true).toNanos() / 1000)
                .setLongWaitMicros(cores.quotedWait().toNanos() / 1000)
                .setCpuShare((float) cores.cpuShare())
                .setNear(describe(liveness.link(true)))
                .setFar(describe(liveness.link(false)));
    }

    private Quote quote(Effect.Read read) {
        ObjectName name = ObjectName.parse(read.key());
        boolean hasBytes = store.hasHere(name, read.version(), read.offset());
        DiskLoad disk = store.diskLoad();
        boolean needsDisk = hasBytes
                && disk.typicalTime().compareTo(QUICK_DISK) > 0
                && !store.isAtHand(name, read.version(), read.offset(), 1);
        return quote().setHasBytes(hasBytes)
                .setDisk(describe(needsDisk ? disk : DiskLoad.IDLE))
                .setBytesOnTheWay(hasBytes ? 0 : store.bytesOnTheWay(name, read.version()))
                .build();
    }

    private static Quote.Path.Builder describe(LinkThroughput link) {
        return Quote.Path.newBuilder()
                .setNanosPerByte((float) link.nanosPerByte())
                .setBacklogMicros(link.backlog().toNanos() / 1000);
    }

    private static Quote.Path.Builder describe(DiskLoad disk) {
        return disk.typicalTime().compareTo(QUICK_DISK) > 0
                ? Quote.Path.newBuilder()
                        .setNanosPerByte((float) disk.nanosPerByte())
                        .setBacklogMicros(disk.backlog().toNanos() / 1000)
                : Quote.Path.newBuilder();
    }

    private PlacementCandidates candidatesFor(String key) {
        return new PlacementCandidates(transport.self(), liveness, maps.current(), KeyHash.of(key));
    }
}
