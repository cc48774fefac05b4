package dev.driftwood.invocation;

import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.FatalError;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.base.load.AdmissionController;
import dev.driftwood.invocation.attempt.AttemptCommitter;
import dev.driftwood.invocation.attempt.EffectHandler;
import dev.driftwood.invocation.attempt.Forks;
import dev.driftwood.invocation.attempt.RenditionDependencies;
import dev.driftwood.invocation.attempt.StoreEffects;
import dev.driftwood.invocation.commit.CommitCoordinator;
import dev.driftwood.invocation.function.EngineChoice;
import dev.driftwood.invocation.function.FunctionService;
import dev.driftwood.invocation.function.Functions;
import dev.driftwood.invocation.home.EarlyRunKeeper;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.HomeTransactionDecider;
import dev.driftwood.invocation.home.InvocationDeadline;
import dev.driftwood.invocation.home.InvocationRecovery;
import dev.driftwood.invocation.home.RecordRetention;
import dev.driftwood.invocation.home.SecondSends;
import dev.driftwood.invocation.home.Standstills;
import dev.driftwood.invocation.home.TransactionRecovery;
import dev.driftwood.invocation.home.v37.V37Closing;
import dev.driftwood.invocation.home.v37.V37HomeMachine;
import dev.driftwood.invocation.host.AttemptExecutor;
import dev.driftwood.invocation.host.AttemptHeartbeats;
import dev.driftwood.invocation.host.AttemptLocator;
import dev.driftwood.invocation.host.BootTime;
import dev.driftwood.invocation.host.CompletionNotifier;
import dev.driftwood.invocation.host.ContinuationShipper;
import dev.driftwood.invocation.host.EarlyAttemptClaimService;
import dev.driftwood.invocation.host.EarlyRunService;
import dev.driftwood.invocation.host.ForkTaskRouter;
import dev.driftwood.invocation.host.HomeRecoverySupervisor;
import dev.driftwood.invocation.host.InvocationAdmission;
import dev.driftwood.invocation.host.MapBasedShardHealth;
import dev.driftwood.invocation.host.PeerLoadTable;
import dev.driftwood.invocation.host.ProgressWatch;
import dev.driftwood.invocation.host.RankClock;
import dev.driftwood.invocation.host.RankClockGossip;
import dev.driftwood.invocation.host.WaitingSends;
import dev.driftwood.invocation.host.WorkerPool;
import dev.driftwood.invocation.memory.CompilerMemory;
import dev.driftwood.invocation.memory.GuestMemoryPool;
import dev.driftwood.invocation.memory.SpillFolder;
import dev.driftwood.invocation.outside.OutsideClient;
import dev.driftwood.invocation.outside.OutsideFeature;
import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.placement.FunctionProfiles;
import dev.driftwood.invocation.placement.HotObjects;
import dev.driftwood.invocation.placement.PlacementPolicy;
import dev.driftwood.invocation.placement.SwitchablePlacement;
import dev.driftwood.invocation.rendition.CapturedOutputs;
import dev.driftwood.invocation.rendition.OpenedRenditions;
import dev.driftwood.invocation.rendition.Renderer;
import dev.driftwood.invocation.rendition.RenditionFeature;
import dev.driftwood.invocation.rendition.RenditionLoadView;
import dev.driftwood.invocation.rendition.RenditionOutputTransfer;
import dev.driftwood.invocation.rendition.Renditions;
import dev.driftwood.invocation.reuse.PrefixSharing;
import dev.driftwood.invocation.revival.LostWriteAudit;
import dev.driftwood.invocation.revival.RevivedHomeSurvey;
import dev.driftwood.invocation.statistics.InvocationStatistics;
import dev.driftwood.invocation.tracing.Tracing;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.workflow.WorkflowFeature;
import dev.driftwood.invocation.workflow.Workflows;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.ClusterSecret;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.Groups;
import dev.driftwood.replication.liveness.PeerSuspicion;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.Member;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.heat.ObjectHeat;
import dev.driftwood.store.outbox.Subscriptions;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Everything about functions on one node, wired together. Make it before the node's groups start. */
public final class InvocationService implements AutoCloseable {
    public static final int MEMORY_OVER_REUSE = 32;

    private static final int SPILL_OVER_MEMORY = 8;
    private static final Duration TICK = Duration.ofMillis(200);

    /** Most attempts end sooner, and so cost no heartbeat to their nodes. */
    private static final Duration WATCH_AFTER = Duration.ofMillis(400);

