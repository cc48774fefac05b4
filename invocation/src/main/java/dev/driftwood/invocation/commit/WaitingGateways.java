package dev.driftwood.invocation.commit;

import dev.driftwood.invocation.wire.Acceptance;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.Request;
import java.util.Optional;

/** The nodes where clients wait, as an attempt that started early sees them. */
public interface WaitingGateways {
    /** Calls {@link PendingSubmission#claim} on the request's gateway. Returns nothing if that did not answer. */
    Optional<Acceptance> claim(Request request, FirstStep first);
}
