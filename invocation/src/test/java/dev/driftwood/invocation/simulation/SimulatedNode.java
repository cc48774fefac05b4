package dev.driftwood.invocation.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Budget;
import dev.driftwood.base.load.AdmissionController;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.SimulatedGateway;
import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.attempt.AttemptCommitter;
import dev.driftwood.invocation.attempt.EffectHandler;
import dev.driftwood.invocation.attempt.Feature;
import dev.driftwood.invocation.attempt.Forks;
import dev.driftwood.invocation.attempt.StoreEffects;
import dev.driftwood.invocation.commit.CommitCoordinator;
import dev.driftwood.invocation.home.EarlyRunKeeper;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.HomeTransactionDecider;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.InvocationDeadline;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.home.InvocationRecovery;
import dev.driftwood.invocation.home.PendingSubmission;
import dev.driftwood.invocation.home.RecordRetention;
import dev.driftwood.invocation.home.SecondSends;
import dev.driftwood.invocation.home.TransactionRecovery;
import dev.driftwood.invocation.home.UnavailableShardRefusals;
import dev.driftwood.invocation.home.Uptime;
import dev.driftwood.invocation.host.ContestedFunctions;
import dev.driftwood.invocation.host.ExcusedAttempts;
import dev.driftwood.invocation.host.GatewayNode;
import dev.driftwood.invocation.host.InvocationAdmission;
import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.placement.FunctionProfiles;
import dev.driftwood.invocation.placement.HotObjects;
import dev.driftwood.invocation.placement.PlacementDecision;
import dev.driftwood.invocation.wire.Acceptance;
import dev.driftwood.invocation.wire.Blocked;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.PackedEarlyStart;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.TaskReport;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.invocation.workflow.WorkflowFeature;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.liveness.ShardCircuitBreaker;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.heat.ObjectHeat;
import dev.driftwood.store.object.StoreException;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One life of a node: the real admission, effect handler and recovery, on simulated time, with placement left to chance. */
final class SimulatedNode implements InvocationRecovery.Runner, GatewayNode {
    private static final Duration NAP = Duration.ofMillis(100);
    private static final int MAX_NAPS = 70;
    private static final List<Duration> WAITS =
            List.of(Duration.ZERO, Duration.ofSeconds(1), InvocationDeadline.PROMISED_ANSWER);

    final Timeline.Life life = new Timeline.Life();
    final EarlyRunKeeper keeper;

    private final Simulation world;
    private final SimulatedCores cores;
    private final InvocationAdmission admission;
    private final ShardCircuitBreaker breaker;
    private final UnavailableShardRefusals blockedSends;
    private final HomeClient homes;
    private final SecondSends secondSends;
    private final SimulatedGateway gateway;
    private final SimulatedStore store;
    private final SimulatedTasks forkedTasks;
    private final EffectHandler handler;
    private final InvocationRecovery.Surroundings surroundings;
    private final Map<ShardId, InvocationRecovery> recoveries = new HashMap<>();
    private final Map<Long, PendingSubmission> sends = new HashMap<>();
    private final List<Attempt> attempts = new ArrayList<>();
    private final Set<Attempt> cancelled = new HashSet<>();
    private final ContestedFunctions contested = new ContestedFunctions();
    private final ExcusedAttempts excused = new ExcusedAttempts();
    private long computingCallSentAt;

