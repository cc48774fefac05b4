package dev.driftwood.store.upkeep;

import dev.driftwood.net.identity.NodeId;
import dev.driftwood.store.file.BlobStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The serial up to which a replica has dealt with its shard's files. It counts only for the member, and the roster or the disks, that
 * it names. Losing it only repeats work, so it is not synced.
 */
record RepairBookmark(BlobStore blobStore, String name, NodeId member, long validFor) {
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
        return blobStore.bookmarkOf(name);
    }

    private String owner() {
        return member + " " + validFor + " ";
    }
}
