package dev.driftwood.invocation.function;

/**
 * What a deployment is waiting for. It is reported about once a second, changed or not.
 *
 * @param detail a sentence for people to read
 */
public record Progress(Stage stage, String detail) {
    public enum Stage {
        /** The module is waiting for its turn at a compiler. */
        QUEUED,
        COMPILING,
        /** Nodes that run the native engine will have to use the slower JVM engine for this module. */
        NO_NATIVE_CODE,
        /** The name is being changed, and nodes are being given the time to find that out. */
        TAKING_OVER
    }
}