    SimulatedNode(Simulation world) {
        this.world = world;
        Executor tasks = task -> world.time.spawn(life, task);
        var meters = new CompositeMeterRegistry();
        var controller = new AdmissionController(SimulatedCores.COUNT, () -> Duration.ZERO, world.time::nanos);
        cores = new SimulatedCores(world.time);
        admission = new InvocationAdmission(
                controller,
                isShort -> isShort ? Duration.ZERO : cores.waitForOne(),
                () -> true,
                new HotObjects(new ObjectHeat(world.time::nanos)),
                meters);
        breaker = new ShardCircuitBreaker(new Shards());
        blockedSends = new UnavailableShardRefusals(breaker);
        homes = new HomeClient(
                world.homes.from(life),
                RecordRetention.DEFAULT,
                world.network::believedShardOf,
                new Budget("entries", Integer.MAX_VALUE),
                world.time,
                new SimulatedHolders(world));
        keeper = new EarlyRunKeeper(
                homes, key -> Optional.of(world.tables.live(world.network.shardOf(key), false)), tasks);
        // The first nodes have been up for long.
        keeper.hold(
                world.network.shards(),
                world.nodes[world.nodes.length - 1] == null
                        ? -EarlyRunKeeper.SURE_AFTER.toNanos()
                        : world.time.nanos());
        secondSends = new SecondSends(homes, world.time);
        gateway = new SimulatedGateway(homes, breaker, this, tasks, world.time);
        store = new SimulatedStore(world, new HomeTransactionDecider(homes, breaker), tasks);
        var effects = new StoreEffects(store, breaker, new Budget("reads", 1 << 20));
        var coordinator =
                new CommitCoordinator(homes, this::claim, store, breaker, world.time, world.random::nextLong, tasks);
        forkedTasks = new SimulatedTasks(world, this::run);
        handler = new EffectHandler(
                this::choose,
                this::ship,
                this::compute,
                effects,
                new AttemptCommitter(coordinator, effects),
                new Forks(forkedTasks),
                (_, _, _) -> {},
                new WorkflowFeature(Feature.NONE, store, world.wallClock(), world.wallClock()::millis, _ -> {
                    throw new AssertionError("a simulated workflow only appends, so it replaces no output");
                }));
        Instant bootedAt = world.bootedAt;
        surroundings = new InvocationRecovery.Surroundings(
                homes,
                new TransactionRecovery(homes, store.commits(), world.time),
                _ -> {
                    throw new AssertionError("no simulated invocation is from an earlier format");
                },
                breaker,
                this,
                () -> new Uptime(bootedAt, Instant.EPOCH, Instant.EPOCH.plusNanos(world.time.nanos())),
                this::announce,
                tasks,
                world.time::nanos);
    }

    boolean isAwake() {
        return !life.killed && life.pausedUntil <= world.time.nanos();
    }

    boolean hasAttempts() {
        return !attempts.isEmpty();
    }

    void tick() {
        breaker.tick();
        keeper.hold(world.network.shards(), world.time.nanos());
        attempts.forEach(Attempt::extendTurns);
        if (world.workload == Workload.HELD_BACK) {
            beat();
            world.time.after(Simulation.TICK.dividedBy(2), this::beat);
        }
    }

    /** A real node does this twice in each of the simulation's ticks. */
    private void beat() {
        contested.review(attempts, world.time.nanos());
        attempts.forEach(this::reportIfDue);
    }

    private void reportIfDue(Attempt attempt) {
        if (world.workload == Workload.HELD_BACK && !attempt.isAccepted() && !cancelled.contains(attempt)) {
            attempt.earlyStart()
                    .review(contested.holdsBack(attempt), contested.awaitsCommit(attempt))
                    .ifPresent(word -> world.time.spawn(life, () -> tellGateway(attempt, word)));
        }
    }

    void spend(Duration cpu) {
        cores.spend(cpu, computingCallSentAt);
    }

    /** For a client or a leader, who leaves it at that if a shard does not answer. */
    void useStore(Consumer<SimulatedStore> work) {
        world.time.spawn(life, () -> {
            try {
                work.accept(store);
            } catch (StoreException _) {
                // Whatever it has read or written by then is in the history.
            }
        });
    }

    /** @param ifRefused runs if the client is told that this send will never run */
    void send(Request request, Runnable ifRefused) {
        world.time.spawn(life, () -> {
            var send = new PendingSubmission(homes, request, () -> Duration.ZERO);
            sends.put(request.getSeed(), send);
            if (isRefused(send)) {
                world.record.refused(request);
                ifRefused.run();
            }
        });
    }

