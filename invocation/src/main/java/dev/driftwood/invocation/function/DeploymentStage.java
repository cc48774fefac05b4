package dev.driftwood.invocation.function;

/**
 * What a deployment is waiting for. It is reported about once a second, changed or not.
 *
 * @param detail a sentence for people to read
 */
public record DeploymentStage(Stage stage, String detail) {
    public enum Stage {
        /** The module is being checked and made able to pause, or is waiting for its turn at that. */
        PREPARING,
        /** The module is waiting for its turn at a compiler. */
        QUEUED,
        COMPILING,
        /** Nodes that run the native engine will have to use the slower JVM engine for this module. */
        NO_NATIVE_CODE,
        /** The program is being run up to its first look at an argument or an object, and that state is being saved. */
        STARTING_UP,
        /** The name is being changed. */
        TAKING_OVER,
        /** This node starts the new version from now on, and the others are being given the time to find that out. */
        SPREADING
    }

    /** For the end of a detail. Short work never gets beyond nothing. */
    static String suffixFor(int percent) {
        return percent == 0 ? "" : ": " + percent + "%";
    }
}
