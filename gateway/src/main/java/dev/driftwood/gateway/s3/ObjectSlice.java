package dev.driftwood.gateway.s3;

import dev.driftwood.store.object.ObjectVersion;

/** A run of bytes of one version. */
record ObjectSlice(ObjectVersion object, long offset, long length) {
    static ObjectSlice whole(ObjectVersion object) {
        return new ObjectSlice(object, 0, object.size());
    }
}
