package dev.driftwood.invocation.outside;

import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.invocation.wire.OutsideRequest;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;

/** Fills in a request's secrets and sends it, on the calling thread. */
public interface OutsideClient {
    interface Writer {
        void writeTo(OutputStream connection) throws IOException;
    }

    /** Carries what stops the attempt through the HTTP client, which takes anything else for the service's fault. */
    final class Stopped extends RuntimeException {
        public Stopped(Exception cause) {
            super(cause);
        }
    }

    /** A body that is never held whole. */
    record StreamedBody(long length, Writer writer) {}

    /** Why this node would not send the request, if it would not. */
    Optional<String> objectionTo(OutsideRequest request);

    /**
     * Returns a reply in which none of the granted secrets appears, or says why there is none.
     *
     * @param granted the names of all the function's secrets, since a reply may repeat an earlier request
     * @param pays for each further part of the reply, in bytes. It and the body may throw {@link Stopped}
     */
    EffectAnswer send(
            OutsideRequest request,
            List<String> granted,
            Optional<StreamedBody> body,
            Duration patience,
            IntConsumer pays);
}
