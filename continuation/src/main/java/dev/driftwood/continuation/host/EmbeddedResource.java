package dev.driftwood.continuation.host;

import com.google.protobuf.ByteString;
import dev.driftwood.wasm.mapped.MappedBytes;

/** Bytes that came with a program, and that it can copy into its memory. */
public record EmbeddedResource(ByteString name, MappedBytes data) {}
