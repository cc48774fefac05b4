package dev.driftwood.invocation.rendition;

import dev.driftwood.invocation.placement.RenditionKey;
import dev.driftwood.invocation.wire.CaptureFailure;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.Dependency;
import dev.driftwood.invocation.wire.RenditionOrder;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.store.object.StoreException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/** The cluster's renditions, as the functions that open them see them. Its methods wait while one is computed. */
public interface RenditionSource {
    sealed interface Opening {}

    record Opened(RenditionKey key, List<Dependency> dependencies) implements Opening {}

    record Failed(CaptureFailure failure) implements Opening {}

    /** Another try may succeed. */
    record Unavailable(String why) implements Opening {}

    /** Whether the setting {@code intermediates} is on. A rendition goes by its id, so it has the same bytes on every node. */
    boolean mayReuse(Request request);

    Optional<Code> functionNamed(String name);

    /** @param opener whose key pays for the record of a computation */
    Opening open(RenditionOrder order, Request opener);

    /**
     * Fills the buffer, unless the rendition is unavailable. Returns whether it did.
     *
     * @throws StoreException.VersionGone if it cannot be computed again as it was
     */
    boolean read(RenditionKey key, Request opener, long offset, ByteBuffer into);
}
