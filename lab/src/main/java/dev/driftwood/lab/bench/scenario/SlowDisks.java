package dev.driftwood.lab.bench.scenario;

import dev.driftwood.base.Deadline;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.BenchmarkTrials;
import dev.driftwood.lab.bench.LoadRun;
import dev.driftwood.lab.bench.MediaCall;
import dev.driftwood.lab.bench.Traffic;
import dev.driftwood.lab.bench.report.Finding;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.Role;
import dev.driftwood.lab.host.ByteSize;
import dev.driftwood.lab.load.Send;
import dev.driftwood.lab.media.MediaObject;
import dev.driftwood.lab.media.MixSpec;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Load that reads from capped disks. The lab's corpus would soon be in the page cache, whereas a real one is vast, so
 * every node's objects are evicted throughout.
 */
record SlowDisks(BenchmarkCluster rig, double capacity) {
    private static final ByteSize ONE_DISK = ByteSize.parse("5m");
    private static final ByteSize EVERY_DISK = ByteSize.parse("10m");
    private static final Duration EVICTION_INTERVAL = Duration.ofMillis(500);
    private static final String TERMS_GAUGE = "driftwood_consensus_terms";

    /** The other disks can serve everything, so the slow one should hardly show. */
    List<Finding> one() {
        LabNode victim = rig.lab().nodes().getFirst();
        LoadRun run =
                whileCapped("a slow disk", List.of(victim), ONE_DISK, () -> openLoop(rig.traffic(), 0.6 * capacity));
        String what = "%% on time at 60%% load, all cold, with %s's disk at 5 MiB/s".formatted(victim);
        return List.of(
                Finding.atLeast("disk", what, new Timeline(run).percentOnTimeFrom(0), 99.5),
                new Timeline(run).failedOrLate("disk"));
    }

    /**
     * The disks can serve only a small part of the load. It consists of thumbnails, because each reads all of its photo,
     * and every photo is equally popular, so that few calls can share a read.
     */
    List<Finding> all() {
        List<LabNode> nodes = rig.lab().nodes(Role.STORAGE);
        double termsBefore = sumOfTerms();
        LoadRun run = whileCapped("slow disks", nodes, EVERY_DISK, () -> openLoop(thumbnails(), 2 * capacity));

        double percent = nodes.size() * (double) EVERY_DISK.bytes() * run.seconds() / 100;
        double read = (double) Objects.requireNonNull(run.usage()).diskReadBytes();
        double onTime = bytesOf(run, Send::onTime);
        String what =
                "%% of the bytes that the disks could read became results on time (%d results; they read %.0f%%, and %.0f%% became late results)"
                        .formatted(
                                run.all().onTime(), read / percent, (bytesOf(run, Send::succeeded) - onTime) / percent);
        return List.of(
                noElections("disks", termsBefore),
                new Timeline(run).failedOrLate("disks"),
                Finding.atLeast("disks", what, onTime / percent, 70));
    }

    /** The same load from clients that do not wait. Their calls are accepted before any disk can refuse them. */
    List<Finding> async() {
        double termsBefore = sumOfTerms();
        LoadRun run = whileCapped(
                "slow disks, async",
                rig.lab().nodes(Role.STORAGE),
                EVERY_DISK,
                () -> rig.trials()
                        .custom(
                                thumbnails(),
                                it -> it.openLoopWithoutWaiting(2 * capacity, length(), Timeline.LOOK_AFTER)));
        return List.of(noElections("async", termsBefore), new Timeline(run).failedOrLate("async"));
    }

    /** The same photos are downloaded at the same rate, beside a few thumbnails. */
    List<Finding> downloads() {
        var flood = new DownloadFlood(rig.nodes(), rig.corpus().photos());
        var random = new SplittableRandom(rig.plan().corpus().seed());
        double termsBefore = sumOfTerms();
        LoadRun run = whileCapped(
                "slow disks, beside downloads",
                rig.lab().nodes(Role.STORAGE),
                EVERY_DISK,
                () -> Parallel.alongside(
                        () -> openLoop(thumbnails(), 0.1 * capacity), () -> flood.run(2 * capacity, length(), random)));
        return Stream.concat(
                        Stream.of(noElections("downloads", termsBefore), new Timeline(run).failedOrLate("downloads")),
                        flood.findings("downloads").stream())
                .toList();
    }

    private Traffic thumbnails() {
        MixSpec usual = rig.plan().mix();
        return rig.traffic(
                new MixSpec(1, 0, 0, 0, 0, usual.minLiveStateKib(), usual.maxLiveStateKib(), usual.profile()));
    }

    private BenchmarkTrials.Unchecked openLoop(Traffic traffic, double rate) {
        return rig.trials().openLoop(traffic, rate, length());
    }

    private Duration length() {
        return rig.plan().timing().measure();
    }

    private LoadRun whileCapped(
            String phase, List<LabNode> capped, ByteSize speed, Supplier<BenchmarkTrials.Unchecked> send) {
        rig.lab().nodes().forEach(LabNode::evictObjects);
        capped.forEach(node -> node.slowDisk(speed));
        Deadline end = Deadline.after(length());
        BenchmarkTrials.Unchecked load = Parallel.alongside(send, () -> {
            while (end.pause(EVICTION_INTERVAL)) {
                rig.lab().nodes().forEach(LabNode::evictObjects);
            }
        });
        capped.forEach(LabNode::restoreDiskSpeed);
        return rig.trials().check(phase, load);
    }

    private Finding noElections(String row, double termsBefore) {
        return Finding.atMost(row, "terms that replicas began", sumOfTerms() - termsBefore, 0);
    }

    /** A result does not count if it came so soon after another of the same photo that the two may have shared a read. */
    private double bytesOf(LoadRun run, Predicate<Send> kind) {
        Map<String, Long> sizes =
                rig.corpus().objects().stream().collect(Collectors.toMap(MediaObject::name, MediaObject::bytes));
        Map<String, Duration> cachedUntil = new HashMap<>();
        long bytes = 0;
        for (Send send : run.sends().stream()
                .filter(kind)
                .sorted(Comparator.comparing(Send::ended))
                .toList()) {
            String photo = ((MediaCall) send.call()).request().job().source();
            if (send.ended().compareTo(cachedUntil.getOrDefault(photo, Duration.ZERO)) >= 0) {
                bytes += Objects.requireNonNull(sizes.get(photo));
                cachedUntil.put(photo, send.ended().plus(EVICTION_INTERVAL));
            }
        }
        return (double) bytes;
    }

    private double sumOfTerms() {
        return rig.nodes().stream()
                .flatMap(node -> node.send("GET", "/metrics").text().lines())
                .filter(line -> line.startsWith(TERMS_GAUGE))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
    }
}
