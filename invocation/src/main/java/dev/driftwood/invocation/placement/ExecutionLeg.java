package dev.driftwood.invocation.placement;

import dev.driftwood.continuation.Effect;
import dev.driftwood.invocation.wire.PackedLeg;
import java.util.Locale;

/**
 * What a function does from one effect until the next, where all its reads of one object in a row count as one. It is
 * the unit that is forecast and placed, so many small reads of an object move a function once.
 *
 * @param ordinal how many legs of its kind came before it in the attempt
 * @param cpuBeforeNanos what the function had used when the leg began
 */
public record ExecutionLeg(
        Kind kind,
        int ordinal,
        String key,
        long firstReadBytes,
        long restOfObjectBytes,
        long readBytes,
        long cpuBeforeNanos) {

    static final ExecutionLeg START = new ExecutionLeg(Kind.START, 0, "", 0, 0, 0, 0);

    private static final int MAX_EXTENSION_CHARS = 4;

    public enum Kind {
        START,
        OPEN,
        STAT,
        READ,
        OPEN_RENDITION,
        /** It is forecast apart from the reads of objects, which cost the same function far more. */
        READ_RENDITION,
        LIST,
        WRITE,
        DELETE,
        SETTING,
        FETCH,
        /** What the parent does once its tasks have ended. */
        FORK,
        /** What a task does before its first effect. */
        TASK,
        /** What a function does next after taking over the state of another run. */
        SHARED;

        static Kind of(Effect effect) {
            return switch (effect) {
                case Effect.Open _ -> OPEN;
                case Effect.Stat _ -> STAT;
                case Effect.OpenRendition _ -> OPEN_RENDITION;
                case Effect.Read _, Effect.Refetch _ -> RenditionKey.isOne(effect.key()) ? READ_RENDITION : READ;
                case Effect.Fork _ -> FORK;
                case Effect.Look _ -> SHARED;
                case Effect.Setting _ -> SETTING;
                case Effect.Fetch _ -> FETCH;
                case Effect.List _ -> LIST;
                case Effect.Write _, Effect.Append _, Effect.Checkpoint _ -> WRITE;
                case Effect.Delete _ -> DELETE;
            };
        }
    }

    static ExecutionLeg after(Effect effect, int ordinal, long cpuNanos) {
        Kind kind = Kind.of(effect);
        return effect instanceof Effect.Read read
                ? new ExecutionLeg(
                        kind, ordinal, read.key(), read.length(), read.objectBytes() - read.offset(), 0, cpuNanos)
                : new ExecutionLeg(kind, ordinal, effect.key(), 0, 0, 0, cpuNanos);
    }

    static final ExecutionLeg TASK = new ExecutionLeg(Kind.TASK, 0, "", 0, 0, 0, 0);

    /** The same leg, once the function has been charged for work that was done elsewhere. */
    ExecutionLeg afterCharging(long cpuNanos) {
        return new ExecutionLeg(
                kind, ordinal, key, firstReadBytes, restOfObjectBytes, readBytes, cpuBeforeNanos + cpuNanos);
    }

    String effectName() {
        return (kind == Kind.READ_RENDITION ? Kind.READ : kind).name().toLowerCase(Locale.ROOT);
    }

    /** Empty unless it reads an object whose name has one. A number at the end of a name tells nothing of its format. */
    String extensionRead() {
        int start = key.lastIndexOf('.') + 1;
        int length = key.length() - start;
        return kind == Kind.READ
                        && start > 0
                        && length > 0
                        && length <= MAX_EXTENSION_CHARS
                        && Character.isLetter(key.charAt(start))
                ? key.substring(start)
                : "";
    }

    /** For a rendition, that of its source. */
    String objectName() {
        return kind == Kind.READ_RENDITION
                ? RenditionKey.parse(key).orElseThrow().source()
                : key;
    }

    public boolean goesOnWith(Effect effect) {
        return effect instanceof Effect.Refetch
                || (kind == Kind.of(effect)
                        && effect instanceof Effect.Read read
                        && read.key().equals(key));
    }

    ExecutionLeg having(Effect.Read read) {
        return new ExecutionLeg(
                kind, ordinal, key, firstReadBytes, restOfObjectBytes, readBytes + read.length(), cpuBeforeNanos);
    }

    PackedLeg pack() {
        return PackedLeg.newBuilder()
                .setKind(kind.name())
                .setOrdinal(ordinal)
                .setKey(key)
                .setFirstReadBytes(firstReadBytes)
                .setRestOfObjectBytes(restOfObjectBytes)
                .setReadBytes(readBytes)
                .setCpuBeforeNanos(cpuBeforeNanos)
                .build();
    }

    public static ExecutionLeg unpack(PackedLeg packed) {
        return new ExecutionLeg(
                Kind.valueOf(packed.getKind()),
                packed.getOrdinal(),
                packed.getKey(),
                packed.getFirstReadBytes(),
                packed.getRestOfObjectBytes(),
                packed.getReadBytes(),
                packed.getCpuBeforeNanos());
    }
}
