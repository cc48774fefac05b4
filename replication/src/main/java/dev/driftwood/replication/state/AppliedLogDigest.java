package dev.driftwood.replication.state;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.wire.Applied;
import java.util.List;
import java.util.zip.CRC32C;

/** The digest of the entries that a state has applied. It is there to show accidents, and is no defence against a forger. */
final class AppliedLogDigest {
    /** Multiplying by an odd number loses nothing, so two digests that differ still do after the same further entries. */
    private static final long ODD = 0x9E3779B97F4A7C15L;

    private AppliedLogDigest() {}

    static long after(Applied before, long term, List<ByteString> contents) {
        var checksum = new CRC32C();
        contents.forEach(content -> content.asReadOnlyByteBufferList().forEach(checksum::update));
        return (before.getHistory() * ODD + term) * ODD + checksum.getValue();
    }
}
