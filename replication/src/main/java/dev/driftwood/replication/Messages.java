package dev.driftwood.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.driftwood.net.transport.SharedBytes;

/** Decodes what the cluster itself has encoded, so a failure is a broken invariant and not bad input. */
public final class Messages {
    private Messages() {}

    public static <T> T parse(Parser<T> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw malformed(parser, e);
        }
    }

    /** Copies no {@code bytes} field. Whoever keeps such a field keeps all of the encoding. */
    public static <T> T parseInPlace(Parser<T> parser, ByteString bytes) {
        try {
            return SharedBytes.parse(parser, bytes);
        } catch (InvalidProtocolBufferException e) {
            throw malformed(parser, e);
        }
    }

    /** A generated parser is a nested class of its message, so its name says what was expected. */
    private static IllegalStateException malformed(Parser<?> parser, InvalidProtocolBufferException e) {
        return new IllegalStateException(
                "a message is malformed for " + parser.getClass().getName(), e);
    }
}
