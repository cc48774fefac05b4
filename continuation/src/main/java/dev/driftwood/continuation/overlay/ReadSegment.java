package dev.driftwood.continuation.overlay;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Effect;

/** Where a stretch of the bytes of one read is to be found. */
public sealed interface ReadSegment {
    /** In a committed version. */
    record Stored(Effect.Read read) implements ReadSegment {}

    record Held(ByteString bytes) implements ReadSegment {}

    /** In an upload of {@code size} bytes. */
    record Uploaded(ByteString ticket, long size, long offset, int length) implements ReadSegment {}
}
