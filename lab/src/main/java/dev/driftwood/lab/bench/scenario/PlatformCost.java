package dev.driftwood.lab.bench.scenario;

import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.BenchmarkTrials;
import dev.driftwood.lab.bench.LoadRun;
import dev.driftwood.lab.bench.PeerRequests;
import dev.driftwood.lab.bench.ThreadKind;
import dev.driftwood.lab.bench.report.CallCost;
import dev.driftwood.lab.bench.report.Finding;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.lab.host.HostProcess;
import dev.driftwood.lab.media.MediaProfile;
import dev.driftwood.tooling.Folders;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** What a media call costs beside its function's own code. See docs/goodput.md. */
record PlatformCost(BenchmarkCluster rig, OptionalDouble rate) {
    /** A line of {@code perf script}: the thread's name, its process, an address, and the file that is mapped there. */
    private static final Pattern SAMPLE = Pattern.compile("(?m)^ *(.+?) +(\\d+) +\\p{XDigit}+ \\((.*)\\)$");

    private static final String SAMPLES_A_SECOND = "199";

    CallCost count() {
        PeerRequests before = PeerRequests.of(rig.lab());
        BenchmarkTrials.Unchecked load = load();
        // Checking the outputs makes requests too.
        Map<String, Double> requests = PeerRequests.of(rig.lab()).since(before).byKind();
        return CallCost.of(
                rig.trials().check("count", load), requests, rig.conditions().cores());
    }

    static List<Finding> describe(CallCost cost) {
        double outsideMs = cost.cpuMs() - cost.guestCpuMs();
        String what = "%% of CPU outside cpu_micros (%.1f of %.1f ms a call; cores %.0f%% busy)"
                .formatted(outsideMs, cost.cpuMs(), 100 * cost.busyShare());
        return List.of(
                Finding.atMost("outside", what, 100 * outsideMs / cost.cpuMs(), 20),
                Finding.atMost("outside", "requests between nodes for a call", cost.allRequests(), 8),
                Finding.atMost("outside", "context switches for a call", cost.switches(), 80));
    }

    /** A reply's {@code cpu_micros} includes host calls, page faults and interrupts, which only samples tell from guest code. */
    Finding sample() {
        Path samples = rig.plan().folder().resolve("perf.data");
        var record = ExternalCommand.of(
                "perf",
                "record",
                "--quiet",
                "--no-buildid",
                "--event=cpu-clock",
                "--freq=" + SAMPLES_A_SECOND,
                "--cpu=" + rig.lab().nodeCores(),
                "--output=" + samples,
                "sleep",
                Long.toString(rig.plan().timing().measure().toSeconds()));
        LoadRun run = rig.trials().check("sample", Parallel.alongside(this::load, record::run));
        Set<Long> nodes = rig.lab().nodes().stream()
                .flatMap(node -> node.process().stream())
                .map(HostProcess::pid)
                .collect(Collectors.toSet());
        double ownShare = guestCodeShare(
                ExternalCommand.of("perf", "script", "--input=" + samples, "--fields=comm,pid,ip,dso")
                        .run(),
                nodes);
        Folders.delete(samples);
        double guestThreadsMs =
                Objects.requireNonNull(run.usage()).usageOf(ThreadKind.GUEST).cpuNanos()
                        / 1e6
                        / run.all().succeeded();
        double ownMs = ownShare * guestThreadsMs;
        String what = "ms of platform CPU for a call, beside %.1f ms of guest code (cpu_micros hides %.1f ms)"
                .formatted(ownMs, run.all().guestCpuMs() - ownMs);
        return Finding.atMost(
                "platform", what, run.cpuMs() - ownMs, rig.plan().mix().profile() == MediaProfile.REFERENCE ? 12 : 20);
    }

    /** Of the samples that fell on these processes' guest threads, the share that was in a function's compiled code. */
    static double guestCodeShare(String samples, Set<Long> processes) {
        return SAMPLE.matcher(samples)
                .results()
                .filter(sample -> processes.contains(Long.valueOf(sample.group(2)))
                        && ThreadKind.of(sample.group(1)) == ThreadKind.GUEST)
                .mapToInt(sample -> sample.group(3).contains("/guest.so") ? 1 : 0)
                .average()
                .orElse(Double.NaN);
    }

    private BenchmarkTrials.Unchecked load() {
        BenchmarkTrials trials = rig.trials();
        Duration length = rig.plan().timing().measure();
        return rate.isPresent()
                ? trials.openLoop(rig.traffic(), rate.getAsDouble(), length)
                : trials.closedLoop(rig.traffic(), trials.saturatingClients(), length);
    }
}
