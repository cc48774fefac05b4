package dev.driftwood.invocation.rendition;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.invocation.InvocationService;
import dev.driftwood.invocation.attempt.RenditionDependencies;
import dev.driftwood.invocation.function.Functions;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.rendition.RenditionException.Reason;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.OutputCapture;
import dev.driftwood.invocation.wire.RenditionOrder;
import dev.driftwood.invocation.wire.RenditionPiece;
import dev.driftwood.invocation.wire.RenditionReply;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Serves renditions from any node. Thread-safe.
 *
 * <p>Each rendition has an <b>owner</b>, which is one of its source's holders, chosen by rendezvous hashing. The owner
 * computes it and keeps the only file. If the owner does not answer, the next holder takes its place and computes it again.
 * The source needs two of its three holders, so a rendition is available whenever its source is.
 *
 * <p><b>Why no stale rendition is served.</b> Every request looks up the source's current version, linearizably, and that
 * version is part of the {@link RenditionId}. The function is given exactly that version. No cache is asked for anything
 * but an id, and a rendition that depends on further objects is checked by its {@link RenditionOwner} on every request.
 */
public final class Renditions implements AutoCloseable {
    /** A page waits for the first piece. The rest of a large rendition is bulk, like an object's bytes. */
    private static final Rpc<RenditionOrder, RenditionReply> FIRST_PIECE =
            Rpc.of("rendition.first", TrafficClass.CONTINUATION, RenditionOrder.parser(), RenditionReply.parser());

    private static final Rpc<RenditionOrder, RenditionReply> LATER_PIECE =
            Rpc.of("rendition.later", TrafficClass.BULK, RenditionOrder.parser(), RenditionReply.parser());

    private static final Duration SWEEP_INTERVAL = Duration.ofMinutes(1);
    private static final int MAX_FETCHES = 512;
    private static final int COPY_OVERHEAD_BYTES = 512;

    private final InvocationService.Cluster cluster;
    private final Functions functions;
    private final RenditionCache cache;
    private final PeriodicTask sweeper;
    private final SingleFlight<RenditionOrder, RenditionPiece> fetches = new SingleFlight<>(MAX_FETCHES);

    /** So that a viral rendition is not served by its owner alone. They expire, so that the owner still sees it used. */
    private final Cache<PieceKey, RenditionPiece> copies;

    private boolean isIndexLoaded;

    /**
     * @param quotaBytes disk space for this node's renditions
     * @param keepUnused how long a rendition that nobody asks for is kept
     * @param diskReserveBytes the store's, which renditions stay well clear of
     * @param memoryBytes for the index of the files, and for copies of the renditions that this node serves most
     */
    public record Settings(
            Path folder, long quotaBytes, Duration keepUnused, long diskReserveBytes, long memoryBytes) {}

    /** A rendition of a source and a function that have been looked up. */
    public record Resolved(RenditionOrder order) {
        /** Its ETag, unless the function reads more than its source. No other rendition has this ETag. */
        public String usualEtag() {
            return RenditionId.of(order).etag(List.of());
        }
    }

    private record PieceKey(String etag, long offset) {}

    public Renditions(
            Settings settings,
            InvocationService.Cluster cluster,
            Functions functions,
            Renderer renderer,
            RenditionDependencies dependencies,
            MeterRegistry metrics)
            throws IOException {
        this.cluster = cluster;
        this.functions = functions;
        cache = new RenditionCache(settings, settings.memoryBytes() / 2, System::nanoTime);
        Duration interval =
                Collections.min(List.of(SWEEP_INTERVAL, settings.keepUnused().dividedBy(2)));
        copies = Caffeine.newBuilder()
                .maximumWeight(settings.memoryBytes() / 2)
                .weigher((PieceKey _, RenditionPiece piece) -> COPY_OVERHEAD_BYTES + piece.getSerializedSize())
                .expireAfterWrite(interval)
                .executor(Runnable::run)
                .build();
        var owner = new RenditionOwner(cache, renderer, dependencies);
        cluster.transport().serve(FIRST_PIECE, (order, _) -> owner.answer(order));
        cluster.transport().serve(LATER_PIECE, (order, _) -> owner.answer(order));
        Gauge.builder("driftwood.renditions.cached", cache::usedBytes)
                .description("The disk space of the renditions that this node owns")
                .baseUnit("bytes")
                .register(metrics);
        sweeper = new PeriodicTask("rendition-sweep", interval, this::sweep);
        sweeper.start();
    }

