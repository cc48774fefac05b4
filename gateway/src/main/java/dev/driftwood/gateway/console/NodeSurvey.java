package dev.driftwood.gateway.console;

import dev.driftwood.base.Concurrently;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Asks many nodes one question, a bounded number at a time. Answers are taken in the order in which they come, so a node that
 * is paused holds up nobody but itself.
 */
final class NodeSurvey {
    static final int ASKED_AT_ONCE = 64;
    private static final Duration PATIENCE_WITH_A_NODE = Duration.ofSeconds(1);
    private static final Duration PATIENCE = Duration.ofSeconds(4);

    @FunctionalInterface
    interface Question<A> {
        A ask(NodeId node, Deadline deadline) throws CallFailed;
    }

    private NodeSurvey() {}

    /**
     * @param onAnswer is called by one thread at a time
     * @return the names of the nodes that did not answer, sorted
     */
    static <A> List<String> ask(List<NodeId> nodes, Question<A> question, BiConsumer<NodeId, A> onAnswer) {
        Deadline deadline = Deadline.after(PATIENCE);
        var silent = new ArrayList<NodeId>(nodes);
        Concurrently.forEach(nodes, ASKED_AT_ONCE, node -> {
            try {
                A answer = question.ask(node, deadline.atMost(PATIENCE_WITH_A_NODE));
                synchronized (silent) {
                    onAnswer.accept(node, answer);
                    silent.remove(node);
                }
            } catch (CallFailed _) {
                // It stays among the silent.
            }
        });
        return silent.stream().map(NodeId::name).sorted().toList();
    }
}
