package dev.driftwood.lab.bench.scenario;

import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.BenchmarkPlan;
import dev.driftwood.lab.bench.BenchmarkTrials;
import dev.driftwood.lab.bench.LoadRun;
import dev.driftwood.lab.bench.MediaCall;
import dev.driftwood.lab.bench.Traffic;
import dev.driftwood.lab.bench.report.Finding;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.lab.load.Call;
import dev.driftwood.lab.load.RateSearch;
import dev.driftwood.lab.media.Job;
import dev.driftwood.lab.media.MediaObject;
import dev.driftwood.lab.media.Mix;
import dev.driftwood.lab.media.MixSpec;
import dev.driftwood.lab.media.References;
import dev.driftwood.lab.media.Request;
import dev.driftwood.tooling.Folders;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The mix while the cluster keeps each photo's intermediate. Every call has a size of its own, so no result can be reused, and
 * some are the first for their object. This is no goodput, which is measured without intermediates. It restarts the nodes to turn them on.
 */
final class DecodeOnce {
    private static final String ROW = "once";
    private static final double SHARE_OF_FIRST_READS = 0.03;
    private static final int SIDE_OVER_ITS_SPREAD = 10;

    /** New photos are stored before a run, for a cluster that is at most this fast. */
    private static final int MOST_CALLS_A_SECOND_A_CORE = 40;

    private static final int CALLS_READ_ONLY_ONCE = 120;

    private final BenchmarkCluster rig;
    private final BenchmarkTrials trials;
    private final Mix mix;
    private final int cores;
    private final References references;
    private final UnreadCopies copies;
    private final Map<Job, Integer> liveStates = new ConcurrentHashMap<>();
    private final SplittableRandom random;

    DecodeOnce(BenchmarkCluster rig) {
        this.rig = rig;
        trials = rig.trials();
        mix = new Mix(rig.corpus(), rig.plan().mix());
        cores = rig.conditions().cores();
        references = rig.references().withReuse();
        copies = new UnreadCopies(rig);
        random = new SplittableRandom(rig.plan().corpus().seed());
    }

    List<Finding> run() {
        List<LabNode> nodes = rig.lab().nodes();
        nodes.forEach(LabNode::stop);
        nodes.forEach(node -> node.setSetting("intermediates", "on").start());
        nodes.forEach(LabNode::awaitReady);
        rig.warmUp(new Traffic(rig.nodes(), drawn -> draw(drawn, UnaryOperator.identity())));
        readEveryPhoto();
        // A page that has yet to be written cannot be evicted.
        nodes.forEach(node -> Folders.forEachFile(
                node.renditionsDir(),
                file -> ExternalCommand.of("sync", file.toString()).run()));
        double keptBytes =
                nodes.stream().mapToLong(DecodeOnce::renditionBytesOf).sum();
        double photoBytes =
                rig.corpus().photos().stream().mapToLong(MediaObject::bytes).sum();
        Finding readOnlyOnce = readOnlyOnce();
        return List.of(
                Finding.atLeast(
                        ROW, "calls a second a core with 99% on time, each with a size of its own", rate() / cores, 20),
                Finding.of(
                        ROW, "% of one copy of the photos that their intermediates take", 100 * keptBytes / photoBytes),
                readOnlyOnce);
    }

    private void readEveryPhoto() {
        send(
                "first reads",
                rig.corpus().photos().stream()
                        .<Call>map(photo ->
                                new MediaCall(Mix.thumbnail(photo).to(BenchmarkCluster.newOutput(), 0), references))
                        .toList());
    }

    private double rate() {
        BenchmarkPlan.Timing timing = rig.plan().timing();
        double saturated = trials.saturate(
                        "once, saturate", trafficFor(MOST_CALLS_A_SECOND_A_CORE * cores, timing.measure()))
                .correctPerSecond();
        var search = new RateSearch(
                timing.probes(),
                rate -> keepsUp("once, probe", rate, timing.probe()),
                rate -> keepsUp("once, confirm", rate, timing.measure()));
        return saturated > 0 && search.around(saturated).isPresent()
                ? trials.runs().getLast().correctPerSecond()
                : 0;
    }

