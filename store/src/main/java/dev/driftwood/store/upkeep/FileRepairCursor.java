package dev.driftwood.store.upkeep;

import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.file.DiskSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How far a replica has looked for its files, in the order of their commits. For one thread.
 *
 * <p>After a restart on the same disks it goes on where it was, so the files that the node has missed come first, however many it
 * holds. It still looks for the earlier ones, a batch at a time, and goes back as soon as one is missing.
 */
final class FileRepairCursor {
    static final int BATCH = 256;

    private final StoreMaintenance.Node node;
    private final ShardId shard;

    private @Nullable RepairBookmark bookmark;
    private long diskChanges;
    private long cursor;
    private long saved;
    private long audited;
    private long skipped;

    FileRepairCursor(StoreMaintenance.Node node, ShardId shard) {
        this.node = node;
        this.shard = shard;
    }

    long cursor() {
        return cursor;
    }

    void moveTo(long serial) {
        cursor = serial;
        skipped = Math.min(skipped, serial);
    }

    /** Call it before each step. Returns whether the walk has started over, because files may have gone with a disk. */
    boolean followDisks(long lastSerial) {
        DiskSet disks = node.shelf().disks();
        boolean isFirst = bookmark == null;
        if (!isFirst && disks.changes() == diskChanges) {
            return false;
        }
        diskChanges = disks.changes();
        bookmark = new RepairBookmark(node.shelf(), "walk-" + shard.value(), node.self(), disks.fingerprint());
        saved = bookmark.read();
        cursor = isFirst ? Math.min(saved, lastSerial) : 0;
        skipped = cursor;
        if (!isFirst) {
            bookmark.write(0);
            saved = 0;
        }
        return !isFirst;
    }

    /** Every file up to this serial is here. */
    void noteComplete(long serial) {
        if (Math.abs(serial - saved) >= BATCH) {
            Objects.requireNonNull(bookmark).write(serial);
            saved = serial;
        }
    }

    /** Looks for a batch of the files that were skipped. */
    void audit() {
        if (audited < skipped) {
            node.shards()
                    .readHere(shard, (view, _) -> view.arrivals(audited, BATCH))
                    .ifPresent(batch -> {
                        if (batch.stream().allMatch(arrival -> node.shelf().has(arrival.file()))) {
                            audited =
                                    batch.isEmpty() ? skipped : batch.getLast().serial();
                        } else {
                            moveTo(audited);
                        }
                    });
        }
    }
}
