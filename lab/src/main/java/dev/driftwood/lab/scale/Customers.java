package dev.driftwood.lab.scale;

import dev.driftwood.base.Deadline;
import dev.driftwood.client.InvocationReply.Write;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.chaos.history.Digest;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Reply.Standing;
import dev.driftwood.lab.chaos.workload.Clients;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Sees errands through as a careful client would, and checks what it is told. A plain refusal is the end of an errand.
 * After any doubt it is sent again, under the same key, until it has an outcome. Thread-safe.
 */
final class Customers {
    /** The 30 s within which an accepted invocation ends, after the 30 s for which its shard may be without a majority. */
    private static final Duration PATIENCE = Duration.ofSeconds(65);

    private static final Duration PAUSE = Duration.ofMillis(200);
    private static final int FUNCTIONS_FAULT = 422;
    private static final int READS_AT_ONCE = 256;

    /** An object as an outcome says that it was saved. */
    record Output(Write write, Digest content) {}

    private final Balancer balancer;
    private final AtomicLong wrong = new AtomicLong();
    private final Queue<String> examples = new ConcurrentLinkedQueue<>();

    Customers(Balancer balancer) {
        this.balancer = balancer;
    }

    /** The last that was heard of it. */
    Reply send(Errand errand, Clients clients) {
        Deadline deadline = Deadline.after(PATIENCE);
        boolean mayRun = false;
        while (true) {
            boolean isFirst = !mayRun;
            Reply reply = balancer.send(node ->
                    isFirst ? clients.invokeAsNew(node, errand.order()) : clients.invoke(node, errand.order(), false));
            if (reply instanceof Standing standing
                    && (standing.ended() || (standing.state().equals("refused") && !mayRun))) {
                check(errand, standing);
                return reply;
            }
            mayRun |= !(reply instanceof Reply.NeverSent);
            if (deadline.hasPassed() || (reply instanceof Standing && !deadline.pause(PAUSE))) {
                return reply;
            }
        }
    }

    void readBack(List<Output> outputs, Clients clients) {
        Parallel.map(outputs, READS_AT_ONCE, output -> {
            readBack(output, clients);
            return output;
        });
    }

    /** Nobody else writes the object, so any other version means that the write was lost, or applied twice. */
    void readBack(Output output, Clients clients) {
        Deadline deadline = Deadline.after(PATIENCE);
        Reply reply;
        do {
            reply = balancer.send(
                    node -> clients.get(node, output.write().key()).reply());
        } while (!isDefinite(reply) && deadline.pause(PAUSE));
        if (!reply.equals(new Reply.Found(output.write().version(), output.content(), null, null))) {
            note(output + " was read back as " + reply);
        }
    }

    long wrong() {
        return wrong.get();
    }

    List<String> examples() {
        return List.copyOf(examples);
    }

    private void check(Errand errand, Standing outcome) {
        String expected = errand.order().result();
        boolean isRight = outcome.succeeded()
                ? (expected == null || expected.equals(outcome.result()))
                        && outcome.writes().stream().map(Write::key).toList().equals(List.of(errand.output()))
                : outcome.status() != FUNCTIONS_FAULT;
        if (!isRight) {
            note(errand.order() + " ended as " + outcome);
        }
    }

    private void note(String fault) {
        if (wrong.incrementAndGet() <= Results.MAX_EXAMPLES) {
            examples.add(fault);
        }
    }

    private static boolean isDefinite(Reply reply) {
        return reply instanceof Reply.Found || (reply instanceof Reply.Problem problem && problem.status() == 404);
    }
}
