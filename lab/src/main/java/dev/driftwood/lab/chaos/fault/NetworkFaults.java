package dev.driftwood.lab.chaos.fault;

import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.NetworkCut;
import dev.driftwood.lab.cluster.NetworkCut.Direction;
import java.util.List;
import java.util.stream.IntStream;

/** Cuts between nodes. Clients still reach both sides, so a node that answers from the wrong side is caught. */
final class NetworkFaults {
    private static final int FLAPS = 6;
    private static final int LEADERS_CUT_OFF = 3;
    private static final int KEYS_SAMPLED = 50;

    private NetworkFaults() {}

    static void cutLeader(FaultContext scene) {
        LabNode node = scene.holdersOfAWrite().getFirst();
        cut(scene, List.of(node), List.of(NetworkCut.isolate(node.name())));
    }

    /** A node is replaced, and leaders of its shards are cut off in the midst of their changes of members. */
    static void cutLeadersDuringMoves(FaultContext scene) {
        ProcessFaults.replace(scene, leaving -> {
            for (int i = 0; i < LEADERS_CUT_OFF; i++) {
                scene.hold(0, 1);
                IntStream.range(0, KEYS_SAMPLED)
                        .mapToObj(key -> scene.holdersOf("any/" + key))
                        .filter(holders -> holders.contains(leaving))
                        .map(List::getFirst)
                        .findFirst()
                        .ifPresent(leader -> cut(scene, List.of(leader), List.of(NetworkCut.isolate(leader.name()))));
            }
        });
    }

    static void cutRack(FaultContext scene) {
        String rack = scene.shuffled().getFirst().rack();
        List<LabNode> nodes = scene.stage().nodes().stream()
                .filter(node -> node.rack().equals(rack))
                .toList();
        cut(scene, nodes, List.of(NetworkCut.isolate(rack)));
    }

    static void cutOneWay(FaultContext scene) {
        LabNode node = scene.shuffled().getFirst();
        Direction lost = scene.random().nextBoolean() ? Direction.INBOUND : Direction.OUTBOUND;
        cut(scene, List.of(node), List.of(NetworkCut.isolate(node.name()).oneWay(lost)));
    }

    /** The node keeps some of its peers, who then disagree about whether it is there. */
    static void cutPartly(FaultContext scene) {
        List<LabNode> nodes = scene.shuffled();
        List<LabNode> kept = nodes.subList(1, scene.random().nextInt(2, nodes.size()));
        NetworkCut cut = NetworkCut.isolate(nodes.getFirst().name()).butKeep(names(kept));
        cut(scene, List.of(nodes.getFirst()), List.of(cut));
    }

    static void cutInHalves(FaultContext scene) {
        List<LabNode> nodes = scene.shuffled();
        List<LabNode> half = nodes.subList(0, nodes.size() / 2);
        cut(scene, half, List.of(NetworkCut.isolate(names(half))));
    }

    static void cutMapMajority(FaultContext scene) {
        List<LabNode> majority = scene.mapMajority();
        cut(
                scene,
                majority,
                majority.stream().map(node -> NetworkCut.isolate(node.name())).toList());
    }

    static void flap(FaultContext scene) {
        LabNode node = scene.storage().findFirst().orElseThrow();
        scene.impair(List.of(node), () -> {
            for (int i = 0; i < FLAPS; i++) {
                scene.stage().cluster.cut(NetworkCut.isolate(node.name()));
                scene.hold(0.2, 2.5);
                scene.stage().cluster.heal();
                scene.hold(0.1, 1.5);
            }
        });
    }

    private static void cut(FaultContext scene, List<LabNode> victims, List<NetworkCut> cuts) {
        scene.impair(victims, () -> {
            cuts.forEach(scene.stage().cluster::cut);
            scene.hold(3, 16);
            scene.stage().cluster.heal();
        });
    }

    private static String[] names(List<LabNode> nodes) {
        return nodes.stream().map(LabNode::name).toArray(String[]::new);
    }
}