    /** Unless the real submitter has it, its gateway's patience is left to chance. */
    private boolean isRefused(PendingSubmission send) {
        long sentAt = world.time.nanos();
        Request request = send.request();
        KeyHash home = InvocationIds.homeOf(request.getId());
        Optional<Blocked> knownObstacle = blockedSends.obstacleOf(request);
        if (breaker.isOpen(home) || (knownObstacle.isEmpty() && !isAdmitted(request))) {
            return true;
        }
        try {
            if (knownObstacle.isPresent()) {
                send.withdraw(knownObstacle.get());
            } else if (world.workload == Workload.HELD_BACK) {
                return submit(request, sentAt).isEmpty();
            } else if (!wouldStartEarly()
                    || (world.countsEarlyRuns && !secondSends.countEarlyRun(send, isHeldBack(request)))) {
                send.acceptThenRun(this);
            } else {
                PackedEarlyStart terms = send.termsOfItsAttempt(world instanceof Storm);
                startEarly(request, Duration.ZERO, terms);
                world.time.sleep(world.network.upTo(Duration.ofSeconds(2)));
                send.acceptThenRun(this);
                awaitHome(send);
                if (!send.isAwaitingHome() && PendingSubmission.isRunnable(send.verdict())) {
                    startEarly(request, Duration.ZERO, terms);
                }
            }
            send.obstacle().ifPresent(obstacle -> blockedSends.remember(request, obstacle));
            if (!send.isAwaitingHome()
                    && send.verdict().getGranted()
                    && send.verdict().getEntry().hasEnding()) {
                admission.learnFrom(send.verdict().getEntry());
            }
            return !send.isAwaitingHome() && !send.verdict().hasEntry();
        } catch (HomeUnreachable e) {
            var _ = breaker.probe(home);
            return !e.mayApply();
        } finally {
            if (!send.mayBeRunning() && !world.gatewaysBySeed.containsKey(request.getSeed())) {
                admission.forget(request);
            }
        }
    }

    /** Only its gateway knows the send. */
    private void announce(Entry ended) {
        Arrays.stream(world.nodes)
                .filter(node -> node.sends.containsKey(ended.getRequest().getSeed()))
                .forEach(gateway -> gateway.admission.learnFrom(ended));
        world.record.answered(ended);
        Optional.ofNullable(world.gatewaysBySeed.get(ended.getRequest().getSeed()))
                .ifPresent(to -> to.announce(ended));
    }

    private boolean isHeldBack(Request request) {
        String code = request.getCode().getHash();
        return contested.isContested(code) || contested.hasRivals(code);
    }

    private boolean wouldStartEarly() {
        return world.workload != Workload.ACCEPTED_FIRST && !world.random.nextBoolean();
    }

    Optional<Entry> submit(Request request, long sentAt) throws HomeUnreachable {
        world.gatewaysBySeed.put(request.getSeed(), new SimulatedSends(world, life, gateway.sends()));
        Duration wait = world instanceof Storm ? WAITS.get(world.random.nextInt(WAITS.size())) : WAITS.getLast();
        Optional<Entry> reply = gateway.submit(request, sentAt, wait, world.countsEarlyRuns, obstacle -> {
            if (!obstacle.getIsOverloaded()) {
                blockedSends.remember(request, obstacle);
            }
        });
        reply.filter(Entry::hasEnding).ifPresent(world.record::answered);
        return reply;
    }

    @Override
    public void startHedge(Request request, Duration age, PackedEarlyStart terms, NodeId avoided) {
        startEarly(request, age, terms);
    }

    @Override
    public void learnFrom(Entry ended) {
        admission.learnFrom(ended);
    }

    @Override
    public void forget(Request request) {
        admission.forget(request);
    }

    @Override
    public boolean isInBurst(Request request) {
        return world.random.nextBoolean();
    }

    @Override
    public boolean hasRivals(String code) {
        return contested.hasRivals(code);
    }

    @Override
    public void startEarly(Request request, Duration age, PackedEarlyStart terms) {
        begin(Attempt.beginEarly(request, here(), age, terms));
    }

    @Override
    public boolean isCrowdedBy(String code) {
        return contested.isContested(code);
    }

