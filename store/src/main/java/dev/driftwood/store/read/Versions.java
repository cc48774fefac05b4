package dev.driftwood.store.read;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.peer.Shards;
import dev.driftwood.store.wire.Locate;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.Version;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/**
 * Looks versions up. Which one is current is always asked of the shard. Where a given one's bytes are never changes,
 * so that may come from a cache or from a replica of any age, and reading a pinned version needs no consensus.
 */
public final class Versions {
    /** Covers a run's reads of what it opened. Any longer would only hold memory. */
    private static final Duration LAYOUT_MEMORY = Duration.ofSeconds(30);

    private static final int ENTRY_OVERHEAD_BYTES = 1024;

    private final Shards shards;
    private final Cache<Pin, Layout> layouts;
    private final SharedLookUps<ObjectName, Optional<ObjectVersion>> current = new SharedLookUps<>(this::lookUp);

    record Pin(ObjectName name, long version) {}

    public Versions(Shards shards, long cacheBytes) {
        this.shards = shards;
        this.layouts = Caffeine.newBuilder()
                .maximumWeight(cacheBytes)
                .weigher((Pin pin, Layout layout) -> ENTRY_OVERHEAD_BYTES
                        + pin.name().key().length()
                        + layout.located().getSerializedSize())
                .expireAfterWrite(LAYOUT_MEMORY)
                .executor(Runnable::run)
                .build();
    }

    public Optional<ObjectVersion> open(ObjectName name, Deadline deadline) {
        return current.get(name, deadline);
    }

    private Optional<ObjectVersion> lookUp(ObjectName name, Deadline deadline) {
        Located located = shards.locate(name.hash(), request(new Pin(name, 0), 0), deadline);
        if (!located.hasVersion()) {
            return Optional.empty();
        }
        remember(new Pin(name, located.getVersion().getNumber()), located);
        return Optional.of(describe(name, located.getVersion()));
    }

    Optional<Layout> remembered(Pin pin) {
        return Optional.ofNullable(layouts.getIfPresent(pin));
    }

    Layout layout(Pin pin, long offset, Deadline deadline) {
        return layoutHere(pin, offset).orElseGet(() -> freshLayout(pin, offset, deadline));
    }

    /** Asks no other node. */
    Optional<Layout> layoutHere(Pin pin, long offset) {
        Layout known = layouts.getIfPresent(pin);
        if (known != null && known.explains(offset)) {
            return Optional.of(known);
        }
        return shards.readHere(shards.of(pin.name().hash()), (view, _) -> view.locate(request(pin, offset)))
                .filter(Located::hasVersion)
                .map(located -> remember(pin, located));
    }

    /** Only the shard can say that a version is gone: a replica that lacks it may just be behind. */
    Layout freshLayout(Pin pin, long offset, Deadline deadline) {
        Located located = shards.locate(pin.name().hash(), request(pin, offset), deadline);
        if (!located.hasVersion()) {
            layouts.invalidate(pin);
            throw new StoreException.VersionGone(pin.name(), pin.version());
        }
        return remember(pin, located);
    }

    static ObjectVersion describe(ObjectName name, Version version) {
        return new ObjectVersion(
                name,
                version.getNumber(),
                version.getSize(),
                version.getEtag(),
                Instant.ofEpochMilli(version.getModifiedMillis()),
                new Metadata(version.getContentType(), version.getUserMetadataMap()));
    }

    private Layout remember(Pin pin, Located located) {
        Layout layout = new Layout(located);
        layouts.put(pin, layout);
        return layout;
    }

    private static Locate request(Pin pin, long offset) {
        return Locate.newBuilder()
                .setName(pin.name().toString())
                .setVersion(pin.version())
                .setOffset(offset)
                .build();
    }
}
