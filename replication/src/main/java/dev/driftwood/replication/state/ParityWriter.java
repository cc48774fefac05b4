package dev.driftwood.replication.state;

import dev.driftwood.replication.NotApplied;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.rocksdb.RocksDB.LiveFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps an open database's {@link StateParity} up with its flushes and compactions. Thread-safe. */
public final class ParityWriter {
    private static final Logger log = LoggerFactory.getLogger(ParityWriter.class);

    private static final long NO_VERSION = -1;

    private final DatabaseHandle handle;
    private final StateParity parity;
    private final RewritePacer pacer;

    /** The files that it has covered since the database was opened, or has failed to. */
    private final Set<String> visited = ConcurrentHashMap.newKeySet();

    private volatile long finishedVersion = NO_VERSION;

    ParityWriter(DatabaseHandle handle, StateParity parity, RewritePacer pacer) {
        this.handle = handle;
        this.parity = parity;
        this.pacer = pacer;
    }

    /** RocksDB names a file "/000012.sst". The newest come first. */
    static List<String> namesOf(LiveFiles live) {
        return live.files.stream()
                .map(name -> name.substring(1))
                .sorted(Comparator.reverseOrder())
                .toList();
    }

    /** Does as much as the node's pace allows. Returns whether nothing is left to do. */
    public synchronized boolean catchUp() throws NotApplied {
        // Once the database has closed, its folder may belong to another state.
        handle.acquire();
        try {
            long version = handle.call(db -> db.getLongProperty("rocksdb.current-super-version-number"));
            if (version != finishedVersion && cover(handle.call(db -> db.getLiveFiles(false)))) {
                finishedVersion = version;
            }
            return version == finishedVersion;
        } finally {
            handle.release();
        }
    }

    /** Has that file's parity checked again, and made if it is bad or missing. */
    void revisit(String name) {
        visited.remove(name);
        finishedVersion = NO_VERSION;
    }

    private boolean cover(LiveFiles live) {
        List<String> names = namesOf(live);
        Set<String> all = Set.copyOf(names);
        visited.retainAll(all);
        long allowed = pacer.isResting() ? 0 : RocksMemoryBudget.TABLE_FILE_BYTES;
        long read = 0;
        for (String name : names) {
            try {
                if (StateParity.isManifest(name)) {
                    parity.keepOnly(all);
                    parity.coverManifest(name, live.manifestFileSize);
                } else if (read < allowed && name.matches(StateFolder.FILES_OF_ROWS) && visited.add(name)) {
                    read += parity.coverRows(name);
                    pacer.noteWritten(read);
                }
            } catch (IOException e) {
                log.debug("{} in {} has no parity for now: {}", name, parity.state(), e.toString());
            }
        }
        return read < allowed;
    }
}
