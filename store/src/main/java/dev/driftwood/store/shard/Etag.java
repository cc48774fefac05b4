package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.base.HashAlgorithm;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HexFormat;

/** Computes an ETag as S3 clients expect it: MD5, in hex. It guards nothing; block checksums do that. */
public final class Etag {
    private final MessageDigest md5 = HashAlgorithm.MD5.begin();

    public static String of(ByteString bytes) {
        Etag etag = new Etag();
        bytes.asReadOnlyByteBufferList().forEach(etag::add);
        return etag.finish();
    }

    /** Leaves the position of {@code bytes} where it is. */
    public void add(ByteBuffer bytes) {
        md5.update(bytes.duplicate());
    }

    public String finish() {
        return HexFormat.of().formatHex(md5.digest());
    }
}
