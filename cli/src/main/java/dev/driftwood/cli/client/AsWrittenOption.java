package dev.driftwood.cli.client;

import picocli.CommandLine.Option;

/** For the commands that define a trigger, a job or a preset. */
final class AsWrittenOption {
    /** Allows one output for all objects, or odd signs in a prefix. It is off because those are mostly mistakes (journal 3300). */
    @Option(names = "--as-written", description = "Accept what looks mistyped, such as one output for all objects.")
    boolean isSet;
}
