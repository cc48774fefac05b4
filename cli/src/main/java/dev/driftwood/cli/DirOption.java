package dev.driftwood.cli;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** {@code --dir}: which cluster on this host is meant. */
public final class DirOption {
    @Option(
            names = "--dir",
            paramLabel = "D",
            defaultValue = "${env:DRIFTWOOD_DIR:-${sys:driftwood.home}/.driftwood}",
            description = "The cluster's folder. Default: $DRIFTWOOD_DIR, or .driftwood in the checkout.")
    Path dir;

    public Path path() {
        return dir;
    }
}