    private boolean isAdmitted(Request request) {
        return admission.admit(request, false) || world instanceof SteadyCalls;
    }

    private Optional<Acceptance> claim(Request request, FirstStep first) {
        SimulatedSends real = world.gatewaysBySeed.get(request.getSeed());
        if (real != null) {
            return real.claim(request, first);
        }
        world.time.sleep(world.network.latency());
        for (SimulatedNode gateway : world.nodes) {
            PendingSubmission send = gateway.sends.get(request.getSeed());
            if (send != null
                    && world.sabotage == Sabotage.LET_THE_HOLDER_PROPOSE_ACCEPTANCE
                    && first.getEnd().getKeysCount() > 0) {
                return Optional.of(new PendingSubmission(homes, send.request(), () -> Duration.ZERO).claim(first));
            } else if (send != null && gateway.isAwake() && !world.network.loses()) {
                awaitHome(send);
                return send.isAwaitingHome()
                        ? Optional.empty()
                        : Optional.of(send.claim(first)).filter(_ -> !world.network.loses());
            }
        }
        return Optional.empty();
    }

    /** A simulated thread may wait only by sleeping. */
    private void awaitHome(PendingSubmission send) {
        for (int naps = 0; naps < MAX_NAPS && send.isAwaitingHome(); naps++) {
            world.time.sleep(NAP);
        }
    }

    void review(Replica replica) {
        try {
            recovery((ShardId) replica.group()).review(replica);
        } catch (NotApplied e) {
            throw new AssertionError(e);
        }
    }

    private void excuseTo(SimulatedNode holder) {
        List<NodeId> everyone = IntStream.range(0, world.nodes.length)
                .mapToObj(i -> new NodeId("node", i))
                .toList();
        for (ExcusedAttempts.Notice notice : excused.undelivered(_ -> everyone)) {
            if (world.nodes[(int) notice.holder().disk()] == holder) {
                holder.recoveries.values().forEach(recovery -> recovery.heardExcused(notice.number()));
                excused.delivered(notice);
            }
        }
    }

    void reportTo(SimulatedNode holder) {
        excuseTo(holder);
        for (Attempt attempt : attempts) {
            if (attempt.task().isPresent()) {
                var _ = holder == this && forkedTasks.report(attempt, TaskReport.newBuilder());
            } else if (attempt.isAccepted()) {
                for (ShardId home : world.network.shards()) {
                    boolean goesOn = holder.recovery(home).heardFrom(attempt.number());
                    assertThat(goesOn || world.record.hasEnded(attempt.request()))
                            .as("only the attempts of an ended invocation are stopped")
                            .isTrue();
                    if (!goesOn) {
                        cancel(attempt);
                    }
                }
            } else if (holder == this && world.workload != Workload.HELD_BACK && !attempt.waitsForKey()) {
                world.time.spawn(life, () -> tellGateway(attempt, FirstStep.getDefaultInstance()));
            }
        }
    }

    private void tellGateway(Attempt attempt, FirstStep word) {
        if (world.reportDelay.isPositive()) {
            world.time.sleep(world.network.upTo(world.reportDelay));
        }
        claim(attempt.request(), word).ifPresent(acceptance -> {
            if (acceptance.hasNumber()) {
                attempt.acceptedAs(InvocationNumber.of(acceptance.getNumber()));
            } else {
                cancel(attempt);
            }
        });
    }

    /** In other workloads it goes on, as if it had not heard. */
    private void cancel(Attempt attempt) {
        if (world.workload == Workload.HELD_BACK) {
            cancelled.add(attempt);
        }
    }

    @Override
    public Duration usualCpu(String code) {
        // Only a function that is known to compute is hedged.
        return world instanceof Storm && world.workload == Workload.HELD_BACK
                ? Duration.ofNanos(1)
                : admission.usualCpu(code);
    }

    @Override
    public boolean admitRetry(Duration cpu) {
        return admission.admitRetry(cpu);
    }

    @Override
    public void start(Verdict granted, Duration timeLeft) {
        begin(Attempt.begin(granted, here()).within(timeLeft));
    }

