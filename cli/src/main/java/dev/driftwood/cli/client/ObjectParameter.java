package dev.driftwood.cli.client;

import dev.driftwood.tooling.CommandException;
import java.time.Duration;
import picocli.CommandLine.Parameters;

/** The object that a command transfers. */
final class ObjectParameter {
    static final Duration TRANSFER_WAIT = Duration.ofHours(1);

    @Parameters(index = "0", paramLabel = "BUCKET/KEY")
    String text = "";

    String name() {
        if (!text.matches("[^/]+/.+")) {
            throw new CommandException("'" + text + "' is not an object's name such as photos/cat.jpg");
        }
        return text;
    }

    String bucket() {
        return name().substring(0, text.indexOf('/'));
    }
}
