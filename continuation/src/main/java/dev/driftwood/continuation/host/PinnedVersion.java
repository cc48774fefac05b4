package dev.driftwood.continuation.host;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Outcome.Failed;
import dev.driftwood.continuation.host.HostCallInterruption.Failure;
import dev.driftwood.continuation.wire.ObjectRange;
import dev.driftwood.continuation.wire.UncommittedVersion;
import java.util.Optional;

/**
 * The version of an object that a descriptor reads.
 *
 * @param uncommitted is set if the store never had it, so that its number must not be used to ask for it
 */
record PinnedVersion(String key, long version, long size, Optional<UncommittedVersion> uncommitted) {
    PinnedVersion {
        HostState.requireSound(
                uncommitted.filter(UncommittedVersion::hasBytes).stream()
                        .allMatch(saved -> saved.getBytes().size() == size),
                "a saved version");
    }

    PinnedVersion(String key, long version, long size) {
        this(key, version, size, Optional.empty());
    }

    PinnedVersion with(UncommittedVersion saved) {
        return new PinnedVersion(key, version, size, Optional.of(saved));
    }

    /** Whether reading it would ask the store. */
    boolean needsStore() {
        return size > 0 && uncommitted.isEmpty();
    }

    long savedBytes() {
        return uncommitted.map(saved -> saved.getBytes().size()).orElse(0);
    }

    /** The bytes, fewer only at the end. The range must not be empty. */
    EffectAnswer.Bytes fetch(EffectSuspender effects, long offset, long length) {
        return uncommitted.isEmpty()
                ? effects.read(read(offset, length))
                : EffectAnswer.Bytes.of(saved().substring((int) offset, (int) offset + available(offset, length)));
    }

    /** All of a version that is uncommitted. */
    ByteString saved() {
        return uncommitted
                .filter(UncommittedVersion::hasBytes)
                .map(UncommittedVersion::getBytes)
                .orElseThrow(() -> new Failure(
                        Failed.REJECTED,
                        key + " was removed or replaced, and too large to save at a checkpoint or saved by 0.3.0"));
    }

    /** For a file that does not exist yet, or whose old contents do not matter. */
    static PinnedVersion none(String key) {
        return new PinnedVersion(key, 0, 0);
    }

    /** The condition that nobody has written the key since. */
    Condition isCurrent() {
        return new Condition.IfVersion(version);
    }

    /** How many of the wanted bytes lie within the object. */
    int available(long offset, long wanted) {
        return offset >= size ? 0 : (int) Math.min(Math.min(wanted, size - offset), Integer.MAX_VALUE);
    }

    Effect.Read read(long offset, long length) {
        return new Effect.Read(key, version, offset, available(offset, length), size);
    }

    static ObjectRange toWire(Effect.Read read) {
        return ObjectRange.newBuilder()
                .setKey(read.key())
                .setVersion(read.version())
                .setOffset(read.offset())
                .setLength(read.length())
                .setObjectBytes(read.objectBytes())
                .build();
    }

    static Effect.Read fromWire(ObjectRange range) {
        HostState.requireSound(
                range.getOffset() >= 0
                        && range.getLength() > 0
                        && range.getObjectBytes() > 0
                        && range.getLength() <= range.getObjectBytes() - range.getOffset(),
                "a range of an object");
        return new Effect.Read(
                range.getKey(), range.getVersion(), range.getOffset(), range.getLength(), range.getObjectBytes());
    }
}
