package dev.driftwood.client;

import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpConnectTimeoutException;

/** No whole reply came. Unless the request was {@linkplain #neverSent never sent}, it may have taken effect. */
public final class NoReplyException extends RequestException {
    NoReplyException(URI url, IOException cause) {
        super(
                "no reply from " + url + " (" + (cause instanceof ConnectException ? "cannot connect" : cause) + ")",
                cause);
    }

    public boolean neverSent() {
        return getCause() instanceof ConnectException || getCause() instanceof HttpConnectTimeoutException;
    }
}
