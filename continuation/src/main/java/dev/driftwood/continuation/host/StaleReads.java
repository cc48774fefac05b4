package dev.driftwood.continuation.host;

import dev.driftwood.continuation.Answer;
import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.wire.StaleReadsState;
import dev.driftwood.continuation.wire.StaleReadsState.Suspect;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Keeps a run from overwriting anything once it has been shown an outdated version under a lock, be it only the size. On one machine
 * that would have been current, so a correct program may have put it in any file, whatever else it has read since.
 *
 * <p>A version that was pinned before a lock and is read under it is a <em>suspect</em>. Suspects are looked up before the next
 * change to the store, and before the lock is released. The lock exists by then, so what is current stays so while it is held.
 *
 * <p>Most folders and exclusive files are no locks, and their programs are promised the version that they opened. So until a name shows
 * itself to be a lock, by what it is called or by being removed, a run may still create files. That overwrites nobody's update.
 * If it then removes the name, it fails, so it never reports success for what it has made of an outdated version under a lock.
 *
 * <p>A write on the condition of the outdated version just returns false. That tells the run, so once it has read the same bytes of
 * a newer version it is as any other that has lost a race and tried again.
 */
final class StaleReads {
    private static final int HEAP_BYTES_OF_A_SUSPECT = 128;
    private static final Pattern NAME_OF_A_LOCK = Pattern.compile("(?i)(lo?ck|mutex)[^/]*/?$");

    private final HostState environment;

    /** Each took an effect, which bounds them. */
    private final Map<String, Suspect> suspects = new TreeMap<>();

    /** Empty unless a suspect has turned out to be stale. */
    private String staleKey;

    /** A name has shown itself to be a lock. */
    private boolean isLocking;

    /** A file has been saved since a suspect turned out to be stale. */
    private boolean hasSaved;

    /** The outdated version of {@link #staleKey}, once the run has been told. Otherwise zero. */
    private long refusedVersion;

    StaleReads(HostState environment, StaleReadsState state) {
        this.environment = environment;
        staleKey = state.getStaleKey();
        isLocking = state.getLocking();
        hasSaved = state.getSaved();
        refusedVersion = state.getRefusedVersion();
        state.getSuspectsList().forEach(this::put);
    }

    StaleReadsState toWire() {
        return StaleReadsState.newBuilder()
                .addAllSuspects(suspects.values())
                .setStaleKey(staleKey)
                .setLocking(isLocking)
                .setSaved(hasSaved)
                .setRefusedVersion(refusedVersion)
                .build();
    }

    void suspect(PinnedVersion pin) {
        Suspect known = suspects.get(pin.key());
        if (known != null && known.getVersion() == pin.version()) {
            return;
        }
        if (known != null && !known.getChecked()) {
            staleKey = pin.key();
            refusedVersion = 0;
        }
        put(Suspect.newBuilder().setKey(pin.key()).setVersion(pin.version()).build());
    }

    /** Before a deletion, or an append of the SDK's. */
    void beforeChanging(String key) {
        if (isStaleFor(key)) {
            throw conflict();
        }
    }

    /** Before a file is saved. Returns whether that is allowed only if there is no such object yet. */
    boolean mayOnlyCreate(Inode file) {
        if (!isStaleFor(file.name)) {
            return false;
        }
        boolean isOwn = environment.locks.holds(file.name) && file.isEdited();
        if (isLocking || file.name.equals(staleKey) || (file.isEditOfAnObject() && !isOwn)) {
            throw conflict();
        }
        hasSaved = true;
        return !isOwn;
    }

    /** Whether a write's condition is the outdated version, of which nothing has gone into a file. */
    boolean refuses(String key, Condition condition) {
        if (!(condition instanceof Condition.IfVersion(var version)) || !isStaleFor(key) || !key.equals(staleKey)) {
            return false;
        }
        Suspect suspect = suspects.get(key);
        if (suspect == null
                || !suspect.getChecked()
                || suspect.getVersion() != version
                || hasSaved
                || environment.inodes.stored().stream().anyMatch(Inode::hasUnsavedChanges)) {
            return false;
        }
        refusedVersion = version;
        return true;
    }

    /** As {@link #mayOnlyCreate(Inode)}, before a write of the SDK's. */
    boolean mayOnlyCreate(String key, Condition condition) {
        if (!isStaleFor(key)) {
            return false;
        }
        if (isLocking || key.equals(staleKey) || condition instanceof Condition.IfVersion) {
            throw conflict();
        }
        hasSaved = true;
        return true;
    }

    HostCallInterruption.Failure conflict() {
        return WriteBehind.conflict(staleKey, "changed");
    }

    /** The key has just been found missing. That checks a suspect which says the same, and a later look would find the lock itself. */
    void noteLockTaken(String key) {
        isLocking |= NAME_OF_A_LOCK.matcher(key).find();
        Suspect own = suspects.get(key);
        if (own != null && own.getVersion() == 0) {
            remove(own);
        }
        forgetChecked();
    }

    /** It has been deleted, and not just renamed as a temporary file would be. */
    void noteLockRemoved() {
        isLocking |= !staleKey.isEmpty();
        if (hasSaved) {
            throw conflict();
        }
    }

    /** It fails nothing yet, so that a program which saves no more can release its locks. */
    void check() {
        forgiveIfReadAgain();
        for (Suspect suspect : List.copyOf(suspects.values())) {
            if (!suspect.getChecked() && staleKey.isEmpty()) {
                Answer latest = environment.effects.perform(new Effect.Stat(suspect.getKey()));
                if (suspect.getVersion() != (latest instanceof Answer.Found found ? found.version() : 0)) {
                    staleKey = suspect.getKey();
                }
                put(suspect.toBuilder().setChecked(true).build());
            }
        }
    }

    /** A lock has been taken or released, so what was checked must be checked again if it is read again. */
    void forgetChecked() {
        for (Suspect suspect : List.copyOf(suspects.values())) {
            if (suspect.getChecked()) {
                remove(suspect);
            }
        }
        if (!suspects.isEmpty()) {
            // None is looked up after the first stale one, so forgiving that would let these pass unchecked.
            refusedVersion = 0;
        }
    }

    /** The lock that was taken last has only now been created, so another may have held it since they were checked. */
    void noteLockCreated() {
        suspects.replaceAll((_, suspect) -> suspect.toBuilder().clearChecked().build());
    }

    /** What is saved in a lock goes with it. So a program that only fills the folder or file that it made is not checked. */
    private boolean isStaleFor(String key) {
        forgiveIfReadAgain();
        if (!suspects.isEmpty() && !environment.locks.allContain(key)) {
            check();
        }
        return !staleKey.isEmpty();
    }

    private void forgiveIfReadAgain() {
        if (refusedVersion == 0 || hasSaved || !environment.reads.hasMovedOnFrom(staleKey, refusedVersion)) {
            return;
        }
        Suspect suspect = suspects.get(staleKey);
        if (suspect != null && suspect.getVersion() == refusedVersion) {
            remove(suspect);
        }
        staleKey = "";
        refusedVersion = 0;
    }

    private void remove(Suspect suspect) {
        suspects.remove(suspect.getKey());
        environment.reservation.giveBackOnHeap(heapBytesOf(suspect));
    }

    private void put(Suspect suspect) {
        if (!suspects.containsKey(suspect.getKey())) {
            environment.reservation.takeOnHeap(heapBytesOf(suspect));
        }
        suspects.put(suspect.getKey(), suspect);
    }

    private static long heapBytesOf(Suspect suspect) {
        return HEAP_BYTES_OF_A_SUSPECT + (long) suspect.getKey().length();
    }
}
