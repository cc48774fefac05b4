package dev.driftwood.invocation.host;

import dev.driftwood.continuation.ContinuationBytes;
import dev.driftwood.continuation.InvalidContinuationException;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.attempt.EffectHandler;
import dev.driftwood.invocation.function.LoadedModule;
import dev.driftwood.invocation.function.ModuleLoader;
import dev.driftwood.invocation.home.InvocationRecovery;
import dev.driftwood.invocation.memory.GuestMemoryLease;
import dev.driftwood.invocation.memory.GuestMemoryPool;
import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.reuse.PrefixSharing;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.PackedEarlyStart;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.ShippedAttempt;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.wasm.InvalidModuleException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets attempts onto this node while it has room, and gives each a virtual thread that handles its effects. */
public final class AttemptExecutor implements InvocationRecovery.Runner, GatewayNode {
    private static final Logger log = LoggerFactory.getLogger(AttemptExecutor.class);

    private interface Opening {
        Step of(LoadedFunction function) throws InvalidContinuationException, InterruptedException;
    }

    private final AttemptTrace.Stop here;
    private final EffectHandler handler;
    private final ModuleLoader modules;
    private final GuestMemoryPool guestMemoryPool;
    private final InvocationAdmission admission;
    private final PrefixSharing sharing;
    private final AttemptHeartbeats attemptHeartbeats;
    private final Consumer<Entry> announce;

    public AttemptExecutor(
            AttemptTrace.Stop here,
            EffectHandler handler,
            ModuleLoader modules,
            GuestMemoryPool guestMemoryPool,
            InvocationAdmission admission,
            PrefixSharing sharing,
            AttemptHeartbeats attemptHeartbeats,
            Consumer<Entry> announce) {
        this.here = here;
        this.handler = handler;
        this.modules = modules;
        this.guestMemoryPool = guestMemoryPool;
        this.admission = admission;
        this.sharing = sharing;
        this.attemptHeartbeats = attemptHeartbeats;
        this.announce = announce;
    }

    /** Returns the send as it was admitted. */
    public Optional<Request> admit(Request send, Consumer<Duration> pause) {
        boolean isShared = sharing.covers(send);
        Request request = admission.classify(send, isShared);
        return Optional.of(request)
                .filter(_ -> admission.admit(request, isShared) && admission.confirm(request, pause));
    }

    public void noteWaitsElsewhere(Request admitted) {
        admission.noteWaitsElsewhere(admitted);
    }

    public boolean screensOut(Request send) {
        boolean isShared = sharing.covers(send);
        return admission.screensOut(admission.classify(send, isShared), isShared);
    }

    public boolean admitBackground(String code) {
        return admission.admitBackground(code);
    }

    public void countBackground(Request request) {
        admission.countBackground(request);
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
        return admission.isInBurst(InvocationAdmission.flowOf(request));
    }

    @Override
    public boolean isCrowdedBy(String code) {
        return attemptHeartbeats.isCrowdedBy(code);
    }

    @Override
    public boolean hasRivals(String code) {
        return attemptHeartbeats.hasRivals(code);
    }

    /** How long messages now wait for a thread. */
    public Duration lag() {
        return admission.schedulingDelay();
    }

    @Override
    public Duration usualCpu(String code) {
        return admission.usualCpu(code);
    }

    @Override
    public boolean admitRetry(Duration cpu) {
        return admission.admitRetry(cpu);
    }

    @Override
    public void start(Verdict granted, Duration timeLeft) {
        run(Attempt.begin(granted, here).within(timeLeft), granted.getEntry().getAttempts() == 1);
    }

    @Override
    public void startEarly(Request request, Duration age, PackedEarlyStart terms) {
        run(Attempt.beginEarly(request, here, age, terms), true);
    }

    @Override
    public void startHedge(Request request, Duration age, PackedEarlyStart terms, NodeId avoided) {
        LocalAttempt visit = visit(Attempt.beginEarly(request, here, age, terms));
        visit.attempt().journey().avoid(avoided);
        welcome(visit, function -> handler.start(visit.attempt(), function, visit.lodger()));
    }

