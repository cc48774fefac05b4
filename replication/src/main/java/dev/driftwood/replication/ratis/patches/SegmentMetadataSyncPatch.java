package dev.driftwood.replication.ratis.patches;

import dev.driftwood.base.FatalError;
import dev.driftwood.replication.ratis.RaftLogFolder;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.statemachine.StateMachine;
import org.jspecify.annotations.Nullable;

/**
 * Syncs what Ratis 3.3.0 leaves to the file system's good will: the name of a new segment, and the length of one that it
 * has cut short.
 *
 * <p>Why this is safe: Ratis calls {@link #flush} before each sync of entries, and counts them as saved only once both
 * have succeeded. A new segment takes the place of the last, whose name goes. The exception is a segment that a cut deletes
 * and begins again, and only a leader's message causes a cut, so {@link #syncCut} runs before any is answered.
 */
public final class SegmentMetadataSyncPatch implements StateMachine.DataApi {
    private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

    private final RaftLogFolder folder;
    private volatile boolean cut;

    private volatile @Nullable Path lastSynced;

    public SegmentMetadataSyncPatch(RaftLogFolder folder) {
        this.folder = folder;
    }

    @Override
    public CompletableFuture<Void> flush(long index) {
        if (lastSynced != null && Files.exists(lastSynced)) {
            return DONE;
        }
        var synced = new CompletableFuture<Void>();
        Thread.ofPlatform().name("segment-name-sync").daemon().start(() -> {
            try {
                folder.syncNames();
                lastSynced = folder.openSegment().orElse(null);
                synced.complete(null);
            } catch (IOException | RuntimeException e) {
                synced.completeExceptionally(e);
            }
        });
        return synced;
    }

    /** Ratis calls this before it cuts. */
    @Override
    public CompletableFuture<Void> truncate(long index) {
        cut = true;
        return DONE;
    }

    /** Call it between messages, when any cut is complete. */
    public void syncCut() throws ClosedByInterruptException {
        if (!cut) {
            return;
        }
        try {
            folder.syncSegments();
            folder.syncNames();
            cut = false;
        } catch (ClosedByInterruptException e) {
            throw e;
        } catch (IOException e) {
            throw FatalError.stop("cannot sync the log of " + folder.group(), e);
        }
    }
}
