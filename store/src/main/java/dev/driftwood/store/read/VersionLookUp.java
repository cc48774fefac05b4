package dev.driftwood.store.read;

import static dev.driftwood.store.shard.ObjectMachine.MAX_INLINE_BYTES;
import static dev.driftwood.store.shard.ObjectMachine.MAX_INLINE_EXTENT_BYTES;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.RequestCoalescer;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.commit.KeyState;
import dev.driftwood.store.commit.StagedRowResolver;
import dev.driftwood.store.file.DiskLookUps;
import dev.driftwood.store.heat.ObjectHeat;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.peer.LookUpRelays;
import dev.driftwood.store.peer.ReplicaLookUps;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.wire.Locate;
import dev.driftwood.store.wire.Located;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Looks versions up. Which one is current is always asked of the shard. Where a given one's bytes are never changes,
 * so that may come from a cache or from a replica of any age, and reading a pinned version needs no consensus.
 */
public final class VersionLookUp {
    /** Covers a run's reads of what it opened. Any longer would only hold memory. */
    private static final Duration LAYOUT_MEMORY = Duration.ofSeconds(30);

    private static final int ENTRY_OVERHEAD_BYTES = 1024;
    private static final int METADATA_OVERHEAD_BYTES = 160;

    private final ShardClient shards;
    private final ReplicaLookUps replicas;
    private final LookUpRelays relays;
    private final StagedRowResolver rows;
    private final ObjectHeat heat;
    private final Cache<Window, ExtentLayout> layouts;
    private final RequestCoalescer<ObjectName, KeyState> current = RequestCoalescer.ofQuery(this::lookUp);

    record Pin(ObjectName name, long version) {}

    /** A small object takes a look-up for each inline extent, and all are kept. Later look-ups replace one another. */
    private record Window(String bucket, String key, long version, long index) {
        static Window at(Pin pin, long offset) {
            return new Window(
                    pin.name().bucket(),
                    pin.name().key(),
                    pin.version(),
                    offset < MAX_INLINE_BYTES ? offset / MAX_INLINE_EXTENT_BYTES : 0);
        }
    }

    public VersionLookUp(
            ShardClient shards,
            ReplicaLookUps replicas,
            LookUpRelays relays,
            StagedRowResolver rows,
            ObjectHeat heat,
            long cacheBytes) {
        this.shards = shards;
        this.replicas = replicas;
        this.relays = relays;
        this.rows = rows;
        this.heat = heat;
        this.layouts = Caffeine.newBuilder()
                .maximumWeight(cacheBytes)
                .weigher((Window window, ExtentLayout layout) -> ENTRY_OVERHEAD_BYTES
                        + window.key().length()
                        + layout.located().getSerializedSize()
                        + METADATA_OVERHEAD_BYTES
                                * layout.located().getVersion().getUserMetadataCount())
                .expireAfterWrite(LAYOUT_MEMORY)
                .executor(Runnable::run)
                .build();
    }

    public KeyState open(ObjectName name, Deadline deadline) {
        heat.noteOpened(name.toString());
        CompletableFuture<KeyState> found = current.call(name, deadline);
        return switch (found.state()) {
            case SUCCESS -> found.resultNow();
            case FAILED -> throw (RuntimeException) found.exceptionNow();
            case RUNNING, CANCELLED ->
                throw new StoreException.Unavailable(
                        "no majority of the holders of " + name + " answered in time", null);
        };
    }

    public boolean looksReplacedHere(ObjectName name, long version) {
        Locate head = WriteCommands.locateHead(name);
        return shards.readHere(shards.of(name.hash()), (view, _) -> view.locate(head))
                .filter(located -> !located.hasVersion() || located.getVersion().getNumber() > version)
                .isPresent();
    }

    public boolean isLostInARevival(ObjectName name, long version, Deadline deadline) {
        return rows
                .locate(() -> shards.locate(name.hash(), WriteCommands.locateHead(name), deadline), deadline)
                .getSkippedList()
                .stream()
                .anyMatch(skipped -> skipped.getAbove() < version && version < skipped.getBelow());
    }

    private KeyState lookUp(ObjectName name, int callers, Deadline deadline) {
        Locate locate =
                request(new Pin(name, 0), 0).toBuilder().setCallers(callers).build();
        KeyHash key = name.hash();
        // A follower must first hear from its leader, which pays only when many look-ups share that.
        Located located = rows.locate(
                () -> heat.isHot(key) && !shards.isHere(key)
                        ? relays.locate(key, locate, deadline)
                        : shards.locate(key, locate, deadline),
                deadline);
        heat.noteReported(
                name.toString(),
                located.getLookUpsASecond(),
                located.getVersion().getSize());
        if (located.hasVersion()) {
            remember(new Pin(name, located.getVersion().getNumber()), 0, located);
        }
        return KeyState.of(name, located);
    }

    Optional<ExtentLayout> remembered(Pin pin) {
        return Optional.ofNullable(layouts.getIfPresent(Window.at(pin, 0)));
    }

    Optional<ExtentLayout> remembered(Pin pin, long offset) {
        return remembered(pin)
                .filter(layout -> layout.explains(offset))
                .or(() -> Optional.ofNullable(layouts.getIfPresent(Window.at(pin, offset))))
                .filter(layout -> layout.explains(offset));
    }

    ExtentLayout layout(Pin pin, long offset, Deadline deadline) {
        return layoutHere(pin, offset)
                .or(() -> layoutOfSystemObject(pin, offset, deadline))
                .orElseGet(() -> freshLayout(pin, offset, deadline));
    }

    /** Calls on every shard need the system's own objects, such as code, so these are read even without a majority. */
    private Optional<ExtentLayout> layoutOfSystemObject(Pin pin, long offset, Deadline deadline) {
        return pin.name().bucket().equals(ObjectName.SYSTEM_BUCKET)
                ? replicas.locate(pin.name().hash(), request(pin, offset), deadline)
                        .map(located -> remember(pin, offset, located))
                : Optional.empty();
    }

    /** Asks no other node. It is empty too if the disk is too slow. */
    Optional<ExtentLayout> layoutHere(Pin pin, long offset) {
        Optional<ExtentLayout> known = remembered(pin, offset);
        if (known.isPresent()) {
            return known;
        }
        ShardId shard = shards.of(pin.name().hash());
        if (!shards.isHere(shard)) {
            return Optional.empty();
        }
        try {
            return DiskLookUps.run(() -> shards.readHere(shard, (view, _) -> view.locate(request(pin, offset))))
                    .filter(Located::hasVersion)
                    .map(located -> remember(pin, offset, located));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** Only the shard can say that a version is gone: a replica that lacks it may just be behind. */
    ExtentLayout freshLayout(Pin pin, long offset, Deadline deadline) {
        Located located = shards.locate(pin.name().hash(), request(pin, offset), deadline);
        if (!located.hasVersion()) {
            layouts.invalidate(Window.at(pin, offset));
            throw new StoreException.VersionGone(pin.name(), pin.version());
        }
        return remember(pin, offset, located);
    }

    private ExtentLayout remember(Pin pin, long offset, Located located) {
        ExtentLayout layout = new ExtentLayout(located);
        layouts.put(Window.at(pin, offset), layout);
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
