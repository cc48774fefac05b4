package dev.driftwood.cli.client;

import dev.driftwood.cli.Output;
import dev.driftwood.client.Invocation;
import dev.driftwood.client.RefusedException;
import dev.driftwood.tooling.CommandException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "invocation",
        header = "Look up an invocation, and show where it travelled.",
        footer = {"", "Example:", "  ./driftwood invocation order-17"})
public final class InvocationCommand implements Runnable {
    @Parameters(paramLabel = "ID", description = "Its idempotency key, or the id that invoke printed.")
    String id;

    @Mixin
    Output output;

    @Mixin
    Connection connection;

    @Override
    public void run() {
        try {
            Invocation found = connection
                    .library()
                    .find(id)
                    .orElseThrow(() -> new CommandException(
                            "no invocation " + id + " has been accepted, or its record has expired."
                                    + "\nIf you sent it and got no answer, send it again with --key " + id));
            output.print(found.json(), () -> Replies.printRecord(found));
        } catch (RefusedException e) {
            throw new CommandException(e.getMessage() + Replies.advice(e.status()), e);
        } catch (InterruptedException e) {
            throw CommandException.interrupted(e);
        }
    }
}