    /**
     * @param memoryBytes the budget for guest memory, continuations in transit, read buffers and waiting clients
     * @param compilerBytes what compilers may use before they borrow from that budget
     */
    public record Settings(
            PlacementPolicy placement,
            EngineChoice engine,
            boolean reuse,
            boolean intermediates,
            long memoryBytes,
            long compilerBytes,
            int cores,
            Path spillFolder,
            RecordRetention retention,
            Renditions.Settings renditions,
            Optional<Tracing.Settings> tracing) {}

    /** What it needs of the modules above. */
    public record Cluster(
            Transport transport,
            MapCache maps,
            PeerSuspicion liveness,
            Groups groups,
            ObjectStore store,
            AdmissionController admission,
            ClusterSecret secret) {}

    private final MonotonicClock clock = MonotonicClock.SYSTEM;
    private final ObjectHeat heat;
    private final AdmissionController controller;
    private final GuestMemoryPool guestMemoryPool;
    private final SwitchablePlacement placement;
    private final FunctionService functions;
    private final Invocations invocations;
    private final PeriodicTask audits;
    private final PeriodicTask surveys;
    private final Renditions renditions;
    private final StartUpPreloader warmUp;
    private final CallForwarder forwarder;
    private final Transport transport;
    private final WaitingSends sends;
    private final Standstills standstills;
    private final AttemptHeartbeats attemptHeartbeats;
    private final RankClockGossip rankGossip;
    private final Tracing tracing;
    private final InvocationStatistics statistics;
    private final WorkerPool workers;
    private final InvocationAdmission admission;
    private final ShardCircuitBreaker breaker;
    private final HomeRecoverySupervisor localHomes;
    private final int cores;
    private final RecordRetention retention;
    private final ScheduledExecutorService ticker = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("invocation-ticker").factory());
    private volatile BooleanSupplier isGettingReady = () -> true;
    private volatile boolean isWarm;

    public InvocationService(Settings settings, Cluster cluster, OutsideClient outside, MeterRegistry metrics)
            throws IOException {
        transport = cluster.transport();
        statistics = new InvocationStatistics(InstantSource.system(), metrics);

        long reuseBytes = settings.memoryBytes() / MEMORY_OVER_REUSE;
        var memory = new Budget("functions", settings.memoryBytes() - reuseBytes);
        workers = new WorkerPool(settings.cores());
        guestMemoryPool = new GuestMemoryPool(
                memory, new SpillFolder(settings.spillFolder(), SPILL_OVER_MEMORY * settings.memoryBytes()), workers);
        heat = cluster.store().heat();
        controller = cluster.admission();
        var functionProfiles = new FunctionProfiles();
        var peerLoadTable = new PeerLoadTable(
                transport, cluster.maps(), cluster.groups()::leader, cluster.liveness(), cluster.store(), workers);
        var earlyRuns = new EarlyRunService(transport, cluster.maps(), clock);
        var homes = new HomeClient(
                cluster.groups(),
                settings.retention(),
                key -> cluster.maps().current().shardFor(key),
                memory,
                clock,
                earlyRuns);
        var keeper = new EarlyRunKeeper(
                homes,
                key -> cluster.groups().replica(cluster.maps().current().shardFor(key)),
                Thread::startVirtualThread);
        earlyRuns.serve(keeper);
        standstills = homes.standstills();
        breaker = new ShardCircuitBreaker(
                new MapBasedShardHealth(cluster.maps(), cluster.liveness(), cluster.groups()::isWaitingForWitnesses));
        cluster.store().resolveTransactionsAt(new HomeTransactionDecider(homes, breaker));
        sends = new WaitingSends(homes, memory, clock, Thread::startVirtualThread);
        var claims = new EarlyAttemptClaimService(transport, sends);
        var store = new StoreEffects(cluster.store(), breaker, memory);
        admission = new InvocationAdmission(
                cluster.admission(),
                workers,
                () -> guestMemoryPool.hasRoom()
                        && workers.hasRoomToWait()
                        && store.hasRoomToWait(settings.cores(), settings.memoryBytes()),
                new HotObjects(heat),
                metrics);
        store.whenParked(admission::forget);
        var completionNotifier = new CompletionNotifier(transport, ended -> {
            admission.learnFrom(ended);
            statistics.countEnded(ended);
            sends.deliver(ended);
        });
        tracing = Tracing.of(settings.tracing(), transport.self().name());
        Consumer<Entry> announce = ended -> {
            tracing.export(ended);
            completionNotifier.announce(ended);
        };
        var tasks = new ForkTaskRouter(transport, memory);
        attemptHeartbeats = new AttemptHeartbeats(transport, cluster.maps(), claims, tasks, workers);
        var locator = new AttemptLocator(transport, attemptHeartbeats, workers, clock);
        var shipping = new ContinuationShipper(
                transport, cluster.liveness(), memory, peerLoadTable, functionProfiles, sends, locator, metrics);
        var drafts = new RenditionOutputTransfer(transport, memory);
        var coordinator = new CommitCoordinator(
                homes,
                claims,
                cluster.store(),
                breaker,
                clock,
                () -> ThreadLocalRandom.current().nextLong(),
                Thread::startVirtualThread);

        functions = new FunctionService(
                settings,
                cluster,
                homes,
                new CompilerMemory(settings.compilerBytes(), memory, cluster.store()::lendMemory),
                functionProfiles::retainOnly,
                metrics);
        var dependencies = new RenditionDependencies(store, functions.functions()::resolve);
        var reuse = new PrefixSharing(settings.reuse(), reuseBytes, transport, dependencies, metrics);
        var opened = new OpenedRenditions(settings.intermediates(), functions.functions());
        placement = new SwitchablePlacement(
                settings.placement(), new RenditionLoadView(peerLoadTable, transport.self(), opened::isCopiedHere));
        var ranks = new RankClock(clock, Instant.now());
        var handler = new EffectHandler(
                placement,
                shipping,
                workers,
                store,
                new AttemptCommitter(coordinator, store),
                new Forks(tasks),
                reuse,
                new WorkflowFeature(
                        new OutsideFeature(
                                outside,
                                admission::noteBeginsToWait,
                                new RenditionFeature(new CapturedOutputs(drafts, cluster.secret()), opened, store)),
                        cluster.store(),
                        InstantSource.system(),
                        ranks::millis,
                        new Workflows(cluster.groups(), InstantSource.system(), clock)::findingsOf));
        var host = new AttemptExecutor(
                new AttemptTrace.Stop(transport.self().name(), functionProfiles, effectCounter(metrics)),
                handler,
                functions.modules(),
                guestMemoryPool,
                admission,
                reuse,
                attemptHeartbeats,
                announce);
        rankGossip = new RankClockGossip(ranks, transport, () -> peersOf(cluster), clock);
        var lostWrites = new LostWriteAudit(
                cluster.groups()::replicas,
                cluster.maps()::current,
                cluster.store()::isLostInARevival,
                cluster.store().commits(),
                homes,
                clock);
        audits = new PeriodicTask("lost-writes", LostWriteAudit.INTERVAL, lostWrites);
        audits.start();
        surveys = new PeriodicTask(
                "revived-homes",
                RevivedHomeSurvey.INTERVAL,
                new RevivedHomeSurvey(
                        cluster.groups()::replicas,
                        cluster.maps()::current,
                        () -> Subscriptions.idsIn(cluster.store()
                                .catalog()
                                .latest(Deadline.after(clock, InvocationDeadline.CALL_PATIENCE))),
                        cluster.store().commits(),
                        homes,
                        clock,
                        Thread::startVirtualThread));
        surveys.start();
        invocations = new Invocations(
                new SendAdmission(
                        transport.self(),
                        functions.functions(),
                        breaker,
                        host,
                        memory,
                        tracing,
                        () -> isGettingReady.getAsBoolean(),
                        ranks,
                        clock),
                new Submitter(
                        homes,
                        breaker,
                        host,
                        sends,
                        statistics,
                        tracing,
                        new SpeculationBudget(),
                        new ProgressWatch(locator, peerLoadTable::hedgeRule, host::lag, clock),
                        new SecondSends(homes, clock),
                        clock),
                lostWrites::checked);
        var forwarding = new ForwardingService(
                transport, new AwaitedForwards(transport, clock), cluster.maps(), invocations, memory, clock);
        forwarder = new CallForwarder(invocations, forwarding, new HotObjects(heat)::firstHotIn, clock);
        forwarding.deliverTo(forwarder);
        renditions = new Renditions(
                settings.renditions(),
                settings.intermediates(),
                cluster,
                functions.functions(),
                new Renderer(invocations, drafts, metrics),
                dependencies,
                metrics);
        opened.takeFrom(renditions);
        warmUp = new StartUpPreloader(cluster.maps(), homes, functions);
        cores = settings.cores();
        retention = settings.retention();
        localHomes = new HomeRecoverySupervisor(
                cluster.groups(),
                transport,
                keeper,
                new InvocationRecovery.Surroundings(
                        homes,
                        new TransactionRecovery(homes, cluster.store().commits(), clock),
                        new V37Closing(homes, cluster.store().commits(), clock),
                        breaker,
                        host,
                        ranks.uptimeFromNow(Duration.between(BootTime.read(), Instant.now())),
                        announce,
                        Thread::startVirtualThread,
                        System::nanoTime));

        cluster.groups().register(new V37HomeMachine());
        shipping.deliverTo(host);
        tasks.startOn(host);
        measure(metrics, memory, workers);
        var _ = ticker.scheduleWithFixedDelay(this::tick, TICK.toNanos(), TICK.toNanos(), TimeUnit.NANOSECONDS);
    }

    public Invocations invocations() {
        return invocations;
    }

    public RecordRetention retention() {
        return retention;
    }

    public Renditions renditions() {
        return renditions;
    }

    public Functions functions() {
        return functions.functions();
    }

    /** The way in for clients' own calls. */
    public CallForwarder forwarder() {
        return forwarder;
    }

    /** New calls do not start here while the condition holds. It must not block. */
    public void refuseWhile(BooleanSupplier condition) {
        isGettingReady = condition;
    }

    /** See {@link StartUpPreloader#run}. Call it when this node's replicas are running, so that it takes no time from them. */
    public boolean preload() {
        return warmUp.run();
    }

    /** Whether the homes here have more invocations to run again, from before this node's start, than it has cores. */
    public boolean hasBacklog() {
        return localHomes.backlog() > cores;
    }

    /** Says that this node is ready. If it expects calls, it takes a few at first, and more as those end in time. */
    public void open(boolean expectsCalls) {
        if (expectsCalls) {
            controller.beginSlowStart();
        } else {
            controller.endSlowStart();
        }
        isWarm = true;
    }

    /** Takes no more attempts, and waits for those that are here to end or move on, so that none has to be run again. */
    public void finish(Deadline deadline) {
        admission.leave();
        deadline.await(() -> attemptHeartbeats.attemptsHere() == 0);
    }

    /** Until the node restarts. */
    public void usePlacement(PlacementPolicy policy) {
        placement.use(policy);
    }

    public ShardCircuitBreaker breaker() {
        return breaker;
    }

    public InvocationStatistics statistics() {
        return statistics;
    }

    /** Counts a client's send that was refused, unless no function has that name. */
    public void countRefusal(String function) {
        if (functions().lastKnown(function).isPresent()) {
            statistics.countRefused(function);
        }
    }

    /** Opens a second through this node, for each object that is hot. */
    public Map<String, Double> hotObjects() {
        return heat.hotObjects();
    }

    private void tick() {
        try {
            standstills.tick();
            attemptHeartbeats.send(clock.nanos());
            sends.findLostAttempts((node, age) ->
                    (age.compareTo(WATCH_AFTER) < 0 ? transport.stateOf(node) : transport.watch(node)).isLate());
            breaker.tick();
            rankGossip.tick();
            localHomes.review(isWarm);
        } catch (RuntimeException | Error e) {
            // A node that led homes and no longer watched them would leave invocations unanswered for ever.
            throw FatalError.stop("the recovery of invocations broke", e);
        }
    }

    private static List<NodeId> peersOf(Cluster cluster) {
        return cluster.maps().current().neighboursOf(cluster.transport().self()).stream()
                .map(Member::id)
                .toList();
    }

    private static Consumer<String> effectCounter(MeterRegistry metrics) {
        var counters = Counter.builder("driftwood.effects")
                .description("Effects that resumed here, by how the function and its bytes met. A run of reads is one")
                .withRegistry(metrics);
        List.of("local", "ship", "pull").forEach(placement -> counters.withTag("placement", placement));
        return placement -> counters.withTag("placement", placement).increment();
    }

    private void measure(MeterRegistry metrics, Budget memory, WorkerPool workers) {
        Gauge.builder("driftwood.attempts", attemptHeartbeats::attemptsHere)
                .description("Attempts that are running or parked on this node")
                .register(metrics);
        Gauge.builder("driftwood.continuations.parked", guestMemoryPool::parkedCount)
                .description("Continuations that wait here, in memory or on disk")
                .register(metrics);
        Gauge.builder("driftwood.shards.unreachable", breaker::shardsDown)
                .description("Shards that have not answered this node's probes for 5 s or more")
                .register(metrics);
        Gauge.builder("driftwood.function.memory", memory::usedBytes)
                .description("What functions have drawn from their budget")
                .baseUnit("bytes")
                .register(metrics);
        Gauge.builder("driftwood.function.backlog", () -> workers.waitFor(false).toMillis() / 1000.0)
                .description("How long a new function would wait for a core")
                .baseUnit("seconds")
                .register(metrics);
    }

    /** Attempts that are here are dropped. Their homes start them again elsewhere. */
    @Override
    public void close() {
        ticker.close();
        audits.close();
        surveys.close();
        renditions.close();
        attemptHeartbeats.cancelAll();
        functions.close();
        guestMemoryPool.close();
        tracing.close();
    }
}
