package dev.driftwood.lab.chaos.fault;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.base.Deadline;
import dev.driftwood.lab.chaos.workload.Workload;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * What one fault has to work with.
 *
 * @param taken the nodes whose process or disk some fault of this round is using
 */
record FaultContext(
        FaultKind kind, FaultableCluster stage, RandomGenerator random, Set<LabNode> taken, Workload workload) {
    /** In an order that the seed decides. */
    List<LabNode> shuffled() {
        var nodes = new ArrayList<>(stage.nodes());
        Collections.shuffle(nodes, random);
        return nodes;
    }

    Stream<LabNode> storage() {
        return shuffled().stream().filter(node -> node.role() == Role.STORAGE);
    }

    /** The holders of a key that a running function has just written, their leader first. */
    List<LabNode> holdersOfAWrite() {
        return holdersOf(workload.awaitAWrite());
    }

    List<LabNode> holdersOf(String key) {
        Stream<LabNode> holders = stage.ask(client -> client.replicas(key)).stream()
                .flatMap(replicas -> Stream.concat(Stream.of(replicas.leader()), replicas.nodes().stream()))
                .flatMap(name ->
                        stage.nodes().stream().filter(node -> node.name().equals(name)));
        return Stream.concat(holders, storage()).distinct().limit(3).toList();
    }

    /** Enough members of the map's group that the rest have no majority. */
    List<LabNode> mapMajority() {
        List<String> group = stage.status().stream()
                .flatMap(status -> status.path("map_group").valueStream())
                .map(JsonNode::asText)
                .toList();
        return storage()
                .filter(node -> group.contains(node.name()))
                .limit((group.size() + 1) / 2)
                .toList();
    }

    /** The first of these nodes that no other fault of this round has. */
    Optional<LabNode> take(Stream<LabNode> candidates) {
        for (LabNode node : candidates.toList()) {
            if (taken.add(node)) {
                return Optional.of(node);
            }
        }
        return Optional.empty();
    }

    void strike(Stream<LabNode> candidates, Consumer<LabNode> fault) {
        take(candidates).ifPresent(node -> impair(List.of(node), () -> fault.accept(node)));
    }

    void destroy(Stream<LabNode> candidates, Consumer<LabNode> fault) {
        take(candidates).ifPresent(node -> destroy(node, () -> fault.accept(node)));
    }

    void destroy(LabNode victim, Runnable fault) {
        stage.destroy(kind.label(), victim, fault);
    }

    void impair(List<LabNode> victims, Runnable fault) {
        stage.impair(kind.label(), victims, fault);
    }

    void hold(double leastSeconds, double mostSeconds) {
        Duration time = Duration.ofMillis((long) (1000 * random.nextDouble(leastSeconds, mostSeconds)));
        Deadline.after(time).pause(time);
    }
}
