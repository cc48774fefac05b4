package dev.driftwood.invocation.home;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.driftwood.base.HashAlgorithm;
import java.security.MessageDigest;

/** How a home recognises things that it does not keep whole. */
public final class RequestDigests {
    private static final int BYTES = 16;

    private RequestDigests() {}

    public static ByteString ofRequest(String function, String arguments) {
        return of(ByteString.EMPTY, function + "\n" + arguments, ByteString.EMPTY);
    }

    /** The first half of a SHA-256 that continues from an earlier digest. */
    public static ByteString of(ByteString earlier, String text, ByteString bytes) {
        MessageDigest sha = HashAlgorithm.SHA_256.begin();
        sha.update(earlier.asReadOnlyByteBuffer());
        sha.update((text.length() + ":" + text).getBytes(UTF_8));
        bytes.asReadOnlyByteBufferList().forEach(sha::update);
        return ByteString.copyFrom(sha.digest(), 0, BYTES);
    }
}
