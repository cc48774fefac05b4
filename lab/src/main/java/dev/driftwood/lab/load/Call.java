package dev.driftwood.lab.load;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.RequestException;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.tooling.CommandException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** One invocation to send, and what a right answer to it is. */
public interface Call {
    String function();

    /** As JSON. */
    String arguments();

    /** What the same codecs, built natively, spend on it. For a trivial function, too little to matter. */
    default Duration nativeCpu() {
        return Duration.ofMillis(1);
    }

    /** What is wrong with a reply that says it succeeded, or with the objects that it wrote. */
    Optional<String> findFault(InvocationReply reply, NodeClient client);

    /** For a call that must write just one object: reads it back, and asks {@code check} about its bytes. */
    static Optional<String> checkOutput(
            InvocationReply reply, NodeClient client, String output, Function<byte[], Optional<String>> check) {
        List<String> written =
                reply.writes().stream().map(InvocationReply.Write::key).toList();
        if (!written.equals(List.of(output))) {
            return Optional.of("it wrote " + written);
        }
        try {
            return check.apply(
                    Retrying.untilOk(client.timeout(), () -> client.get(output)).body());
        } catch (CommandException | RequestException e) {
            return Optional.of("its output cannot be read: " + e.getMessage());
        }
    }
}
