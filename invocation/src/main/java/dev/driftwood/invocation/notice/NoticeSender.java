package dev.driftwood.invocation.notice;

import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Notice;
import java.io.IOException;
import java.time.Duration;

/** Hands one notice to its receiver. */
public interface NoticeSender {
    /** The receiver has answered that it does not take the notice. */
    final class Refused extends IOException {
        private final Duration retryAfter;

        /** @param retryAfter the pause that it asked for, or zero */
        public Refused(String message, Duration retryAfter) {
            super(message);
            this.retryAfter = retryAfter;
        }

        public Duration retryAfter() {
            return retryAfter;
        }
    }

    /**
     * Returns once the receiver has taken it, which is within seconds.
     *
     * @throws IOException with a short message for whoever asked for the notice
     */
    void post(Notice notice, Entry record) throws IOException, InterruptedException;
}
