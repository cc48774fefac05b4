package dev.driftwood.continuation.host;

import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.wire.ObjectRange;

/** The version of an object that a descriptor reads. */
record PinnedVersion(String key, long version, long size) {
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
