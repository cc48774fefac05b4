package dev.driftwood.invocation.placement;

import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.wire.Quote;
import dev.driftwood.net.identity.NodeId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.SequencedMap;

/**
 * What other nodes have lately said of their cores, and so what a function should expect there now. Thread-safe.
 *
 * <p>A quote is out of date within a few functions' running times, and one of an idle moment would draw a herd if it were
 * believed for longer. So as it ages it gives way to what that node usually quotes. A stranger is taken to be like the others.
 */
public final class RecentQuotes {
    /** A node that has spoken this recently is not asked again, and a reply of any kind counts as speaking. */
    private static final Duration FRESH = Duration.ofMillis(50);

    /** But only a quote tells its share of its cores. */
    private static final Duration FRESH_SHARE = Duration.ofSeconds(1);

    /** After this long, and the wait that it named, a quote has lost about two thirds of its weight. */
    private static final Duration MEAN_LIFE = Duration.ofMillis(200);

    /** Long enough to meet a node among hundreds again. */
    private static final Duration MEMORY = Duration.ofSeconds(30);

    private static final int QUOTES_AVERAGED_OF_ALL = 32;
    private static final int QUOTES_AVERAGED_OF_ONE = 4;
    private static final int LATEST = 8;

    private static final class Peer {
        Quote quote = Quote.getDefaultInstance();
        long quotedAt;
        double waitMicros;
        double usualWaitMicros;
        long heardAt;
        long askedAt;
        boolean owesAnswer;
    }

    private final MonotonicClock clock;

    /** In the order of their quotes. */
    private final SequencedMap<NodeId, Peer> peers = new LinkedHashMap<>();

    private double usualWaitMicros;
    private double usualCpuShare;
    private int averaged;
    private long bystanderAskedAt;
    private long sweptAt;

    public RecentQuotes(MonotonicClock clock) {
        this.clock = clock;
        sweptAt = bystanderAskedAt = clock.nanos() - FRESH.toNanos();
    }

    /** Whether to ask the node for a quote. If so, {@link #note} or {@link #noteNoAnswer} must follow. */
    public synchronized boolean takeQuestion(NodeId node) {
        Peer peer = peerOf(node);
        long now = clock.nanos();
        boolean knowsShare = peer.quote.getCpuShare() > 0 && now - peer.quotedAt < FRESH_SHARE.toNanos();
        if (peer.owesAnswer || (now - peer.heardAt < FRESH.toNanos() && knowsShare)) {
            return false;
        }
        peer.owesAnswer = true;
        peer.askedAt = now;
        return true;
    }

    /** Whether to ask a node that no function has named. One that holds nothing would otherwise never be heard. */
    public synchronized boolean takeQuestionToABystander() {
        long now = clock.nanos();
        if (now - bystanderAskedAt < FRESH.toNanos()) {
            return false;
        }
        bystanderAskedAt = now;
        return true;
    }

    /** @param added to the wait, by work that it has taken from here and has yet to count */
    public synchronized void note(NodeId node, Quote quote, Duration added) {
        Peer peer = peerOf(node);
        peers.putLast(node, peer);
        peer.quote = quote;
        peer.quotedAt = peer.heardAt = clock.nanos();
        peer.owesAnswer = false;
        peer.waitMicros = (double) (quote.getLongWaitMicros() + added.toNanos() / 1000);
        peer.usualWaitMicros += ((double) quote.getLongWaitMicros() - peer.usualWaitMicros) / QUOTES_AVERAGED_OF_ONE;
        averaged = Math.min(averaged + 1, QUOTES_AVERAGED_OF_ALL);
        usualWaitMicros += ((double) quote.getLongWaitMicros() - usualWaitMicros) / averaged;
        usualCpuShare += (quote.getCpuShare() - usualCpuShare) / averaged;
    }

    /** The time for which it was awaited then stands for its quote. */
    public synchronized void noteNoAnswer(NodeId node) {
        Peer peer = peerOf(node);
        peer.waitMicros = expectedWaitMicros(peer);
        peer.heardAt = clock.nanos();
        peer.owesAnswer = false;
    }

    /** Notes the wait that a reply of any kind has mentioned, unless something newer is known. */
    public synchronized void noteWait(NodeId node, Duration wait, long atNanos) {
        Peer peer = peerOf(node);
        if (atNanos - peer.heardAt > 0) {
            peer.waitMicros = (double) wait.toNanos() / 1000;
            peer.heardAt = atNanos;
        }
    }

    /**
     * @param isServer of the object in question. Any other node is expected to be no idler than it usually is: among the few that are
     *     heard, one has always just had an idle moment, and a busy cluster would pull for nothing
     */
    public synchronized Quote.Builder expectedOf(NodeId node, boolean isServer) {
        Peer peer = peerOf(node);
        long sinceMicros = (clock.nanos() - peer.quotedAt) / 1000;
        return peer.quote.toBuilder()
                .setShortWaitMicros(Math.max(0, peer.quote.getShortWaitMicros() - sinceMicros))
                .setLongWaitMicros((long) Math.max(expectedWaitMicros(peer), isServer ? 0 : peer.usualWaitMicros));
    }

    /** A node that is slow to answer would be as slow to take a function. */
    private double expectedWaitMicros(Peer peer) {
        long now = clock.nanos();
        double weight =
                Math.exp((double) (peer.heardAt - now) / ((double) MEAN_LIFE.toNanos() + 1000 * peer.waitMicros));
        long silence = peer.owesAnswer && peer.askedAt - peer.heardAt >= 0 ? now - peer.askedAt : 0;
        return weight * peer.waitMicros + (1 - weight) * peer.usualWaitMicros + (double) silence / 1000;
    }

    /** The few nodes that have quoted last. */
    public synchronized List<NodeId> latest() {
        return peers.reversed().entrySet().stream()
                .limit(LATEST)
                .filter(entry -> entry.getValue().quote.getCpuShare() > 0)
                .map(Map.Entry::getKey)
                .toList();
    }

    public synchronized Duration usualWait() {
        return Duration.ofNanos((long) (1000 * usualWaitMicros));
    }

    /** Empty until a node has quoted. */
    public synchronized OptionalDouble usualCpuShare() {
        return averaged == 0 ? OptionalDouble.empty() : OptionalDouble.of(usualCpuShare);
    }

    private Peer peerOf(NodeId node) {
        long now = clock.nanos();
        if (now - sweptAt > MEMORY.toNanos()) {
            peers.values().removeIf(old -> now - old.quotedAt > MEMORY.toNanos());
            sweptAt = now;
        }
        Peer peer = peers.get(node);
        if (peer == null) {
            peer = new Peer();
            peer.quotedAt = now;
            peer.heardAt = now - MEMORY.toNanos();
            peer.usualWaitMicros = usualWaitMicros;
            peers.putFirst(node, peer);
        }
        return peer;
    }
}
