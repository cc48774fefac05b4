package dev.driftwood.lab.chaos.fault;

import static java.util.stream.Collectors.groupingBy;

import dev.driftwood.base.Deadline;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.chaos.history.Event;
import dev.driftwood.lab.chaos.history.Span;
import dev.driftwood.lab.chaos.workload.Workload;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.NetworkCut;
import dev.driftwood.lab.cluster.Role;
import dev.driftwood.tooling.CommandException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;

/**
 * Faults that last for minutes, one after the other, on a cluster that restarts and repairs have aged first. A short
 * fault is over before any timeout fires, so only a long one shows what piles up, and whom else it harms.
 */
public final class Outages {
    private static final Duration RESTART_AFTER = Duration.ofSeconds(5);

    /** Just over the time in which every invocation must have its outcome once its shards are back. */
    private static final Duration AFTERMATH = Duration.ofSeconds(31);

    private static final Duration LOOK_UP_INTERVAL = Duration.ofSeconds(5);

    /** A sample stops its node for a full collection, so only a long fault has them, and only a few. */
    private static final Duration SAMPLED_FROM = Duration.ofMinutes(4);

    private static final int MEMORY_SAMPLES = 4;

    /** What is lost. */
    public enum Target {
        /** Every rack, one after the other, with its compute nodes. */
        EACH_RACK,
        RACK,
        /** Two of a shard's three holders. */
        SHARD,
        /** A majority of the map's group. */
        MAP,
        SLOW_DISK,
        STALLED_DISK
    }

    /** How nodes are lost. */
    public enum Failure {
        KILL,
        /** Clients still reach them, so an answer from the wrong side is caught. */
        CUT,
        PAUSE,
        /** They fall silent, lose what they had not synced, and close no port that a peer could see. */
        POWER_LOSS
    }

    /**
     * @param failures are taken in turn
     * @param restarts of single storage nodes, before the first outage
     * @param repairs whether a disk is also replaced, and a node too, before the first outage
     * @param length of each outage
     * @param calm the time without a fault before each outage, to which the outages are compared
     */
    public record Plan(
            List<Target> targets,
            List<Failure> failures,
            int restarts,
            boolean repairs,
            Duration calm,
            Duration length,
            long seed) {
        public Plan {
            if (targets.isEmpty() || failures.isEmpty() || restarts < 0) {
                throw new CommandException("an outage needs a target and a way to fail, and no fewer than 0 restarts");
            }
        }

        public boolean needsOwnDisks() {
            return targets.contains(Target.SLOW_DISK)
                    || targets.contains(Target.STALLED_DISK)
                    || failures.contains(Failure.POWER_LOSS);
        }
    }

    private final Plan plan;
    private final FaultableCluster stage;
    private final Workload workload;
    private final FaultContext scene;
    private int outages;

    public Outages(Plan plan, FaultableCluster stage, Workload workload) {
        this.plan = plan;
        this.stage = stage;
        this.workload = workload;
        this.scene = new FaultContext(
                FaultKind.EMPTY_DISK, stage, new SplittableRandom(plan.seed()), new HashSet<>(), workload);
    }

    /** Returns when the last outage is over, or the cluster is stuck. */
    public void play() {
        try {
            age();
            plan.targets().forEach(this::strike);
        } catch (FaultableCluster.Stuck e) {
            stage.note(String.valueOf(e.getMessage()));
        }
    }

    private void age() {
        if (plan.repairs()) {
            stage.awaitSettled();
            DataFaults.emptyDisk(scene);
            ProcessFaults.joinAndDrain(scene);
        }
        for (int i = 0; i < plan.restarts(); i++) {
            stage.awaitSettled();
            LabNode node = scene.storage().findFirst().orElseThrow();
            stage.impair(FaultKind.KILL.label(), List.of(node), () -> {
                stage.kill(node);
                pause(RESTART_AFTER);
                stage.start(node);
            });
        }
        stage.awaitSettled();
    }