    /**
     * Finds the current versions of the source and the function. It runs nothing.
     *
     * @param arguments JSON, in which the source and the output are named
     * @param callersGrants they must allow reading the source. The function gets no right to write, whatever they allow
     */
    public Resolved resolve(
            String function,
            String arguments,
            ObjectName source,
            String output,
            Grants callersGrants,
            Deadline deadline)
            throws RenditionException {
        Code code = functions
                .resolve(function)
                .orElseThrow(() ->
                        new RenditionException(Reason.NO_SUCH_FUNCTION, "No function is named " + function + "."));
        var grants = new Grants(Grants.of(code).within(callersGrants).read(), List.of());
        if (!grants.mayRead(source.toString())) {
            throw new RenditionException(Reason.DENIED, "The function " + function + " may not read " + source + ".");
        }
        ObjectVersion current = cluster.store()
                .open(source, deadline)
                .orElseThrow(() ->
                        new RenditionException(Reason.NO_SUCH_OBJECT, "The object " + source + " does not exist."));
        return new Resolved(RenditionOrder.newBuilder()
                .setCode(grants.applyTo(code))
                .setArguments(arguments)
                .setCapture(OutputCapture.newBuilder()
                        .setOutput(output)
                        .setSource(source.toString())
                        .setSourceVersion(current.version())
                        .setSourceSize(current.size())
                        .setSourceModifiedMillis(current.modified().toEpochMilli())
                        .setSourceEtag(current.etag()))
                .build());
    }

    /**
     * Computes the rendition if no node has it.
     *
     * @param traceparent the caller's W3C trace context, or empty
     * @param account the key that the record of a computation is counted against, or empty
     */
    public Rendition open(Resolved resolved, String traceparent, String account) throws RenditionException {
        RenditionOrder order = resolved.order().toBuilder()
                .setTraceparent(traceparent)
                .setAccount(account)
                .build();
        RenditionPiece first = piece(order, resolved.usualEtag());
        String etag = first.getHeader().getEtag();
        return new Rendition(
                first,
                offset ->
                        piece(order.toBuilder().setOffset(offset).setEtag(etag).build(), etag));
    }

    private RenditionPiece piece(RenditionOrder order, String etag) throws RenditionException {
        var key = new PieceKey(etag, order.getOffset());
        RenditionPiece copy = copies.getIfPresent(key);
        if (copy != null) {
            return copy;
        }
        // A piece that has the ETag which was asked for can never be out of date.
        Predicate<RenditionPiece> isAsAsked =
                piece -> piece.getHeader().getEtag().equals(etag);
        RenditionPiece fetched =
                fetches.run(order.toBuilder().clearTraceparent().clearAccount().build(), () -> fetch(order), isAsAsked);
        if (isAsAsked.test(fetched)) {
            copies.put(key, fetched);
        }
        return fetched;
    }

    private RenditionPiece fetch(RenditionOrder order) throws RenditionException {
        Deadline deadline = Deadline.after(Renderer.LONGEST);
        for (NodeId owner : candidatesFor(order)) {
            try {
                RenditionReply reply = cluster.transport()
                        .call(owner, order.getOffset() == 0 ? FIRST_PIECE : LATER_PIECE, order, deadline);
                if (reply.hasFault()) {
                    throw RenditionException.of(reply.getFault());
                }
                return reply.getPiece();
            } catch (CallFailed _) {
                // The next holder takes the owner's place.
            }
        }
        throw RenditionException.unavailable("No holder of the source answered.");
    }

    private List<NodeId> candidatesFor(RenditionOrder order) {
        long lot = KeyHash.of(RenditionId.of(order).hex()).value();
        return cluster.liveness()
                .suspectsLast(holdersOf(order.getCapture().getSource()).stream()
                        .sorted(Comparator.comparingLong(node -> node.lotFor(lot)))
                        .toList());
    }

    private List<NodeId> holdersOf(String source) {
        ClusterMap map = cluster.maps().current();
        return List.copyOf(map.holders(map.shardFor(source)));
    }

    /** It asks only this node's own replicas, so it wakes no shard. */
    private void sweep() throws IOException {
        if (!isIndexLoaded) {
            cache.loadIndex();
            isIndexLoaded = true;
        }
        copies.cleanUp();
        if (cluster.maps().current().isFounded()) {
            cache.sweep((source, version) ->
                    !holdersOf(source).contains(cluster.transport().self())
                            || cluster.store().looksReplacedHere(ObjectName.parse(source), version));
        }
    }

    @Override
    public void close() {
        sweeper.close();
    }
}
