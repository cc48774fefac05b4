package dev.driftwood.lab.bench;

import static java.util.stream.Collectors.toMap;

import dev.driftwood.base.Deadline;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.ClusterPopulator;
import dev.driftwood.lab.client.DedicatedConnections;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.Cores;
import dev.driftwood.lab.load.Call;
import dev.driftwood.lab.media.Corpus;
import dev.driftwood.lab.media.Job;
import dev.driftwood.lab.media.MediaObject;
import dev.driftwood.lab.media.Mix;
import dev.driftwood.lab.media.MixSpec;
import dev.driftwood.lab.media.References;
import dev.driftwood.lab.network.LinkRate;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster with the shipped functions and a new corpus in it, and the native build's times and outputs beside it. */
public final class BenchmarkCluster {
    private static final String OUTPUT_BUCKET = "media-outputs";
    /** Storing and warming up are not measured, and would take long through thin uplinks. */
    private static final LinkRate FAST_UPLINK = LinkRate.parse("10gbit");

    private static final Duration EVICTION_INTERVAL = Duration.ofMillis(500);

    private final BenchmarkPlan plan;
    private final @Nullable LocalCluster lab;
    private final List<NodeClient> nodes;
    private final int cores;
    private final Corpus corpus;
    private final References references;
    private final BenchmarkTrials trials;

    private BenchmarkCluster(
            BenchmarkPlan plan, @Nullable LocalCluster lab, List<NodeClient> nodes, int cores, Corpus corpus) {
        this.plan = plan;
        this.lab = lab;
        this.nodes = nodes;
        this.cores = cores;
        this.corpus = corpus;
        plan.progress().accept("timing the native codecs");
        var direct =
                new References(corpus, plan.checkout().map(OtherCheckout::root).orElseGet(Checkout::root));
        boolean reuses = lab != null && !"off".equals(lab.spec().settings().get("reuse"));
        this.references = (reuses ? direct.withReuse() : direct)
                .timeRepeatedly(
                        new Mix(corpus, plan.mix()).shares().keySet(),
                        Deadline.after(plan.timing().measure()));
        this.trials =
                new BenchmarkTrials(plan, cores, () -> Optional.ofNullable(lab).map(KernelCounters::of));
    }

    public static <R> R onLab(BenchmarkPlan plan, ClusterSpec spec, Function<BenchmarkCluster, R> benchmark) {
        return onLab(plan, spec, _ -> {}, benchmark);
    }

