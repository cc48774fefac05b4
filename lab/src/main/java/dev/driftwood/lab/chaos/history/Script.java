package dev.driftwood.lab.chaos.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an invocation does. The probe function takes this as its arguments; for a shipped function it is a description.
 *
 * @param author tells apart two requests that share an idempotency key
 */
public record Script(String author, List<Step> steps, int liveStateKib) {
    /** Stands among a step's keys if it lists, and so needs every shard. */
    public static final String EVERY_KEY = "*";

    /** What an account has until it is first written. */
    public static final int OPENING_BALANCE = 2000;

    public enum Action {
        /** Opens the object, reads all of it, and keeps it open. */
        READ,
        /** Reads again through what the last READ opened. */
        REREAD,
        /** Reads its one key in a task. Several of these in a row are the tasks of one fork. */
        READ_IN_TASK,
        WRITE,
        /** A blind write: the function is not told its version. */
        PUT,
        /** Writes only if the object is still as the last read found it. */
        SWAP,
        APPEND,
        DELETE,
        /** Reads an account, whose balance is its size, and writes it with the amount in its label added. */
        ADD,
        /** Makes its key exclusively, and removes it again when the script ends. */
        LOCK,
        /** Keeps a core busy for a moment, so that a fault can fall between two effects. */
        COMPUTE,
        FAIL,
        TRAP;

        public boolean reads() {
            return this == READ || this == REREAD || this == READ_IN_TASK;
        }

        public boolean writes() {
            return this == WRITE || this == PUT || this == SWAP || this == APPEND || this == DELETE || this == ADD;
        }

        public boolean fails() {
            return this == FAIL || this == TRAP;
        }
    }

    /**
     * @param keys if there are several, the version that was last read chooses among them
     * @param label of the {@link Value} that it writes; null if it writes none, or bytes that cannot be foretold
     */
    public record Step(
            Action action, List<String> keys, @Nullable String label) {
        public String keyAfterReading(long version) {
            return keys.get((int) (version % keys.size()));
        }
    }

    /** What the probe prints: one sight for each step. */
    public record Report(String author, List<Sight> sights) {}

    /** The version is zero if the object was missing, or the condition failed. */
    public record Sight(long version, long size, long crc) {}

    public boolean meantToFail() {
        return steps.stream().anyMatch(step -> step.action().fails());
    }
}
