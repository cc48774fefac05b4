package dev.driftwood.gateway.http;

import java.io.IOException;

/** Answers requests. It runs on the connection's virtual thread, and may block. */
@FunctionalInterface
public interface HttpHandler {
    /** Sends one response. Throwing instead closes the connection, which is how a half-sent body is disowned. */
    void handle(HttpExchange exchange) throws IOException;
}
