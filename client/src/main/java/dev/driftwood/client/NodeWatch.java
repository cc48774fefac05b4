package dev.driftwood.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;

/**
 * Tells a node that is paused or gone from one whose call only takes long: it does not answer for its health either. All of a
 * client's calls share those probes, and a node that answers other calls needs none. Thread-safe.
 */
final class NodeWatch {
    private static final Duration PROBE_AFTER = Duration.ofMillis(250);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

    private final URI node;
    private long nextProbeAt = System.nanoTime();
    private long askedAt;
    private boolean owesAnswer;
    private boolean isProbing;

    NodeWatch(URI node) {
        this.node = node;
    }

    synchronized void heard() {
        owesAnswer = false;
        nextProbeAt = System.nanoTime() + PROBE_AFTER.toNanos();
    }

    synchronized boolean owesAnswer() {
        return owesAnswer;
    }

    /** Probes it if that is due, and never waits. */
    synchronized boolean isSilentFor(Duration time, HttpClient http) {
        long now = System.nanoTime();
        if (!isProbing && now - nextProbeAt >= 0) {
            isProbing = true;
            askedAt = owesAnswer ? askedAt : now;
            owesAnswer = true;
            nextProbeAt = now + PROBE_AFTER.toNanos();
            var probe = HttpRequest.newBuilder(node.resolve("/v1/health")).timeout(PROBE_TIMEOUT);
            var unused = http.sendAsync(probe.build(), BodyHandlers.discarding())
                    .whenComplete((reply, failure) -> endProbe(failure == null));
        }
        return owesAnswer && now - askedAt >= time.toNanos();
    }

    private synchronized void endProbe(boolean wasAnswered) {
        isProbing = false;
        if (wasAnswered) {
            heard();
        }
    }
}
