package dev.driftwood.store.file;

import dev.driftwood.store.wire.StoredFile;
import java.io.IOException;

/** Where readers report a file that should be on this node and could not be read, so that it gets repaired. */
@FunctionalInterface
public interface LostFileListener {
    /** Never blocks. */
    void report(StoredFile file, IOException how);
}
