package dev.driftwood.lab.chaos.fault;

import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.Role;
import java.util.List;
import java.util.function.Consumer;

/** Nodes that die, sleep, crawl, come and go. */
final class ProcessFaults {
    private static final int KILLS_IN_A_ROW = 6;
    private static final int WAVES_OF_LARGE_HEAPS = 4;

    private ProcessFaults() {}

    static void kill(FaultContext scene) {
        scene.strike(scene.shuffled().stream(), node -> killFor(scene, List.of(node), 0, 8));
    }

    static void killLeaderAfterWrite(FaultContext scene) {
        scene.strike(scene.holdersOfAWrite().stream(), node -> killFor(scene, List.of(node), 0, 8));
    }

    static void killAll(FaultContext scene) {
        List<LabNode> all = scene.shuffled();
        scene.impair(all, () -> killFor(scene, all, 0, 3));
    }

    /** Every node goes down, and one or two stay so for longer than an invocation may take. */
    static void restartWithoutSome(FaultContext scene, Consumer<LabNode> stop) {
        FaultableCluster stage = scene.stage();
        List<LabNode> away = scene.storage().limit(scene.random().nextInt(1, 3)).toList();
        List<LabNode> rest =
                stage.nodes().stream().filter(node -> !away.contains(node)).toList();
        // The rest may not be ready until those return, so neither fault can wait for the other to be over.
        Runnable restart = () -> scene.impair(rest, () -> {
            Parallel.forEach(rest, stop);
            rest.forEach(stage::start);
        });
        Runnable absence = () -> scene.impair(away, () -> {
            Parallel.forEach(away, stop);
            scene.hold(45, 50);
            away.forEach(stage::start);
        });
        Parallel.forEach(List.of(restart, absence), Runnable::run);
    }

    /** Functions want several times the memory that the nodes have. Any node may run one, so all may refuse work. */
    static void pressMemory(FaultContext scene) {
        scene.impair(scene.stage().nodes(), () -> {
            for (int wave = 0; wave < WAVES_OF_LARGE_HEAPS; wave++) {
                scene.workload()
                        .sendLargeHeaps(scene.random().nextInt(1, 4)
                                * scene.stage().nodes().size());
                scene.hold(2, 5);
            }
            scene.workload().awaitLargeHeaps();
        });
    }

    /** Its replicas are made again elsewhere, and then it returns with the old ones. */
    static void longAbsence(FaultContext scene) {
        double lost = (double) FaultableCluster.LOST_AFTER.toSeconds();
        scene.strike(scene.storage(), node -> killFor(scene, List.of(node), lost + 1, lost + 10));
    }

    /** Each node is killed as soon as the last one is ready. */
    static void churn(FaultContext scene) {
        for (int i = 0; i < KILLS_IN_A_ROW; i++) {
            List<LabNode> victim = List.of(scene.shuffled().getFirst());
            scene.impair(victim, () -> killFor(scene, victim, 0, 2));
        }
    }

    static void terminate(FaultContext scene) {
        scene.strike(scene.shuffled().stream(), node -> {
            scene.stage().excuse(node);
            node.stop();
            scene.stage().start(node);
        });
    }

    static void pause(FaultContext scene) {
        scene.strike(scene.shuffled().stream(), node -> pauseFor(scene, node, 0.5, 12));
    }

    /** Longer than every timeout. The attempt that it was running wakes long after another has finished. */
    static void longPauseAfterWrite(FaultContext scene) {
        scene.strike(scene.holdersOfAWrite().stream(), node -> pauseFor(scene, node, 23, 40));
    }

    /**
     * Two or three holders of a key get a sliver of a core each, for longer than an invocation may take. They stay alive
     * and reachable, so nothing excuses a late outcome.
     */
    static void starve(FaultContext scene, double leastCores, double mostCores) {
        List<LabNode> victims =
                scene.holdersOfAWrite().subList(0, scene.random().nextInt(3) == 0 ? 2 : 3);
        double cores = scene.random().nextDouble(leastCores, mostCores);
        // A whole cgroup weighs as much as one thread outside it, so unless all have one, a victim would stay slow.
        scene.stage().nodes().forEach(LabNode::restoreCpu);
        scene.stage().note("%.2f of a core each".formatted(cores));
        scene.impair(victims, () -> {
            victims.forEach(node -> node.starve(cores));
            scene.hold(45, 60);
            victims.forEach(LabNode::restoreCpu);
        });
        scene.hold(5, 10);
    }

    static void joinAndDrain(FaultContext scene) {
        replace(scene, _ -> {});
    }

    /**
     * A new node joins the old one's rack, so that the cluster keeps its shape.
     *
     * @param meanwhile is given the old node as it begins to drain
     */
    static void replace(FaultContext scene, Consumer<LabNode> meanwhile) {
        FaultableCluster stage = scene.stage();
        scene.take(scene.storage()).ifPresent(old -> {
            LabNode newcomer = stage.cluster.addNode(Role.STORAGE, old.rack());
            scene.taken().add(newcomer);
            stage.enlist(newcomer);
            stage.impair("join", List.of(newcomer), () -> stage.start(newcomer));
            Runnable draining = () -> stage.impair("drain", List.of(), () -> drain(stage, old));
            Parallel.forEach(List.<Runnable>of(draining, () -> meanwhile.accept(old)), Runnable::run);
            stage.retire(old);
        });
    }

    private static void drain(FaultableCluster stage, LabNode node) {
        String request = "/v1/nodes/" + node.name() + "/drain";
        stage.await(node.name(), "drain", () -> {
            stage.ask(client -> client.send("POST", request));
            return stage.status().stream()
                    .flatMap(status -> status.path("nodes").valueStream())
                    .anyMatch(member -> member.path("name").asText().equals(node.name())
                            && member.path("state").asText().equals("drained"));
        });
    }

    private static void killFor(FaultContext scene, List<LabNode> nodes, double leastSeconds, double mostSeconds) {
        Parallel.forEach(nodes, scene.stage()::kill);
        scene.hold(leastSeconds, mostSeconds);
        nodes.forEach(scene.stage()::start);
    }

    private static void pauseFor(FaultContext scene, LabNode node, double leastSeconds, double mostSeconds) {
        node.pause();
        scene.hold(leastSeconds, mostSeconds);
        node.resume();
    }
}
