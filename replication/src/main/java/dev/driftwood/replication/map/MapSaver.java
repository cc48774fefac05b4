package dev.driftwood.replication.map;

import dev.driftwood.base.ChecksummedFile;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the cached map. A full or stalled disk must not keep a node from following its cluster, and all that an older copy costs
 * after a restart is a redirect. For one thread at a time.
 */
final class MapSaver {
    private static final Logger log = LoggerFactory.getLogger(MapSaver.class);

    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final ChecksummedFile file;
    private final AtomicReference<byte @Nullable []> unsaved = new AtomicReference<>();
    private CompletableFuture<@Nullable Void> last = CompletableFuture.completedFuture(null);

    MapSaver(ChecksummedFile file) {
        this.file = file;
    }

    /** Waits for the disk, unless that takes long or has yet to finish an earlier map. */
    void save(byte[] map) {
        boolean isStalled = !last.isDone();
        if (unsaved.getAndSet(map) == null) {
            last = last.thenRunAsync(
                    this::writeNewest, Thread.ofPlatform().name("map-saving").daemon()::start);
        }
        if (!isStalled) {
            last.copy()
                    .completeOnTimeout(null, PATIENCE.toSeconds(), TimeUnit.SECONDS)
                    .join();
        }
    }

    private void writeNewest() {
        byte[] map = unsaved.getAndSet(null);
        try {
            if (map != null) {
                file.replace(map);
            }
        } catch (IOException e) {
            log.warn("Cannot save the map: {}", e.toString());
        }
    }
}