    private void strike(Target target) {
        LabNode any = scene.storage().findFirst().orElseThrow();
        var racks = stage.nodes().stream().collect(groupingBy(LabNode::rack, TreeMap::new, Collectors.toList()));
        switch (target) {
            case EACH_RACK -> racks.values().forEach(nodes -> lose("rack", nodes));
            case RACK -> lose("rack", racks.getOrDefault(any.rack(), List.of()));
            case SHARD -> lose("shard", scene.holdersOfAWrite().subList(0, 2));
            case MAP -> lose("map", scene.mapMajority());
            case SLOW_DISK ->
                outage("slow_disk", List.of(any), () -> any.slowDisk(DiskFaults.SLOW), any::restoreDiskSpeed);
            case STALLED_DISK ->
                outage("stalled_disk", List.of(any), stage.diskOf(any)::freeze, stage.diskOf(any)::thaw);
        }
    }

    private void lose(String what, List<LabNode> victims) {
        Failure failure = plan.failures().get(outages++ % plan.failures().size());
        Runnable begin = () -> {
            if (failure != Failure.CUT) {
                // Clients stop asking nodes that are dead or paused, as they would behind a load balancer.
                victims.forEach(stage::hideFromClients);
            }
            switch (failure) {
                case KILL -> Parallel.forEach(victims, stage::kill);
                case PAUSE -> victims.forEach(LabNode::pause);
                case CUT -> cutOff(what, victims);
                case POWER_LOSS -> {
                    cutOff(what, victims);
                    Parallel.forEach(victims, node -> DiskFaults.cutPower(stage, node));
                }
            }
        };
        Runnable end = () -> {
            stage.cluster.heal();
            victims.forEach(LabNode::resume);
            victims.forEach(stage::start);
        };
        outage(failure.name().toLowerCase(Locale.ROOT) + "_" + what, victims, begin, end);
    }

    /** A rack stays connected within itself. Other victims also lose one another, or they would be a majority. */
    private void cutOff(String what, List<LabNode> victims) {
        if (what.equals("rack")) {
            stage.cluster.cut(NetworkCut.isolate(victims.getFirst().rack()));
        } else {
            victims.forEach(node -> stage.cluster.cut(NetworkCut.isolate(node.name())));
        }
    }

    /** The return is logged as a fault of its own, in which restarting nodes may take CPU from the others. */
    private void outage(String kind, List<LabNode> victims, Runnable begin, Runnable end) {
        pause(plan.calm());
        var declaredLost = new AtomicBoolean();
        stage.sustaining(kind, victims, () -> {
            try {
                begin.run();
                hold();
                workload.lookUpUnfinished();
                declaredLost.set(!stage.hasAsMembers(victims));
            } catch (FaultableCluster.Stuck e) {
                end.run();
                throw e;
            }
        });
        stage.impair(kind + "_ending", victims, end);
        if (declaredLost.get()) {
            stage.awaitSettled();
        }
        victims.forEach(stage::showToClients);
        Deadline due = Deadline.after(AFTERMATH);
        while (workload.lookUpUnfinished() > 0 && !due.hasPassed()) {
            due.pause(LOOK_UP_INTERVAL);
        }
        workload.lookUpUnfinished();
        stage.awaitSettled();
    }

    private void hold() {
        long start = System.nanoTime();
        pause(plan.length().dividedBy(2 * MEMORY_SAMPLES));
        stage.unimpaired().stream()
                .filter(node -> node.role() == Role.COMPUTE)
                .findFirst()
                .ifPresent(this::restartUnseen);
        for (int i = 1; i <= MEMORY_SAMPLES; i++) {
            Deadline.at(start + plan.length().toNanos() / MEMORY_SAMPLES * i).pause(plan.length());
            if (plan.length().compareTo(SAMPLED_FROM) >= 0) {
                stage.unimpaired().forEach(this::sampleMemory);
            }
        }
    }

    /** It holds no replica, so no shard loses anything. But it forgets every function, key and bucket that it knew. */
    private void restartUnseen(LabNode computeNode) {
        stage.hideFromClients(computeNode);
        stage.impair("restart", List.of(computeNode), () -> {
            stage.kill(computeNode);
            stage.start(computeNode);
        });
        stage.showToClients(computeNode);
    }

    private void sampleMemory(LabNode node) {
        node.process().ifPresent(process -> {
            long resident = process.residentBytes();
            node.liveHeapBytes()
                    .ifPresent(live -> stage.record(new Event.Memory(Span.now(), node.name(), live, resident)));
        });
    }

    private static void pause(Duration time) {
        Deadline.after(time).pause(time);
    }
}
