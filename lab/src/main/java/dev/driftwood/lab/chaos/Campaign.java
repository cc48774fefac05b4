package dev.driftwood.lab.chaos;

import dev.driftwood.base.Deadline;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.chaos.check.Report;
import dev.driftwood.lab.chaos.fault.FaultKind;
import dev.driftwood.lab.chaos.fault.FaultableCluster;
import dev.driftwood.lab.chaos.fault.Nemesis;
import dev.driftwood.lab.chaos.fault.Outages;
import dev.driftwood.lab.chaos.fault.ReplicaMonitor;
import dev.driftwood.lab.chaos.history.Event;
import dev.driftwood.lab.chaos.history.Fault;
import dev.driftwood.lab.chaos.history.History;
import dev.driftwood.lab.chaos.history.LineFile;
import dev.driftwood.lab.chaos.workload.Clients;
import dev.driftwood.lab.chaos.workload.Workload;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ByteSize;
import dev.driftwood.lab.host.HostPrivileges;
import dev.driftwood.tooling.CommandException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;

/** Load and faults against a new cluster on this host, and then the checks. The history and the nodes' logs stay. */
public record Campaign(Recording recording, ClusterSpec spec, Set<FaultKind> kinds) {
    private static final ByteSize MEMORY_CAP = ByteSize.parse("2g");
    private static final Duration SUPERVISION = Duration.ofMillis(500);

    /** Three racks, and slow processes hurried so that they happen within a campaign. */
    public static ClusterSpec cluster(int storage, int compute) {
        return unhurried(storage, compute)
                .withSetting("cluster.lost_after", FaultableCluster.LOST_AFTER.toSeconds() + "s")
                .withSetting("store.keep_replaced", "90s")
                .withSetting("store.keep_deleted", "120s")
                .withSetting("store.upload_life", "90s")
                .withSetting("store.scrub_pause", "20s");
    }

    /** Three racks, and the default settings. */
    public static ClusterSpec unhurried(int storage, int compute) {
        return ClusterSpec.of(storage, compute)
                .withRacks(3)
                .withSetting("notify.hosts", "127.0.0.1, " + ClusterSpec.THIS_HOST)
                .withMemory(HostPrivileges.overNetwork() ? MEMORY_CAP : null);
    }

    public Report run() {
        return run(
                FaultableCluster.mayHaveDisks(),
                (stage, workload) -> new Nemesis(stage, workload, recording.progress())
                        .run(kinds, recording.seed(), recording.length()));
    }

    /** With long outages in place of the short faults. */
    public Report run(Outages.Plan plan) {
        if (plan.needsOwnDisks() && !FaultableCluster.mayHaveDisks()) {
            throw new CommandException("slowing, stalling or cutting the power of a disk needs root and loop devices");
        }
        if (plan.failures().contains(Outages.Failure.CUT)) {
            HostPrivileges.requireOverNetwork("cutting the network");
        }
        return run(FaultableCluster.mayHaveDisks(), (stage, workload) -> new Outages(plan, stage, workload).play());
    }

    /** With {@code plot} in place of the faults. */
    public Report run(boolean ownDisks, BiConsumer<FaultableCluster, Workload> plot) {
        try (LineFile<Event> history = recording.newHistory();
                var faults = new LineFile<Fault>(recording.dir().resolve(History.FAULTS_FILE));
                var cluster = LocalCluster.create(recording.dir().resolve("cluster"), spec)) {
            cluster.precompileShippedFunctions();
            var clients = new Clients(history::add);
            try (var stage = new FaultableCluster(cluster, ownDisks, clients, history, faults, recording.progress())) {
                recording.progress().accept("starting " + cluster.nodes().size() + " nodes");
                stage.open();
                Workload workload = recording.prepare(clients);
                play(stage, workload, plot);
                recording.audit(workload, history);
                stage.inspect();
            }
            cluster.discard();
        }
        return Report.on(recording.dir());
    }

    private void play(FaultableCluster stage, Workload workload, BiConsumer<FaultableCluster, Workload> plot) {
        var over = new AtomicBoolean();
        Runnable faults = () -> {
            try {
                plot.accept(stage, workload);
                recording.progress().accept("the faults are over");
                stage.recover();
            } finally {
                over.set(true);
            }
        };
        Runnable load = () -> workload.run(recording.traffic(), recording.perSecond(), over::get);
        Runnable supervisor = () -> {
            var monitor = new ReplicaMonitor(stage);
            while (!over.get()) {
                monitor.sample();
                stage.supervise();
                Deadline.after(SUPERVISION).pause(SUPERVISION);
            }
        };
        Parallel.forEach(List.of(faults, load, supervisor), Runnable::run);
    }
}
