package dev.driftwood.invocation.host;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.load.DiskLoad;
import dev.driftwood.continuation.Effect;
import dev.driftwood.invocation.placement.ClusterLoadView;
import dev.driftwood.invocation.placement.HotObjectServers;
import dev.driftwood.invocation.placement.LegForecast;
import dev.driftwood.invocation.placement.MemberRing;
import dev.driftwood.invocation.wire.Inquiry;
import dev.driftwood.invocation.wire.Quote;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.PeerCpuBacklog;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.liveness.LinkThroughput;
import dev.driftwood.replication.liveness.PeerSuspicion;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.Member;
import dev.driftwood.store.ObjectCalls;
import dev.driftwood.store.object.ObjectName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The market as a real node sees it: it quotes for itself, asks others, and remembers what they last said. */
public final class PeerLoadTable implements ClusterLoadView {
    private static final Rpc<Inquiry, Quote> INQUIRE =
            Rpc.of("placement.inquire", TrafficClass.CONTROL, Inquiry.parser(), Quote.parser());

    /** The first reply may need a new connection. Whoever is much slower than the first is no bargain anyway. */
    private static final Duration FIRST_REPLY = Duration.ofMillis(500);

    private static final Duration LATER_REPLIES = Duration.ofMillis(20);
    private static final Duration MEMORY = Duration.ofSeconds(5);

    /** A holder that spoke this recently is not asked again, and every reply of any kind counts as speaking. */
    private static final Duration FRESH = Duration.ofMillis(50);

    private static final int QUOTES_AVERAGED = 16;

    /** A disk that reads a typical object within this time is left out of quotes. */
    private static final Duration QUICK_DISK = Duration.ofMillis(20);

    private record Heard(Quote quote, long atNanos) {
        /** As it would be by then, if nothing had joined the queues. */
        Quote.Builder by(long nanoTime) {
            long sinceMicros = (nanoTime - atNanos) / 1000;
            return quote.toBuilder()
                    .setShortWaitMicros(Math.max(0, quote.getShortWaitMicros() - sinceMicros))
                    .setLongWaitMicros(Math.max(0, quote.getLongWaitMicros() - sinceMicros));
        }
    }

    private final Transport transport;
    private final MapCache maps;
    private final PeerSuspicion liveness;
    private final ObjectCalls store;
    private final WorkerPool cores;
    private final Cache<NodeId, Heard> heard = Caffeine.newBuilder()
            .expireAfterWrite(MEMORY)
            .executor(Runnable::run)
            .build();
    private final LoadingCache<ClusterMap, MemberRing> rings = Caffeine.newBuilder()
            .weakKeys()
            .executor(Runnable::run)
            .build(map -> new MemberRing(map.members().stream()
                    .filter(member -> !member.draining())
                    .collect(Collectors.toMap(Member::id, Member::rack))));
    private final AtomicLong usualWaitNanos = new AtomicLong();

    public PeerLoadTable(
            Transport transport, MapCache maps, PeerSuspicion liveness, ObjectCalls store, WorkerPool cores) {
        this.transport = transport;
        this.maps = maps;
        this.liveness = liveness;
        this.store = store;
        this.cores = cores;
        transport.serve(INQUIRE, (inquiry, _) -> quote(inquiry));
        transport.mentionBacklog(cores::backlog);
    }

    @Override
    public Offer here(Effect.Read read) {
        return new Offer(candidatesFor(read.key()).describe(transport.self()), quote(inquiry(read)));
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
        double opens = store.heat().opensPerSecond(KeyHash.of(key));
        return candidatesFor(key)
                .servers(rings.get(maps.current()), HotObjectServers.countFor(opens, leg, cores.count()));
    }

    @Override
    public List<Candidate> bystanders(String key) {
        return candidatesFor(key).bystanders(rings.get(maps.current()));
    }

