package dev.driftwood.invocation.simulation;

import dev.driftwood.invocation.attempt.RenditionSource;
import dev.driftwood.invocation.placement.RenditionKey;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.RenditionOrder;
import dev.driftwood.invocation.wire.Request;
import java.nio.ByteBuffer;
import java.util.Optional;

/** No simulated function opens a rendition. */
final class NoRenditions implements RenditionSource {
    @Override
    public boolean mayReuse(Request request) {
        return false;
    }

    @Override
    public Optional<Code> functionNamed(String name) {
        return Optional.empty();
    }

    @Override
    public Opening open(RenditionOrder order, Request opener) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean read(RenditionKey key, Request opener, long offset, ByteBuffer into) {
        throw new UnsupportedOperationException();
    }
}
