package dev.driftwood.cli.client;

import dev.driftwood.cli.Output;
import picocli.CommandLine.Mixin;

/** A command that asks a cluster, and prints its answer in words or as JSON. */
abstract class ConnectedCommand implements Runnable {
    @Mixin
    Output output;

    @Mixin
    Connection connection;
}
