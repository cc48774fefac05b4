package dev.driftwood.invocation.commit;

import dev.driftwood.invocation.wire.Acceptance;
import dev.driftwood.invocation.wire.FirstStep;
import java.util.Optional;
import dev.driftwood.invocation.wire.Request;
/** The nodes where clients wait, as an attempt that started early sees them. */
public interface WaitingGateways {
    /** Calls {@link PendingSubmission#claim} on the request's gateway. Returns nothing if that did not answer. */
    Optional<Acceptance> claim(Request request, FirstStep first);
}