    private boolean keepsUp(String phase, double rate, Duration length) {
        return trials.keepsUp(phase, trafficFor(rate, length), rate, length);
    }

    /** The first reads are evenly spaced, and the copies for half as many again as are expected are stored now. */
    private Traffic trafficFor(double rate, Duration length) {
        int count = (int) Math.ceil(1.5 * SHARE_OF_FIRST_READS * rate * length.toSeconds()) + 1;
        Queue<Call> firstReads = new ConcurrentLinkedQueue<>(drawFirstReads(count));
        var calls = new AtomicLong();
        long spacing = Math.round(1 / SHARE_OF_FIRST_READS);
        return new Traffic(
                rig.nodes(),
                drawn -> calls.incrementAndGet() % spacing == 0
                        ? firstReads.remove()
                        : draw(drawn, UnaryOperator.identity()));
    }

    /** The direct calls keep nothing, so the same calls without that option are still the first for their photos. */
    private Finding readOnlyOnce() {
        List<CallOnACopy> calls = drawFirstReads(CALLS_READ_ONLY_ONCE);
        DoubleSupplier direct =
                () -> send("direct", calls.stream().map(this::direct).toList()).cpuMs();
        double directBeforeMs = direct.getAsDouble();
        double firstMs = send("read only once", calls).cpuMs();
        double directMs = (directBeforeMs + direct.getAsDouble()) / 2;
        return Finding.atMost(
                ROW,
                "a call's CPU if every photo is read only once, over a direct one's (%.1f ms, %.1f ms)"
                        .formatted(firstMs, directMs),
                firstMs / directMs,
                1.3);
    }

    private LoadRun send(String phase, List<? extends Call> calls) {
        Queue<Call> left = new ConcurrentLinkedQueue<>(calls);
        return trials.check(
                phase,
                trials.custom(
                        new Traffic(rig.nodes(), _ -> left.remove()), load -> load.fixedCount(cores, calls.size())));
    }

    private List<CallOnACopy> drawFirstReads(int count) {
        List<CallOnACopy> calls =
                Stream.generate(() -> draw(random, copies::of)).limit(count).toList();
        copies.store();
        return calls;
    }

    /** A job's live state goes round, so calls that happen to have one size still differ in their arguments. */
    private CallOnACopy draw(RandomGenerator drawn, UnaryOperator<String> storedAs) {
        Request usual = mix.next(drawn, "");
        Job job = usual.job().options().get("max_side") instanceof Integer side
                ? usual.job().with("max_side", side - drawn.nextInt(side / SIDE_OVER_ITS_SPREAD))
                : usual.job();
        MixSpec spec = rig.plan().mix();
        int live = liveStates.merge(
                job,
                usual.liveStateKib(),
                (last, _) -> last == spec.maxLiveStateKib() ? spec.minLiveStateKib() : last + 1);
        Request request =
                (isOfPhotos(job) ? job.of(storedAs.apply(job.source())) : job).to(BenchmarkCluster.newOutput(), live);
        return new CallOnACopy(request, job, references, rig.references().nativeCpu(usual.job()));
    }

    /** Nothing is kept of a clip or a sound, so every call for one is like the first. */
    private static boolean isOfPhotos(Job job) {
        return Set.of("thumbnail", "contact_sheet").contains(job.function());
    }

    private static long renditionBytesOf(LabNode node) {
        var bytes = new AtomicLong();
        Folders.forEachFile(
                node.renditionsDir(), file -> bytes.addAndGet(file.toFile().length()));
        return bytes.get();
    }

    private CallOnACopy direct(CallOnACopy call) {
        UnaryOperator<Job> direct = job -> isOfPhotos(job) ? job.with("direct", true) : job;
        Request sent = direct.apply(call.request().job())
                .to(BenchmarkCluster.newOutput(), call.request().liveStateKib());
        return new CallOnACopy(sent, direct.apply(call.checked()), references, call.nativeCpu());
    }
}
