package dev.driftwood.store.upkeep;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.file.BlobStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The serial up to which a newcomer has checked and synced its shard's files. It counts only for the member and the roster that
 * it names. Losing it only repeats work, so it is not synced.
 */
record RepairBookmark(BlobStore blobStore, ShardId shard, NodeId member, long rosterIndex) {
    long read() {
        try {
            String saved = Files.readString(path());
            return saved.startsWith(owner()) ? Long.parseLong(saved.substring(owner().length())) : 0;
        } catch (IOException | NumberFormatException _) {
            return 0;
        }
    }

    void write(long serial) {
        try {
            Files.writeString(path(), owner() + serial);
        } catch (IOException _) {
            // After a restart the files are read once more.
        }
    }

    private Path path() throws IOException {
        return blobStore.bookmarkOf("newcomer-" + shard.value());
    }

    private String owner() {
        return member + " " + rosterIndex + " ";
    }
}
