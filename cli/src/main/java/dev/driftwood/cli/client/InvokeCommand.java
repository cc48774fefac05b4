package dev.driftwood.cli.client;

import dev.driftwood.cli.Output;
import dev.driftwood.lab.LabException;
import dev.driftwood.lab.client.DriftwoodClient;
import dev.driftwood.lab.client.InvocationReply;
import dev.driftwood.lab.client.NoReplyException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "invoke",
        header = "Invoke a function.",
        description = "Waits for the outcome, and prints what the function printed. Exits with 1 unless it succeeded,"
                + " or with --async, unless it was accepted.",
        sortOptions = false,
        footer = {
            "",
            "Examples:",
            "  ./driftwood invoke thumbnail --trace \\",
            "      '{\"source\": \"photos/cat.jpg\", \"output\": \"photos/small.jpg\", \"max_side\": 320}'",
            "  ./driftwood invoke append --async --key order-17 '{\"key\": \"photos/log\", \"line\": \"paid\"}'"
        })
public final class InvokeCommand implements Runnable {
    @Parameters(index = "0", paramLabel = "FUNCTION", description = "As ./driftwood functions lists it.")
    String function;

    @Parameters(index = "1", arity = "0..1", paramLabel = "ARGUMENTS", description = "A JSON object. Default: {}.")
    String arguments = "{}";

    @Option(names = "--key", paramLabel = "ID", description = "Names the invocation, so that a resend runs it once.")
    @Nullable
    String key;

    @Option(names = "--async", description = "Return once it is accepted, and print its id.")
    boolean async;

    @Option(names = "--trace", description = "Print the whole record, with the nodes that the function visited.")
    boolean trace;

    @Mixin
    Output output;

    @Mixin
    Connection connection;

    private String id = "";

    @Override
    public void run() {
        id = key == null ? DriftwoodClient.newId(arguments) : key;
        InvocationReply reply = send(connection.client());
        output.print(reply.json(), () -> tell(reply));
        if (!reply.succeeded() && !(async && reply.state().equals("pending"))) {
            throw new LabException(explain(reply));
        }
    }

    private void tell(InvocationReply reply) {
        boolean accepted = reply.ended() || reply.state().equals("pending");
        if (trace && accepted) {
            Replies.printRecord(reply);
        } else if (async && accepted) {
            System.out.println(reply.id());
        } else if (reply.succeeded()) {
            System.out.print(reply.result());
        }
    }

    private InvocationReply send(DriftwoodClient client) {
        if (!id.matches("\\p{Graph}+")) {
            throw new LabException("--key takes printable ASCII without spaces");
        }
        try {
            return async ? client.submitAs(id, function, arguments) : client.invokeAs(id, function, arguments);
        } catch (NoReplyException e) {
            throw new LabException(e.getMessage() + "\n" + resendAdvice(), e);
        }
    }

    private String explain(InvocationReply reply) {
        String reason = reply.errorMessage() + " (" + reply.errorCode() + ")";
        return switch (reply.state()) {
            case "failed" -> function + " failed: " + reason + "\nIts record: ./driftwood invocation " + id;
            case "pending" -> "it was accepted, and has not ended yet. Ask with: ./driftwood invocation " + id;
            case "unknown" -> reason + "\n" + resendAdvice();
            default ->
                "refused: " + reason
                        + switch (reply.status()) {
                            case 404 -> "\nSee what is deployed with ./driftwood functions.";
                            case 409 -> "\nThat key names another request. Use a new --key.";
                            default -> Replies.advice(reply.status());
                        };
        };
    }

    private String resendAdvice() {
        return "It may have been accepted. Run this again with --key " + id + ", and it will not run twice.";
    }
}
