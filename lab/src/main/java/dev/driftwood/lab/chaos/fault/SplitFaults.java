package dev.driftwood.lab.chaos.fault;

import dev.driftwood.client.RequestException;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.Role;
import dev.driftwood.tooling.CommandException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;

/** Shards that split, and the worst that can happen to their holders meanwhile. */
final class SplitFaults {
    /** About how long a split takes under load, so that a fault can fall on any of its steps. */
    private static final double SPLIT_SECONDS = 0.5;

    /** Shards never merge, and a long campaign must not drown its few nodes in them. */
    private static final int MOST_SHARDS_PER_NODE = 12;

    private static final List<BiConsumer<FaultContext, String>> STRIKES =
            List.of(SplitFaults::sleepThrough, SplitFaults::killEvery, SplitFaults::pauseOne, SplitFaults::rollBack);

    private SplitFaults() {}

    /** Impairs no node, so every promise is due in full. */
    static void splitMeanwhile(FaultContext scene) {
        scene.hold(0, 6);
        long nodes = scene.stage().nodes().stream()
                .filter(node -> node.role() == Role.STORAGE)
                .count();
        try {
            if (scene.stage()
                    .status()
                    .filter(status -> status.path("shards").asInt() < nodes * MOST_SHARDS_PER_NODE)
                    .isPresent()) {
                split(scene, target(scene));
            }
        } catch (CommandException | RequestException _) {
            // The campaign has ended.
        }
    }

    static void strikeSplits(FaultContext scene) {
        killOne(scene, target(scene));
        STRIKES.get(scene.random().nextInt(STRIKES.size())).accept(scene, target(scene));
    }

    /** Half the time, the leader. */
    private static void killOne(FaultContext scene, String key) {
        List<LabNode> holders = scene.holdersOf(key);
        killDuring(scene, key, List.of(scene.random().nextBoolean() ? holders.getFirst() : holders.getLast()));
    }

    private static void killEvery(FaultContext scene, String key) {
        killDuring(scene, key, scene.holdersOf(key));
    }

    private static void killDuring(FaultContext scene, String key, List<LabNode> victims) {
        splitAndWaitAMoment(scene, key);
        scene.impair(victims, () -> {
            Parallel.forEach(victims, scene.stage()::kill);
            scene.hold(0, 3);
            victims.forEach(scene.stage()::start);
        });
    }

    private static void pauseOne(FaultContext scene, String key) {
        LabNode leader = scene.holdersOf(key).getFirst();
        splitAndWaitAMoment(scene, key);
        scene.impair(List.of(leader), () -> {
            leader.pause();
            scene.hold(2, 6);
            leader.resume();
        });
    }

    /** One holder misses the whole split, and is needed for a majority as soon as it is back. */
    private static void sleepThrough(FaultContext scene, String key) {
        List<LabNode> holders = scene.holdersOf(key);
        LabNode sleeper = holders.getLast();
        scene.impair(List.of(sleeper), () -> {
            scene.stage().kill(sleeper);
            split(scene, key);
            scene.hold(2, 4);
            scene.stage().start(sleeper);
        });
        scene.impair(List.of(holders.getFirst()), () -> {
            scene.stage().kill(holders.getFirst());
            scene.hold(2, 4);
            scene.stage().start(holders.getFirst());
        });
    }

    /** A holder comes back with a disk from before the split. */
    private static void rollBack(FaultContext scene, String key) {
        scene.stage().awaitSettled();
        LabNode node = scene.holdersOf(key).getLast();
        Path copy = node.copyData();
        split(scene, key);
        DataFaults.letTheCopyAge(scene);
        scene.destroy(node, () -> {
            DataFaults.stopWithOrWithoutAReboot(scene, node);
            DataFaults.restore(node, copy);
            scene.stage().start(node);
        });
    }

    /** A key that is being written, or one anywhere, since every shard is home to some invocations. */
    private static String target(FaultContext scene) {
        return scene.random().nextBoolean()
                ? scene.workload().awaitAWrite()
                : "any/" + scene.random().nextLong();
    }

    private static void splitAndWaitAMoment(FaultContext scene, String key) {
        split(scene, key);
        scene.hold(0, SPLIT_SECONDS);
    }

    /** Returns once the split has begun, or was refused, as it is while the shard moves. */
    private static void split(FaultContext scene, String key) {
        scene.stage()
                .ask(client -> client.send("POST", "/v1/objects/" + key + "/split"))
                .ifPresent(reply -> scene.stage().note("split: " + reply.text().strip()));
    }
}
