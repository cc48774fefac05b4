package dev.driftwood.continuation.host;

import dev.driftwood.continuation.wire.OpenDescriptor.Since;

/** What a descriptor's number stands for. Each is a plain value: nothing in it belongs to the process it is in. */
sealed interface Descriptor permits Descriptor.Stream, Descriptor.OpenObject, OpenFile, Directory {
    enum Stream implements Descriptor {
        STDIN,
        STDOUT,
        STDERR
    }

    /** What the SDK opens. WASI's calls cannot use it. */
    record OpenObject(PinnedVersion pin, Since since) implements Descriptor {
        OpenObject(PinnedVersion pin) {
            this(pin, Since.NOTHING);
        }

        /** As for a file, so that a write of what it has read is checked in the same way. */
        void noteRead(HostState environment, long offset, long length) {
            if (since != Since.UNLINKED) {
                environment.reads.note(pin, offset, length, since == Since.LOCK_TAKEN);
            }
            suspectIfPinnedBeforeLock(environment);
        }

        void suspectIfPinnedBeforeLock(HostState environment) {
            if (since == Since.LOCK_TAKEN && environment.locks.holdsAny()) {
                environment.staleReads.suspect(pin);
            }
        }
    }
}
