package dev.driftwood.gateway.api;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import java.util.HexFormat;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The parameters of a listing that comes in pages. */
final class Pages {
    private static final int USUAL_LIMIT = 100;
    private static final int GREATEST_LIMIT = 1000;

    private Pages() {}

    static int limit(Endpoint.Call call) throws RequestFailure {
        String limit = call.request().target().parameter("limit").orElse(String.valueOf(USUAL_LIMIT));
        if (!limit.matches("[1-9]\\d{0,8}") || Integer.parseInt(limit) > GREATEST_LIMIT) {
            throw ErrorCode.INVALID_ARGUMENT.because("'limit' is a number from 1 to " + GREATEST_LIMIT + ".");
        }
        return Integer.parseInt(limit);
    }

    static <P> Optional<P> from(Endpoint.Call call, Parser<P> position) throws RequestFailure {
        String token = call.request().target().parameter("from").orElse("");
        try {
            return token.isEmpty()
                    ? Optional.empty()
                    : Optional.of(position.parseFrom(HexFormat.of().parseHex(token)));
        } catch (IllegalArgumentException | InvalidProtocolBufferException _) {
            throw ErrorCode.INVALID_ARGUMENT.because("'from' is the 'next' of an earlier reply.");
        }
    }

    static @Nullable String next(Optional<? extends MessageLite> position) {
        return position.map(next -> HexFormat.of().formatHex(next.toByteArray()))
                .orElse(null);
    }
}
