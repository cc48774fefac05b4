package dev.driftwood.invocation.host;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.load.DiskLoad;
import dev.driftwood.continuation.Effect;
import dev.driftwood.invocation.placement.ClusterLoadView;
import dev.driftwood.invocation.placement.HotObjectServers;
import dev.driftwood.invocation.placement.LegForecast;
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
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

    /** What a node that did not answer is taken to have quoted. */
    private static final Duration SILENCE = Duration.ofSeconds(2);

    private static final int NEAR_BYSTANDERS = 4;
    private static final int FAR_BYSTANDERS = 4;
    private static final int QUOTES_AVERAGED = 16;
    private static final int MAX_RANKINGS = 1024;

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
    private final SlowStart slowStart;
    private final Cache<NodeId, Heard> heard = Caffeine.newBuilder()
            .expireAfterWrite(MEMORY)
            .executor(Runnable::run)
            .build();
    private final Cache<String, List<NodeId>> rankings = Caffeine.newBuilder()
            .maximumSize(MAX_RANKINGS)
            .expireAfterWrite(MEMORY)
            .executor(Runnable::run)
            .build();
    private final AtomicLong usualWaitNanos = new AtomicLong();

    public PeerLoadTable(
            Transport transport,
            MapCache maps,
            PeerSuspicion liveness,
            ObjectCalls store,
            WorkerPool cores,
            SlowStart slowStart) {
        this.transport = transport;
        this.maps = maps;
        this.liveness = liveness;
        this.store = store;
        this.cores = cores;
        this.slowStart = slowStart;
        transport.serve(INQUIRE, (inquiry, _) -> quote(inquiry));
        transport.mentionBacklog(() -> cores.backlog().map(slowStart.surcharge()::plus));
    }

    @Override
    public Offer here(Effect.Read read) {
        return new Offer(new Holding(read.key()).describe(transport.self()), quote(inquiry(read)));
    }

    @Override
    public boolean holdsHere(String key) {
        return new Holding(key).holders.contains(transport.self());
    }

    @Override
    public List<Candidate> holders(String key) {
        var holding = new Holding(key);
        return holding.draw(holding.holders.stream(), holding.holders.size());
    }

    @Override
    public double opensPerSecondHere(String key) {
        return store.heat().opensPerSecondHere(KeyHash.of(key));
    }

    /** A deputy has work enough of its own, and a copy for it. So it goes by the holders alone, as they do. */
    @Override
    public List<Candidate> servers(String key, LegForecast leg) {
        var holding = new Holding(key);
        double opens = store.heat().opensPerSecond(KeyHash.of(key));
        int wanted = HotObjectServers.countFor(opens, leg, cores.count()) - holding.holders.size();
        List<NodeId> deputies = wanted > 0 ? holding.deputies(wanted) : List.of();
        Stream<NodeId> servers = deputies.contains(transport.self())
                ? holding.holders.stream()
                : Stream.concat(holding.holders.stream(), deputies.stream());
        return holding.draw(servers, holding.holders.size()).stream()
                .map(member -> new Candidate(member.node(), true, member.isNearHolder()))
                .toList();
    }

    @Override
    public List<Candidate> bystanders(String key) {
        var holding = new Holding(key);
        var byNearness =
                holding.others().collect(Collectors.partitioningBy(member -> holding.racks.contains(member.rack())));
        List<Candidate> drawn = new ArrayList<>();
        byNearness.forEach((isNear, members) -> drawn.addAll(
                holding.draw(members.stream().map(Member::id), isNear ? NEAR_BYSTANDERS : FAR_BYSTANDERS)));
        return drawn;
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
                rememberSilence(candidate.node());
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

    /** Its last quote would otherwise only get better with age, until it is suspected. */
    void rememberSilence(NodeId node) {
        long waitMicros = SILENCE.toNanos() / 1000;
        Quote never = Quote.newBuilder()
                .setShortWaitMicros(waitMicros)
                .setLongWaitMicros(waitMicros)
                .build();
        heard.put(node, new Heard(never, System.nanoTime()));
    }

    /** For no object in particular. */
    Quote.Builder quote() {
        return Quote.newBuilder()
                .setShortWaitMicros(cores.waitFor(true).toNanos() / 1000)
                .setLongWaitMicros(
                        cores.waitFor(false).plus(slowStart.surcharge()).toNanos() / 1000)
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

    /** Who holds one key, by one map. */
    private final class Holding {
        final ClusterMap map = maps.current();
        final String key;
        final List<NodeId> holders;
        final Set<String> racks;

        Holding(String key) {
            this.key = key;
            holders = map.holders(map.shardFor(key));
            racks = holders.stream()
                    .filter(holder -> !liveness.isSuspect(holder))
                    .flatMap(holder -> map.member(holder).stream())
                    .map(Member::rack)
                    .collect(Collectors.toSet());
        }

        Stream<Member> others() {
            return map.members().stream().filter(member -> !member.draining() && !holders.contains(member.id()));
        }

        List<NodeId> deputies(int wanted) {
            List<NodeId> ranked =
                    rankings.get(key, _ -> HotObjectServers.ranked(KeyHash.of(key), others().map(Member::id)));
            return ranked.subList(0, Math.min(wanted, ranked.size()));
        }

        Candidate describe(NodeId node) {
            boolean isNear =
                    map.member(node).map(Member::rack).filter(racks::contains).isPresent();
            return new Candidate(node, holders.contains(node), isNear);
        }

        List<Candidate> draw(Stream<NodeId> nodes, int atMost) {
            List<NodeId> shuffled = nodes.collect(Collectors.toCollection(ArrayList::new));
            Collections.shuffle(shuffled, ThreadLocalRandom.current());
            return shuffled.stream()
                    .filter(node -> !node.equals(transport.self())
                            && liveness.healthOf(node).mayTakeWork())
                    .limit(atMost)
                    .map(this::describe)
                    .toList();
        }
    }
}