    @Override
    public List<Offer> ask(List<Candidate> candidates, Effect.Read read, Predicate<Offer> isGoodEnough) {
        var replies = new LinkedBlockingQueue<Optional<Offer>>();
        Deadline first = Deadline.after(FIRST_REPLY);
        var byFreshness = candidates.stream().collect(Collectors.partitioningBy(this::isFresh));
        List<Offer> offers = new ArrayList<>(recall(byFreshness.getOrDefault(true, List.of())));
        List<Candidate> asked =
                offers.stream().anyMatch(isGoodEnough) ? List.of() : byFreshness.getOrDefault(false, List.of());
        asked.forEach(each -> {
            var _ = ask(each, inquiry(read), first).thenAccept(replies::add);
        });

        boolean hasNoChoice = offers.isEmpty() && asked.stream().anyMatch(Candidate::isHolder);
        Deadline deadline = hasNoChoice ? first : first.atMost(LATER_REPLIES);
        try {
            for (int i = 0; i < asked.size() && offers.stream().noneMatch(isGoodEnough); i++) {
                Optional<Offer> reply = replies.poll(deadline.remainingNanos(), TimeUnit.NANOSECONDS);
                if (reply != null && reply.isPresent()) {
                    offers.add(reply.get());
                    deadline = deadline.atMost(LATER_REPLIES);
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return offers;
    }

    private boolean isFresh(Candidate candidate) {
        Heard last = lastWordOf(candidate.node());
        return candidate.isHolder() && last != null && System.nanoTime() - last.atNanos() < FRESH.toNanos();
    }

    private CompletableFuture<Optional<Offer>> ask(Candidate candidate, Inquiry inquiry, Deadline deadline) {
        long sentAt = System.nanoTime();
        return transport.callAsync(candidate.node(), INQUIRE, inquiry, deadline).handle((quote, failure) -> {
            if (failure != null) {
                return Optional.empty();
            }
            liveness.linkTo(candidate.node()).answered(Duration.ofNanos(System.nanoTime() - sentAt));
            remember(candidate.node(), quote, Duration.ZERO);
            boolean hasBytes = quote.getHasBytes() || candidate.isHolder();
            return Optional.of(
                    new Offer(candidate, quote.toBuilder().setHasBytes(hasBytes).build()));
        });
    }

    @Override
    public List<Offer> recall(List<Candidate> candidates) {
        return candidates.stream().map(this::recall).toList();
    }

    private Offer recall(Candidate candidate) {
        Heard last = lastWordOf(candidate.node());
        Quote.Builder quote = last == null ? Quote.newBuilder() : last.by(System.nanoTime());
        quote.setDisk(describe(candidate.isHolder() ? transport.diskLoadOf(candidate.node()) : DiskLoad.IDLE));
        return new Offer(candidate, quote.setHasBytes(candidate.isHolder()).build());
    }

    /** Its last quote, brought up to date by any reply that has come from it since. */
    private @Nullable Heard lastWordOf(NodeId node) {
        Heard quoted = heard.getIfPresent(node);
        PeerCpuBacklog backlog = transport.backlogOf(node).orElse(null);
        if (backlog == null || (quoted != null && quoted.atNanos() - backlog.heardAtNanos() >= 0)) {
            return quoted;
        }
        Quote.Builder quote = quoted == null ? Quote.newBuilder() : quoted.by(backlog.heardAtNanos());
        quote.setLongWaitMicros(backlog.length().toNanos() / 1000);
        return new Heard(quote.build(), backlog.heardAtNanos());
    }

    @Override
    public long usualWaitNanos() {
        return usualWaitNanos.get();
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
        long waitMicros = quote.getLongWaitMicros() + sent.toNanos() / 1000 / cores.count();
        heard.put(
                node, new Heard(quote.toBuilder().setLongWaitMicros(waitMicros).build(), System.nanoTime()));
        long waitNanos = 1000 * quote.getLongWaitMicros();
        usualWaitNanos.updateAndGet(usual -> usual + (waitNanos - usual) / QUOTES_AVERAGED);
    }

    /** For no object in particular. */
    Quote.Builder quote() {
        return Quote.newBuilder()
                .setShortWaitMicros(cores.waitFor(true).toNanos() / 1000)
                .setLongWaitMicros(cores.quotedWait().toNanos() / 1000)
                .setNear(describe(liveness.link(true)))
                .setFar(describe(liveness.link(false)));
    }

    private Quote quote(Inquiry inquiry) {
        ObjectName name = ObjectName.parse(inquiry.getKey());
        boolean hasBytes = store.hasHere(name, inquiry.getVersion(), inquiry.getOffset());
        DiskLoad disk = store.diskLoad();
        boolean needsDisk = hasBytes
                && disk.typicalTime().compareTo(QUICK_DISK) > 0
                && !store.isAtHand(name, inquiry.getVersion(), inquiry.getOffset(), 1);
        return quote().setHasBytes(hasBytes)
                .setDisk(describe(needsDisk ? disk : DiskLoad.IDLE))
                .setBytesOnTheWay(hasBytes ? 0 : store.bytesOnTheWay(name, inquiry.getVersion()))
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

    private static Inquiry inquiry(Effect.Read read) {
        return Inquiry.newBuilder()
                .setKey(read.key())
                .setVersion(read.version())
                .setOffset(read.offset())
                .build();
    }

    private PlacementCandidates candidatesFor(String key) {
        return new PlacementCandidates(transport.self(), liveness, maps.current(), KeyHash.of(key));
    }
}