    private void begin(Attempt attempt) {
        if (attempt.request().hasStep()) {
            world.time.spawn(life, () -> {
                try {
                    run(attempt, afresh(attempt));
                } catch (StoreException _) {
                    // It could not read its state, and its home will notice the silence.
                }
            });
        } else if (!world.isPoison(attempt.request())) {
            run(attempt, firstStepOf(attempt.request()));
        }
    }

    private Step afresh(Attempt attempt) {
        return attempt.request().hasStep()
                ? handler.start(attempt, new ScriptedWorkflow.Program(world.random), RunSupervisor.UNBOUNDED)
                : handler.turn(attempt, () -> firstStepOf(attempt.request()));
    }

    private Step firstStepOf(Request request) {
        List<String> keys = List.of(request.getArguments().split(" "));
        return ScriptedFunction.start(request.getId(), keys, world.random.nextLong());
    }

    private void run(Attempt attempt, Step step) {
        attempts.add(attempt);
        attempt.announceThrough(this::announce);
        attempt.cancelledWhen(() -> cancelled.contains(attempt));
        reportIfDue(attempt);
        world.time.spawn(life, () -> {
            handler.run(attempt, step, () -> afresh(attempt)).ifPresent(this::announce);
            attempts.remove(attempt);
            if (attempt.isAccepted() && attempt.hasMetSilence()) {
                excused.add(attempt.number());
            }
        });
    }

    private PlacementDecision choose(Effect effect, Continuation rest, AttemptTrace attemptTrace) {
        var node = new NodeId("node", world.random.nextInt(world.nodes.length));
        return world.random.nextBoolean() && attemptTrace.mayGoTo(node)
                ? new PlacementDecision.At(node)
                : PlacementDecision.HERE;
    }

    private boolean ship(NodeId to, Attempt attempt, Continuation rest) {
        world.time.sleep(world.network.latency());
        SimulatedNode receiver = world.nodes[(int) to.disk()];
        if (receiver.life.killed || world.network.loses()) {
            return false;
        }
        var step = new Step.Yielded(
                rest instanceof ScriptedWorkflow member ? member.effect() : ((ScriptedFunction) rest).effect(), rest);
        receiver.run(Attempt.unpack(attempt.pack(), rest.encodedBytes(), here()), step);
        if (receiver.isAwake() && !world.network.loses()) {
            return true;
        }
        attempt.beforeCopying();
        return false;
    }

    private Step compute(Attempt attempt, Supplier<Step> guest) {
        computingCallSentAt = attempt.journey().sentAtNanos();
        world.compute(this);
        return guest.get();
    }

    private InvocationRecovery recovery(ShardId home) {
        return recoveries.computeIfAbsent(home, _ -> new InvocationRecovery(home, surroundings));
    }

    private final class Shards implements ShardCircuitBreaker.Shards {
        @Override
        public ShardId shardFor(KeyHash key) {
            return world.network.shardOf(key);
        }

        @Override
        public List<KeyHash> keysInDoubt() {
            return world.network.shards().stream()
                    .map(shard -> new KeyHash(world.network.rangeOf(shard).first()))
                    .toList();
        }

        @Override
        public boolean looksGone(ShardId shard) {
            return world.looksDown(shard);
        }

        @Override
        public boolean needsSlowDisk(ShardId shard) {
            return world.network.needsSlowDisk(shard);
        }

        @Override
        public Duration commandTime(ShardId shard) {
            return world.network.commandTime(life, shard);
        }

        @Override
        public Duration outage(ShardId shard) {
            return hasLeader(shard) ? Duration.ZERO : world.network.outageOf(shard);
        }

        @Override
        public boolean hasLeader(ShardId shard) {
            return world.sabotage == Sabotage.IGNORE_DEAD_SHARDS || world.network.hasLeader(shard);
        }
    }

    /** It remembers nothing of functions, or the first that went on after an append would keep all others out of lines. */
    private AttemptTrace.Stop here() {
        return new AttemptTrace.Stop("node", new FunctionProfiles(), _ -> {}, world.time);
    }
}
