package dev.driftwood.cli.client;

import dev.driftwood.cli.Output;
import dev.driftwood.client.DriftwoodClient;
import dev.driftwood.client.DriftwoodException;
import dev.driftwood.client.Invocation;
import dev.driftwood.client.RefusedException;
import dev.driftwood.tooling.CommandException;
import java.net.URI;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "invoke",
        header = "Invoke a function.",
        description =
                "Resends through any node if need be, waits for the outcome, and prints what the function printed. Exits with 1 unless it succeeded,"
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

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "ARGUMENTS",
            converter = JsonArgument.class,
            description = "A JSON object. Default: {}.")
    String arguments = "{}";

    @Option(names = "--key", paramLabel = "ID", description = "Names the invocation, so that a resend runs it once.")
    @Nullable
    String key;

    /**
     * Frees the caller, so use it if the outcome will be fetched later. It is off because most callers want the
     * outcome, and such a call cannot start before its acceptance is committed (journal 35). Its gain was not measured.
     */
    @Option(names = "--async", description = "Return once it is accepted, and print its id.")
    boolean async;

    /** Keeps other callers' waits short, so use it for bulk work. It is off because such a call is the first to be refused (journal 1941). */
    @Option(names = "--background", description = "Give way to the calls that somebody is waiting for.")
    boolean background;

    @Option(names = "--notify", paramLabel = "URL", description = "Have its record posted there once it has ended.")
    @Nullable
    URI receiver;

    /**
     * Shows where a call ran and waited, so use it on a slow one. It is off because the record buries the result.
     * Nothing was measured, and no journal entry covers it.
     */
    @Option(names = "--trace", description = "Print the whole record, with the nodes that the function visited.")
    boolean trace;

    @Mixin
    Output output;

    @Mixin
    Connection connection;

    private record WithoutRecord(String id, String state, Invocation.Failure error) {}

    @Override
    public void run() {
        checkKey(key);
        DriftwoodClient client =
                receiver == null ? connection.library() : connection.library().notifying(receiver);
        runThrough(background ? client.inBackground() : client);
    }

    static void checkKey(@Nullable String key) {
        if (key != null && !key.matches("(?!\\.\\.?$)\\p{Graph}{1,256}")) {
            throw new CommandException(
                    "--key takes up to 256 characters of printable ASCII without spaces, and not . or ..");
        }
    }

    void runThrough(DriftwoodClient client) {
        Invocation invocation = send(client);
        output.print(invocation.json(), () -> tell(invocation));
        invocation.failure().ifPresent(failure -> {
            throw new CommandException(function + " failed: " + failure.message() + " (" + failure.code() + ")"
                    + "\nIts record: ./driftwood invocation " + invocation.id());
        });
    }

    private Invocation send(DriftwoodClient client) {
        String id = key == null ? client.newId(arguments) : key;
        try {
            return async ? client.submit(function, arguments, id) : client.invoke(function, arguments, id);
        } catch (RefusedException e) {
            output.print(new WithoutRecord(id, "refused", new Invocation.Failure(e.code(), e.getMessage())), () -> {});
            throw new CommandException("refused: " + e.getMessage() + advice(e.status()), e);
        } catch (DriftwoodException e) {
            output.print(new WithoutRecord(id, "unknown", new Invocation.Failure("unknown", e.getMessage())), () -> {});
            throw new CommandException(
                    e.getMessage() + "\nRun this again with --key " + id + ", and it will not run twice.", e);
        } catch (InterruptedException e) {
            throw CommandException.interrupted(e);
        }
    }

    private void tell(Invocation invocation) {
        if (trace) {
            Replies.printRecord(invocation);
        } else if (async) {
            System.out.println(invocation.id());
        } else if (invocation.failure().isEmpty()) {
            System.out.print(invocation.result());
        }
    }

    static String advice(int status) {
        return switch (status) {
            case 404 -> "\nSee what is deployed with ./driftwood functions.";
            case 409 -> "\nThat key names another request. Use a new --key.";
            default -> Replies.advice(status);
        };
    }
}
