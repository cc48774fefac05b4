package dev.driftwood.continuation.host;

import dev.driftwood.continuation.Answer;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.wire.StaleReadsState;
import dev.driftwood.continuation.wire.StaleReadsState.Suspect;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps a run from saving anything once it has been shown an outdated version under a lock, be it only the size. On one machine
 * that would have been current, so a correct program may have put it in any file, whatever else it has read since.
 *
 * <p>A version that was pinned before a lock and is read under it is a <em>suspect</em>. Suspects are looked up before the next
 * change to the store, and before the lock is released. The lock exists by then, so what is current stays so while it is held.
 */
final class StaleReads {
    private static final int HEAP_BYTES_OF_A_SUSPECT = 128;

    private final Environment environment;

    /** Each took an effect, which bounds them. */
    private final Map<String, Suspect> suspects = new TreeMap<>();

    /** Empty unless a suspect has turned out to be stale. */
    private String staleKey;

    StaleReads(Environment environment, StaleReadsState state) {
        this.environment = environment;
        staleKey = state.getStaleKey();
        state.getSuspectsList().forEach(this::put);
    }

    StaleReadsState toWire() {
        return StaleReadsState.newBuilder()
                .addAllSuspects(suspects.values())
                .setStaleKey(staleKey)
                .build();
    }

    void suspect(Pin pin) {
        Suspect known = suspects.get(pin.key());
        if (known != null && known.getVersion() == pin.version()) {
            return;
        }
        if (known != null && !known.getChecked()) {
            staleKey = pin.key();
        }
        put(Suspect.newBuilder().setKey(pin.key()).setVersion(pin.version()).build());
    }

    /** What is saved in a lock goes with it. So a program that only fills the folder or file that it made is not checked. */
    void beforeChanging(String key) {
        if (!suspects.isEmpty() && !environment.locks.allContain(key)) {
            check();
        }
        if (!staleKey.isEmpty()) {
            throw WriteBehind.conflict(staleKey, "changed");
        }
    }

    /** It fails nothing yet, so that a program which saves no more can release its locks. */
    void check() {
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
                suspects.remove(suspect.getKey());
                environment.reservation.giveBackOnHeap(heapBytesOf(suspect));
            }
        }
    }

    /** The lock that was taken last has only now been created, so another may have held it since they were checked. */
    void noteLockCreated() {
        suspects.replaceAll((_, suspect) -> suspect.toBuilder().clearChecked().build());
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
