package dev.driftwood.invocation.host;

import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.SendName;

/** Tells one send of an invocation from any other, since each draws a seed of its own. */
record SendId(String id, long seed) {
    static SendId of(Request request) {
        return new SendId(request.getId(), request.getSeed());
    }

    static SendId of(SendName name) {
        return new SendId(name.getId(), name.getSeed());
    }

    SendName toWire() {
        return SendName.newBuilder().setId(id).setSeed(seed).build();
    }
}
