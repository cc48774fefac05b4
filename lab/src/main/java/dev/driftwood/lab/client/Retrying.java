package dev.driftwood.lab.client;

import dev.driftwood.base.Deadline;
import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NoReplyException;
import dev.driftwood.client.Response;
import java.time.Duration;
import java.util.function.Supplier;

/** What a patient client does with a request that is safe to send twice. */
public final class Retrying {
    private static final Duration PAUSE = Duration.ofMillis(200);

    private Retrying() {}

    /** Resends while the node is silent, busy or without a majority. Any other failure is thrown at once. */
    public static Response untilOk(Duration patience, Supplier<Response> send) {
        Deadline deadline = Deadline.after(patience);
        while (true) {
            try {
                Response response = send.get();
                if (!response.worthRetrying() || !deadline.pause(PAUSE)) {
                    return response.orThrow();
                }
            } catch (NoReplyException e) {
                if (!deadline.pause(PAUSE)) {
                    throw e;
                }
            }
        }
    }

    /** Resends an invocation, under its one idempotency key, until it has its outcome or is refused for good. */
    public static InvocationReply untilEnded(Duration patience, Supplier<InvocationReply> send) {
        Deadline deadline = Deadline.after(patience);
        while (true) {
            try {
                InvocationReply reply = send.get();
                if (!reply.worthRetrying() || !deadline.pause(PAUSE)) {
                    return reply;
                }
            } catch (NoReplyException e) {
                if (!deadline.pause(PAUSE)) {
                    throw e;
                }
            }
        }
    }
}
