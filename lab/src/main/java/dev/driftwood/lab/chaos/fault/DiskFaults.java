package dev.driftwood.lab.chaos.fault;

import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.host.ByteSize;
import dev.driftwood.lab.host.LoopDisk;
import java.util.List;

/** Disks that misbehave, but keep all that was synced. */
final class DiskFaults {
    /** Less than a node's reserve, so that it must refuse writes and keep running. */
    private static final ByteSize NEARLY_FULL = ByteSize.parse("256m");

    static final ByteSize SLOW = ByteSize.parse("256k");

    private DiskFaults() {}

    static void losePower(FaultContext scene) {
        scene.strike(scene.holdersOfAWrite().stream(), node -> blackOut(scene, List.of(node)));
    }

    static void losePowerEverywhere(FaultContext scene) {
        List<LabNode> all = scene.shuffled();
        scene.impair(all, () -> blackOut(scene, all));
    }

    static void nearlyFill(FaultContext scene) {
        scene.strike(scene.storage(), node -> fill(scene, node, NEARLY_FULL));
    }

    static void fill(FaultContext scene) {
        scene.strike(scene.storage(), node -> fill(scene, node, new ByteSize(0)));
        scene.hold(2, 3);
    }

    /** A shard loses its leader while one or both of its other disks are full. */
    static void electOnAFullDisk(FaultContext scene) {
        FaultableCluster stage = scene.stage();
        List<LabNode> holders = scene.holdersOfAWrite();
        List<LabNode> full = holders.subList(1, scene.random().nextInt(2, 4));
        stage.impair(FaultKind.FULL_DISK.label(), full, () -> {
            full.forEach(node -> stage.diskOf(node).fillUpTo(new ByteSize(0)));
            scene.hold(0, 3);
            scene.impair(List.of(holders.getFirst()), () -> {
                stage.kill(holders.getFirst());
                scene.hold(14, 20);
                full.forEach(node -> stage.diskOf(node).makeRoom());
                stage.start(holders.getFirst());
            });
        });
    }

    /** For longer than an invocation may take. They stay reachable, so nothing excuses a late outcome. */
    static void slowTwo(FaultContext scene) {
        List<LabNode> victims = scene.holdersOfAWrite().subList(0, 2);
        scene.stage().impair(FaultKind.SLOW_DISK.label(), victims, () -> {
            victims.forEach(node -> node.slowDisk(SLOW));
            scene.hold(35, 45);
            victims.forEach(LabNode::restoreDiskSpeed);
        });
    }

    static void slow(FaultContext scene) {
        scene.strike(scene.storage(), node -> {
            node.slowDisk(SLOW);
            scene.hold(5, 15);
            node.restoreDiskSpeed();
        });
    }

    static void stall(FaultContext scene) {
        scene.strike(scene.storage(), node -> {
            LoopDisk disk = scene.stage().diskOf(node);
            disk.freeze();
            scene.hold(2, 15);
            disk.thaw();
        });
    }

    private static void fill(FaultContext scene, LabNode node, ByteSize free) {
        LoopDisk disk = scene.stage().diskOf(node);
        disk.fillUpTo(free);
        scene.hold(5, 15);
        disk.makeRoom();
    }

    /** The process stops first, so that it does not live to see its disk fail. */
    static void cutPower(FaultableCluster stage, LabNode node) {
        stage.excuse(node);
        node.pause();
        stage.diskOf(node).cutPower();
        node.kill();
        stage.diskOf(node).restorePower();
        node.powerOff();
    }

    private static void blackOut(FaultContext scene, List<LabNode> nodes) {
        FaultableCluster stage = scene.stage();
        Parallel.forEach(nodes, node -> cutPower(stage, node));
        scene.hold(0, 4);
        nodes.forEach(stage::start);
    }
}