    private void run(Attempt attempt, boolean isFirst) {
        LocalAttempt visit = visit(attempt);
        welcome(visit, function -> sharing.start(attempt, isFirst, runner(visit, function)));
    }

    private PrefixSharing.Runner runner(LocalAttempt visit, LoadedFunction function) {
        return new PrefixSharing.Runner(
                function,
                visit.lodger(),
                guest -> handler.turn(visit.attempt(), guest),
                () -> handler.start(visit.attempt(), function, visit.lodger()),
                () -> handler.inputsOf(visit.attempt(), true));
    }

    /** Takes over an attempt from another node, unless there is no room for it. */
    boolean receive(ShippedAttempt shipped, ByteBuffer continuation) {
        int bytes = continuation.remaining();
        LocalAttempt visit = visit(Attempt.unpack(shipped, bytes, here));
        if (!admission.hasRoom() || !visit.lodger().tryHold(bytes)) {
            return false;
        }
        // The encoded form is let go as soon as it is restored, though the visit may last for seconds.
        var encoded = new ArrayDeque<>(List.of(MemorySegment.ofBuffer(continuation)));
        welcome(visit, function -> {
            Optional<Step> shared = sharing.overtake(visit.attempt(), runner(visit, function));
            Step step = shared.isPresent() ? shared.get() : function.restore(encoded.element(), visit.lodger());
            encoded.clear();
            visit.lodger().release(bytes);
            return step;
        });
        return true;
    }

    /** Makes the task's copy before it returns. */
    void startTask(Attempt task, Function<RunSupervisor, Step> copier, GuestMemoryLease parent) {
        LocalAttempt visit = visit(task, parent.newTask(task::heapBytes));
        Step copy = copier.apply(visit.lodger());
        welcome(visit, _ -> copy);
    }

    /** For a function that is running here. */
    Step restore(Code code, ContinuationBytes encoded, RunSupervisor supervisor) {
        try {
            return modules.load(code).function().restore(encoded, supervisor);
        } catch (InvalidModuleException | InvalidContinuationException e) {
            throw new IllegalStateException("a function that is running here could not be copied", e);
        }
    }

    boolean hasRoom() {
        return admission.hasRoom();
    }

    private LocalAttempt visit(Attempt attempt) {
        return visit(attempt, guestMemoryPool.newLease(attempt.journey().beganAtNanos(), attempt::heapBytes));
    }

    private LocalAttempt visit(Attempt attempt, GuestMemoryLease lodger) {
        attempt.useMemoryLease(lodger);
        attempt.announceThrough(announce);
        return new LocalAttempt(attempt, lodger);
    }

    private void welcome(LocalAttempt visit, Opening first) {
        Attempt attempt = visit.attempt();
        attemptHeartbeats.add(visit);
        Thread.startVirtualThread(() -> {
            var _ = InvocationRecovery.logAs(attempt.id());
            boolean isLoaded = false;
            try (GuestMemoryLease lodger = visit.lodger()) {
                LoadedModule module = modules.load(attempt.request().getCode());
                isLoaded = true;
                module.fallbackReason().ifPresent(attempt::runsOnFallbackEngine);
                LoadedFunction function = module.function();
                handler.run(
                                attempt,
                                lodger.park(first.of(function), function),
                                () -> lodger.park(handler.start(attempt, function, lodger), function))
                        .ifPresent(announce);
            } catch (StoreException | RejectedExecutionException e) {
                log.info("An attempt could not start: {}", e.getMessage());
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            } catch (InvalidModuleException | InvalidContinuationException | RuntimeException e) {
                log.error("An attempt broke", e);
                // A node's own disk, or its copy of the code, may be at fault. Then another node deserves a try.
                boolean mayBeThisNode = (!isLoaded || e instanceof UncheckedIOException) && !attempt.isRetry();
                if (!mayBeThisNode && !visit.lodger().isCancelled()) {
                    handler.failBroken(attempt, here.node(), e).ifPresent(announce);
                }
            } finally {
                attemptHeartbeats.remove(visit);
                attempt.times().log(attempt.task().isPresent() ? "task" : "attempt", attempt.id());
            }
        });
    }
}
