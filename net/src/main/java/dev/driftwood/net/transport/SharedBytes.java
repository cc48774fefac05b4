package dev.driftwood.net.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;

/** Parses a message whose {@code bytes} fields share the encoding's memory. Whoever keeps such a field keeps all of the encoding. */
public final class SharedBytes {
    private SharedBytes() {}

    public static <M> M parse(Parser<M> parser, ByteString encoded) throws InvalidProtocolBufferException {
        CodedInputStream input = encoded.newCodedInput();
        input.enableAliasing(true);
        M message = parser.parseFrom(input);
        input.checkLastTagWas(0);
        return message;
    }
}
