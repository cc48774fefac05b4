package dev.driftwood.invocation.rendition;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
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
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Serves renditions from any node. Thread-safe.
 *
 * <p><b>Why no stale rendition is served.</b> Every request looks up the source's current version, linearizably, and that
 * version is part of the {@link RenditionId}. The function is given exactly that version. No cache is asked for anything
 * but an id, and a rendition that depends on further objects is checked by its {@link RenditionOwner} on every request.
 */
public final class Renditions implements AutoCloseable {
    /** A sweep of a million files takes some seconds, and a file must go within a minute of its source. */
    private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(45);

    /** Uploads must not get from twice the store's reserve to the reserve itself before renditions have made way. */
    private static final Duration ROOM_INTERVAL = Duration.ofSeconds(1);

    private static final Duration DISK_PATIENCE = Duration.ofSeconds(2);

    private final InvocationService.Cluster cluster;
    private final Functions functions;
    private final RenditionCache cache;
    private final DiskCalls disk = new DiskCalls(DISK_PATIENCE);
    private final PeriodicTask sweeper;
    private final PeriodicTask evicter;
    private final RenditionPieces pieces;
    private final boolean mayReuse;

    /**
     * @param quotaBytes disk space for this node's renditions, if it is not to be a tenth of the disk
     * @param keepUnused how long a rendition that nobody asks for is kept
     * @param diskReserveBytes the store's, which renditions stay well clear of
     * @param memoryBytes for the index of the files, and for copies of the renditions that this node serves most
     */
    public record Settings(
            Path folder, Optional<Long> quotaBytes, Duration keepUnused, long diskReserveBytes, long memoryBytes) {}

    /** A rendition of a source and a function that have been looked up. */
    public record Resolved(RenditionOrder order) {
        /** Its ETag, unless the function reads more than its source. No other rendition has this ETag. */
        public String usualEtag() {
            return RenditionId.of(order).etag(List.of());
        }
    }

    public Renditions(
            Settings settings,
            boolean mayReuse,
            InvocationService.Cluster cluster,
            Functions functions,
            Renderer renderer,
            RenditionDependencies dependencies,
            MeterRegistry metrics)
            throws IOException {
        this.cluster = cluster;
        this.functions = functions;
        cache = new RenditionCache(settings, settings.memoryBytes() / 2, InstantSource.system());
        Duration interval =
                Collections.min(List.of(SWEEP_INTERVAL, settings.keepUnused().dividedBy(2)));
        this.mayReuse = mayReuse;
        pieces = new RenditionPieces(
                cluster,
                new RenditionOwner(cache, disk, renderer, dependencies),
                settings.memoryBytes() / 2,
                interval,
                MonotonicClock.SYSTEM);
        Gauge.builder("driftwood.renditions.cached", cache::usedBytes)
                .description("The disk space of the renditions that this node owns")
                .baseUnit("bytes")
                .register(metrics);
        sweeper = new PeriodicTask("rendition-sweep", interval, disk.patiently(this::sweep));
        sweeper.start();
        evicter = new PeriodicTask("rendition-eviction", ROOM_INTERVAL, disk.patiently(() -> cache.makeRoom(0)));
        evicter.start();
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
        var grants = Grants.of(code).within(callersGrants).withoutWriting();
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
                        .setMayReuse(mayReuse)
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
        RenditionPiece first = pieces.get(order, resolved.usualEtag());
        String etag = first.getHeader().getEtag();
        return new Rendition(
                first,
                offset -> pieces.get(
                        order.toBuilder().setOffset(offset).setEtag(etag).build(), etag));
    }

    RenditionPieces pieces() {
        return pieces;
    }

    /** It asks only this node's own replicas, so it wakes no shard. */
    private void sweep() throws IOException {
        pieces.dropExpiredCopies();
        if (cluster.maps().current().isFounded()) {
            cache.sweep((source, version) ->
                    !pieces.holdersOf(source).contains(cluster.transport().self())
                            || cluster.store().looksReplacedHere(ObjectName.parse(source), version));
        }
    }

    @Override
    public void close() {
        sweeper.close();
        evicter.close();
        disk.close();
        cache.close();
    }
}
