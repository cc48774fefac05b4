package dev.driftwood.client;

import org.jspecify.annotations.Nullable;

/** A {@link NodeClient}'s request got no reply, or not the one that its caller required. The message is for a person. */
public sealed class RequestException extends RuntimeException permits NoReplyException {
    RequestException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
