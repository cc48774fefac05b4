package dev.driftwood.gateway.http;

import java.io.IOException;

/** Answers requests. It runs on the connection's virtual thread, and may block. */
@FunctionalInterface
public interface Handler {
    /** Sends one response. Throwing instead closes the connection, which is how a half-sent body is disowned. */
    void handle(Exchange exchange) throws IOException;
}
