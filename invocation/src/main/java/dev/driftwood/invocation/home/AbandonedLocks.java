package dev.driftwood.invocation.home;

import dev.driftwood.invocation.wire.AppliedWrite;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Finds the locks that a failed invocation has left behind. Programs such as SQLite lock by making a folder, and nothing
 * tells that from another folder. So these are the folders that it made, did not remove, and wrote nothing in.
 *
 * <p><b>Why releasing them is safe.</b> They are queued by the command that ends the invocation, after which none of its
 * writes can apply. So nothing is ever written under a lock that has been taken away. Each is deleted only in the version
 * that the invocation made, so a release that is late or repeated never removes the lock of a later holder.
 */
final class AbandonedLocks {
    private final Map<String, AppliedWrite> folders = new LinkedHashMap<>();

    /** Call it for each write that was applied, in order. */
    void note(AppliedWrite write, boolean makesFolder) {
        String key = write.getKey();
        for (int slash = key.indexOf('/'); slash >= 0 && !folders.isEmpty(); slash = key.indexOf('/', slash + 1)) {
            folders.remove(key.substring(0, slash + 1));
        }
        if (makesFolder) {
            folders.put(key, write);
        }
    }

    Collection<AppliedWrite> all() {
        return folders.values();
    }
}
