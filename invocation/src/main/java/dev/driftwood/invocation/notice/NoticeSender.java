package dev.driftwood.invocation.notice;

import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Notice;
import java.io.IOException;

/** Hands one notice to its receiver. */
public interface NoticeSender {
    /**
     * Returns once the receiver has taken it, which is within seconds.
     *
     * @throws IOException with a short message for whoever asked for the notice
     */
    void post(Notice notice, Entry record) throws IOException, InterruptedException;
}