    /**
     * Runs a benchmark on a new cluster on this host. The native codecs run on the nodes' cores, and the load on the
     * others.
     *
     * @param layOut may add nodes, before any starts
     */
    public static <R> R onLab(
            BenchmarkPlan plan,
            ClusterSpec spec,
            Consumer<LocalCluster> layOut,
            Function<BenchmarkCluster, R> benchmark) {
        Cores all = Cores.allowed();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> tidy(plan)));
        try (var lab = LocalCluster.create(plan.folder().resolve("cluster"), spec)) {
            plan.checkout().ifPresentOrElse(OtherCheckout::build, lab::precompileShippedFunctions);
            layOut.accept(lab);
            Cores spare = lab.spareCores();
            Cores ofNodes = lab.nodeCores();
            Corpus corpus = makeCorpus(plan);
            ofNodes.pinThisProcess();
            var rig = new BenchmarkCluster(
                    plan,
                    lab,
                    lab.describe().clients().stream()
                            .map(node -> DedicatedConnections.to(node.url(), node.token()))
                            .toList(),
                    ofNodes.count(),
                    corpus);
            (spare.count() > 0 ? spare : all).pinThisProcess();

            plan.progress().accept("starting " + lab.nodes().size() + " nodes on " + ofNodes.count() + " cores");
            Map<String, String> caches = rig.cacheSettings(spec);
            if (plan.checkout().isPresent()) {
                ClusterSpec withCaches = spec;
                for (var cache : caches.entrySet()) {
                    withCaches = withCaches.withSetting(cache.getKey(), cache.getValue());
                }
                plan.checkout().get().up(lab.dir(), withCaches, all);
            } else {
                lab.nodes().forEach(node -> caches.forEach(node::setSetting));
                lab.start();
            }
            rig.stock();
            return benchmark.apply(rig);
        } finally {
            all.pinThisProcess();
            tidy(plan);
        }
    }

    /** On a running cluster with so many cores in all. The native codecs run here, so this host should be alike. */
    public static <R> R onCluster(
            BenchmarkPlan plan, List<NodeClient> nodes, int cores, Function<BenchmarkCluster, R> benchmark) {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> tidy(plan)));
        try {
            var rig = new BenchmarkCluster(plan, null, nodes, cores, makeCorpus(plan));
            rig.stock();
            return benchmark.apply(rig);
        } finally {
            tidy(plan);
        }
    }

    public BenchmarkPlan plan() {
        return plan;
    }

    public LocalCluster lab() {
        if (lab == null) {
            throw new CommandException("this benchmark needs a lab on this host");
        }
        return lab;
    }

    public List<NodeClient> nodes() {
        return nodes;
    }

    public Corpus corpus() {
        return corpus;
    }

    public References references() {
        return references;
    }

    public BenchmarkTrials trials() {
        return trials;
    }

    /** The plan's own mix. */
    public Traffic traffic() {
        return traffic(plan.mix());
    }

    public Traffic traffic(MixSpec spec) {
        var mix = new Mix(corpus, spec);
        references.prepare(mix.shares().keySet());
        return new Traffic(nodes, random -> new MediaCall(mix.next(random, newOutput()), references));
    }

    /** A call with an output of its own. */
    public Call call(Job job, int liveStateKib) {
        return new MediaCall(job.to(newOutput(), liveStateKib), references);
    }

    /** Searches for the goodput of the plan's mix. */
    public double capacity() {
        return trials.goodput(
                        "", traffic(), trials.saturate("saturate", traffic()).correctPerSecond())
                .map(LoadRun::correctPerSecond)
                .orElseThrow(() ->
                        new CommandException("the cluster kept up at no rate, so it has no capacity; give --capacity"));
    }

    /** What one node may keep of objects that it does not hold. */
    public long cacheBytes() {
        return Math.round(corpus.bytes() * plan.cacheShare());
    }

    public Duration meanNativeCpu() {
        return references.meanNativeCpu(new Mix(corpus, plan.mix()));
    }

    public void warmUp(Traffic traffic) {
        throughFastLinks(() -> trials.warmUp(traffic));
    }

    /**
     * Does the work while the nodes' objects are evicted from the page cache again and again. A lab's corpus would soon be
     * all in that cache, whereas a real one is vast.
     */
    public <R> R fromDisk(Supplier<R> work) {
        var isDone = new AtomicBoolean();
        List<LabNode> all = lab().nodes();
        return Parallel.alongside(
                () -> {
                    try {
                        return work.get();
                    } finally {
                        isDone.set(true);
                    }
                },
                () -> {
                    while (!isDone.get()) {
                        Deadline next = Deadline.after(EVICTION_INTERVAL);
                        all.forEach(LabNode::evictObjects);
                        next.pause(EVICTION_INTERVAL);
                    }
                });
    }

    /** Stores these files of the corpus's folder, each as a new version that no node has cached. */
    public void store(List<String> names) {
        store(names.stream().collect(toMap(name -> name, corpus.folder()::resolve)));
    }

    public void store(Map<String, Path> files) {
        throughFastLinks(() -> new ClusterPopulator(nodes).store(files));
    }

    /** Copies on disk and objects in memory share the allowance equally. A cache that the spec sizes is outside it. */
    private Map<String, String> cacheSettings(ClusterSpec spec) {
        List<String> caches = Stream.of("store.cache", "store.read_cache")
                .filter(name -> !spec.settings().containsKey(name))
                .filter(name -> plan.checkout().map(other -> other.knows(name)).orElse(true))
                .toList();
        long kib = cacheBytes() / 1024 / Math.max(1, caches.size());
        return caches.stream().collect(toMap(name -> name, _ -> kib == 0 ? "0" : kib + "k"));
    }

    public BenchmarkConditions conditions() {
        boolean apart = lab == null
                ? nodes.stream().noneMatch(node -> node.url().getHost().matches("127\\..*|localhost"))
                : lab.spec().cores() != null && lab.spareCores().count() > 0;
        List<String> died = Optional.ofNullable(lab).stream()
                .flatMap(cluster -> cluster.nodes().stream())
                .filter(node -> !node.isRunning())
                .map(LabNode::name)
                .toList();
        return new BenchmarkConditions(
                plan.corpus(),
                corpus.bytes(),
                plan.mix(),
                lab == null ? null : lab.spec(),
                cores,
                apart,
                trials.isSteady(),
                died);
    }

    private void stock() {
        plan.progress().accept("deploying the functions, and storing " + (corpus.bytes() >> 20) + " MiB");
        var stocking = new ClusterPopulator(nodes);
        if (plan.checkout().isEmpty()) {
            throughFastLinks(() -> stocking.deploy(Checkout.shippedFunctions()));
        }
        stocking.createBucket(OUTPUT_BUCKET);
        stocking.createBucket(Corpus.BUCKET);
        store(corpus.objects().stream().map(MediaObject::name).toList());
    }

    private void throughFastLinks(Runnable work) {
        Optional<LinkRate> usual =
                Optional.ofNullable(lab).map(cluster -> cluster.spec().uplink());
        usual.ifPresent(_ -> lab().setUplink(FAST_UPLINK));
        work.run();
        usual.ifPresent(rate -> lab().setUplink(rate));
    }

    public static String newOutput() {
        return OUTPUT_BUCKET + "/" + UUID.randomUUID();
    }

    private static Corpus makeCorpus(BenchmarkPlan plan) {
        plan.progress()
                .accept("making " + plan.corpus().objects() + " objects from seed "
                        + plan.corpus().seed());
        Path kept = plan.keptCorpora();
        return kept == null
                ? Corpus.generate(plan.corpus(), plan.folder().resolve("corpus"))
                : Corpus.kept(plan.corpus(), kept.toAbsolutePath());
    }

    /** Ends the local cluster, and removes the gigabytes, even after a Ctrl-C. */
    private static void tidy(BenchmarkPlan plan) {
        Path dir = plan.folder().resolve("cluster");
        if (LocalCluster.existsIn(dir)) {
            LocalCluster cluster = LocalCluster.open(dir);
            cluster.close();
            cluster.discard();
        }
        Folders.delete(plan.folder().resolve("corpus"));
    }
}
