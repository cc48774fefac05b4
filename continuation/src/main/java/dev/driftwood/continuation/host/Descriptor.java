package dev.driftwood.continuation.host;

/** What a descriptor's number stands for. Each is a plain value: nothing in it belongs to the process it is in. */
sealed interface Descriptor permits Descriptor.Stream, Descriptor.OpenObject, OpenFile, Directory {
    enum Stream implements Descriptor {
        STDIN,
        STDOUT,
        STDERR
    }

    /** What the SDK opens. WASI's calls cannot use it. */
    record OpenObject(PinnedVersion pin) implements Descriptor {}
}
