package dev.driftwood.cli.backup;

import dev.driftwood.base.Deadline;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.tooling.CommandException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Looks at the health of the nodes that are slow to answer, so that work goes round one that is paused or cut off. Thread-safe. */
final class NodeHealth {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private enum State {
        READY,
        NOT_READY,
        SILENT
    }

    private final List<NodeClient> nodes;
    private final Map<NodeClient, State> states = new ConcurrentHashMap<>();
    private final Set<NodeClient> beingAsked = ConcurrentHashMap.newKeySet();

    NodeHealth(List<NodeClient> nodes) {
        this.nodes = nodes;
    }

    /** The nodes in the best state that any has. The others are asked whether they are back. */
    List<NodeClient> best() {
        Map<State, List<NodeClient>> byState = nodes.stream().collect(Collectors.groupingBy(this::stateOf));
        nodes.stream().filter(node -> stateOf(node) != State.READY).forEach(this::ask);
        return byState.getOrDefault(Collections.min(byState.keySet()), nodes);
    }

    /** Nothing if the node has fallen silent meanwhile, and another has not. A reply may rightly take minutes, so its time tells nothing. */
    Optional<Response> sendUnlessSilent(NodeClient node, Function<NodeClient, Response> request) {
        var reply = new FutureTask<>(() -> request.apply(node));
        Thread sender = Thread.startVirtualThread(reply);
        try {
            while (!sender.join(INTERVAL)) {
                ask(node);
                if (stateOf(node) == State.SILENT && !best().contains(node)) {
                    sender.interrupt();
                    sender.join();
                    return Optional.empty();
                }
            }
            return Optional.of(reply.get());
        } catch (InterruptedException _) {
            sender.interrupt();
            Thread.currentThread().interrupt();
            throw new CommandException("interrupted");
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException thrown ? thrown : new IllegalStateException(e.getCause());
        }
    }

    private State stateOf(NodeClient node) {
        return states.getOrDefault(node, State.READY);
    }

    /** In the background, and at most once in an interval. */
    private void ask(NodeClient node) {
        if (nodes.size() > 1 && beingAsked.add(node)) {
            Thread.startVirtualThread(() -> {
                states.put(
                        node,
                        node.health()
                                .or(node::health)
                                .map(status -> status == 200 ? State.READY : State.NOT_READY)
                                .orElse(State.SILENT));
                var _ = Deadline.after(INTERVAL).pause(INTERVAL);
                beingAsked.remove(node);
            });
        }
    }
}
