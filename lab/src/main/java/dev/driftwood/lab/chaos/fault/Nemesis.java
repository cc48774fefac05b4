package dev.driftwood.lab.chaos.fault;

import dev.driftwood.base.Deadline;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.chaos.fault.FaultSchedule.Card;
import dev.driftwood.lab.chaos.workload.Workload;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.host.HostPrivileges;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Plays a schedule on a stage. */
public record Nemesis(FaultableCluster stage, Workload workload, Consumer<String> progress) {
    private static final double LONGEST_LEAD_IN_SECONDS = 3;

    /** Begins rounds for so long, and returns when the last is over or the cluster is stuck. */
    public void run(Set<FaultKind> wanted, long seed, Duration length) {
        Set<FaultKind> kinds = possible(wanted);
        var schedule = new FaultSchedule(kinds, seed);
        if (kinds.contains(FaultKind.OLDEST_DISK)) {
            stage.keepCopies();
        }
        Deadline end = Deadline.after(length);
        var stuck = new AtomicBoolean();
        var splits = new SplittableRandom(~seed);
        while (!kinds.isEmpty() && !end.hasPassed() && !stuck.get()) {
            List<Card> round = schedule.nextRound();
            if (round.stream().anyMatch(card -> card.kind().destroysACopy())) {
                unless(stuck, stage::awaitSettled);
            }
            Set<LabNode> taken = ConcurrentHashMap.newKeySet();
            if (kinds.contains(FaultKind.SPLIT) && round.getFirst().kind() != FaultKind.SPLIT) {
                var scene = new FaultContext(FaultKind.SPLIT, stage, splits.split(), taken, workload);
                Thread.startVirtualThread(() -> SplitFaults.splitMeanwhile(scene));
            }
            Parallel.forEach(round, card -> {
                var scene = new FaultContext(card.kind(), stage, new SplittableRandom(card.seed()), taken, workload);
                scene.hold(0, LONGEST_LEAD_IN_SECONDS);
                unless(stuck, () -> card.kind().make(scene));
            });
        }
    }

    private void unless(AtomicBoolean stuck, Runnable action) {
        try {
            if (!stuck.get()) {
                action.run();
            }
        } catch (FaultableCluster.Stuck e) {
            progress.accept(String.valueOf(e.getMessage()));
            stuck.set(true);
        }
    }

    private Set<FaultKind> possible(Set<FaultKind> wanted) {
        Set<FaultKind> kinds = EnumSet.noneOf(FaultKind.class);
        for (FaultKind kind : wanted) {
            if ((kind.needsRoot() && !HostPrivileges.overNetwork()) || (kind.needsOwnDisks() && !stage.hasDisks())) {
                progress.accept("leaving out " + kind.label() + ", which needs root"
                        + (kind.needsOwnDisks() ? " and loop devices" : ""));
            } else {
                kinds.add(kind);
            }
        }
        return kinds;
    }
}
