package dev.driftwood.lab.chaos.check;

import static java.util.stream.Collectors.toMap;

import dev.driftwood.lab.chaos.history.Event.Node;
import dev.driftwood.lab.chaos.history.History;
import dev.driftwood.tooling.CommandException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The nodes of a history and their racks. With fewer racks than replicas, each node counts as a rack. */
final class Topology {
    static final int REPLICAS = 3;

    private final Map<String, Node> nodes;
    private final boolean spansRacks;

    Topology(History history) {
        this.nodes = history.all(Node.class).stream().collect(toMap(Node::name, node -> node, (_, later) -> later));
        this.spansRacks =
                storage(nodes.keySet().stream()).map(Node::rack).distinct().count() >= REPLICAS;
    }

    /** How many racks hold these nodes' replicas. */
    long racksOf(Stream<String> names) {
        return storage(names)
                .map(node -> spansRacks ? node.rack() : node.name())
                .distinct()
                .count();
    }

    Stream<String> storage() {
        return storage(nodes.keySet().stream()).map(Node::name);
    }

    List<String> allBut(List<String> names) {
        return nodes.keySet().stream()
                .filter(name -> !names.contains(name))
                .sorted()
                .toList();
    }

    private Stream<Node> storage(Stream<String> names) {
        return names.map(this::node).filter(node -> node.role().equals("storage"));
    }

    private Node node(String name) {
        Node node = nodes.get(name);
        if (node == null) {
            throw new CommandException("the history knows no node named " + name + "; it knows " + nodes.keySet());
        }
        return node;
    }
}
