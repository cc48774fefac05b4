package dev.driftwood.continuation.host;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.mapped.MappedBytes;

/** Bytes that came with a program, and that it can copy into its memory. */
public record Resource(ByteString name, MappedBytes data) {}
