package dev.driftwood.invocation.home;

import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.home.EarlyRunCounter.Count;
import dev.driftwood.invocation.wire.Acceptance;
import dev.driftwood.invocation.wire.Blocked;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.PackedEarlyStart;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Stamp;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.NotApplied;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/**
 * One send of a request, at its gateway. Thread-safe.
 *
 * <pre>
 *   Open --+-- its attempt commits, or asks to be accepted, or is silent --> Proposed     home accepts it, or it joins another
 *          +-- its attempt is held back, or needs a shard that is down ----> Withdrawn    it is refused, or it joins another
 * </pre>
 *
 * Its function usually runs while it is open. The attempt then speaks once, in a <em>claim</em>, which carries the first step of its commit
 * so that the acceptance shares that log entry. {@link AcceptanceTimes} says when.
 *
 * <p>An id that may have been sent before has that run counted first, by {@link EarlyRunCounter}. A refusal takes the count back, but only on the
 * word of the attempt, since one that is silent may have killed its node.
 *
 * <p><b>Why that is safe.</b> An attempt without a number can commit nothing. It gets one only here, and only if home granted this very
 * send, so it began from the accepted record. A send leaves Open once, however many copies of its attempt there are, and its client is
 * answered only after that. So a send that was refused, or that joined another, can never be accepted later.
 */
public final class PendingSubmission {
    static final Blocked HELD_BACK =
            Blocked.newBuilder().setIsOverloaded(true).setWasHeldBack(true).build();

    /** What a send needs of its gateway's node. */
    public interface Runner {
        /** Starts an attempt that has no number yet. */
        void startEarly(Request request, Duration age, PackedEarlyStart terms);

        /** Starts an attempt of the entry in the verdict, which has so long until its {@link InvocationDeadline}. */
        void start(Verdict granted, Duration timeLeft);

        /** Whether calls of the module with this hash fill this node or its queues for keys. */
        boolean isCrowdedBy(String code);

        /** Whether one of them has lately been late at a key here. */
        boolean hasRivals(String code);
    }

    private sealed interface State {}

    private record Open() implements State {}

    private record Proposed() implements State {}

    private record Withdrawn(Blocked obstacle) implements State {}

    private static final State OPEN = new Open();

    private final HomeClient homes;
    private final Request request;
    private final Supplier<Duration> age;

    /** A stamp is always taken before the age is checked, or a send that was held up could pass for a new one. */
    private final Stamp stamp;

    private final AtomicReference<State> state = new AtomicReference<>(OPEN);
    private final CompletableFuture<Verdict> verdict = new CompletableFuture<>();
    private final AtomicBoolean hasRival = new AtomicBoolean();
    private volatile Count count = Count.NONE;
    private volatile boolean isRunAccountedFor;
    private volatile boolean hasSlowHome;
    private volatile Duration timeToCount = Duration.ZERO;

    /** @param age how long ago the client's request arrived, on a clock that runs on while this node is paused */
    public PendingSubmission(HomeClient homes, Request request, Supplier<Duration> age) {
        this.homes = homes;
        this.request = request;
        this.age = age;
        stamp = homes.stampFor(request.getId());
    }

    public Request request() {
        return request;
    }

    public Duration age() {
        return age.get();
    }

    /** Its home needs a slow disk. See {@link SlowHomes}. */
    public void noteSlowHome() {
        hasSlowHome = true;
    }

    /** Returns whether its function may start before it is accepted. */
    public boolean countEarlyRun() throws HomeUnreachable {
        Duration ageBefore = age.get();
        try {
            count = homes.earlyRuns().count(request, atAge(AcceptanceTimes.LATEST_PROPOSAL));
        } catch (HomeUnreachable e) {
            count = e.mayApply() ? Count.IN_THE_LOG : Count.NONE;
            isRunAccountedFor = true;
            throw e.beforeAcceptance();
        }
        timeToCount = age.get().minus(ageBefore);
        return leavesItsRunCounted();
    }

    /** Returns whether a rival of its attempt may start. */
    public boolean prepareHedge() {
        if (count == Count.IN_MEMORY && state.get() instanceof Open) {
            try {
                homes.logEarlyRun(request, atAge(AcceptanceTimes.SILENT_AT).remaining());
            } catch (HomeUnreachable _) {
                return false;
            }
        }
        return !verdict.isDone() || mayBeRunning();
    }

    /** It has two attempts from now on. The first of them to give way to overload only stops, since the other may yet be on time. */
    public void noteRival() {
        hasRival.set(true);
    }

    /** Whether it has neither been accepted nor taken that count back. */
    public boolean leavesItsRunCounted() {
        return count != Count.NONE;
    }

    /** Whether its run never began, or has lived to ask for a verdict. Any other may have killed its node. */
    public boolean isRunAccountedFor() {
        return isRunAccountedFor;
    }

    /** Has it accepted, and starts an attempt if that is for this node to do. It does nothing unless the send is open. */
    public void acceptThenRun(Runner node) throws HomeUnreachable {
        acceptFirst().ifPresent(granted -> node.start(granted, InvocationDeadline.GIVE_UP_AFTER));
    }

    /**
     * Starts an attempt, and returns once the send is no longer open.
     *
     * @param mayAwaitCommit whether its client loses nothing if it is accepted only with its commit
     * @param ifOverdue runs at {@code overdueAt}, unless home has answered by then
     */
    public void runThenAccept(Runner node, boolean mayAwaitCommit, Deadline overdueAt, Runnable ifOverdue)
            throws HomeUnreachable {
        Deadline silentAt = Deadline.after(overdueAt.clock(), AcceptanceTimes.SILENT_AT.minus(age.get()));
        // A slow count of its run is no sign that it is held back.
        Duration excused = Collections.min(List.of(timeToCount, AcceptanceTimes.LONGEST_EXCUSE));
        node.startEarly(request, age.get().minus(excused), termsOfItsAttempt(mayAwaitCommit));
        if (overdueAt.awaitDone(verdict)) {
            return;
        }
        ifOverdue.run();
        if (silentAt.awaitDone(verdict)) {
            return;
        }
        // In a crowd, a silent attempt is likelier to be queueing than lost.
        String code = request.getCode().getHash();
        if (node.isCrowdedBy(code) || node.hasRivals(code)) {
            withdraw(HELD_BACK);
        } else {
            acceptThenRun(node);
        }
    }

    public PackedEarlyStart termsOfItsAttempt(boolean mayAwaitCommit) {
        return PackedEarlyStart.newBuilder()
                .setMayAwaitCommit(mayAwaitCommit)
                .setIsNotedInMemory(count == Count.IN_MEMORY)
                .build();
    }

    /** Takes the word of an attempt that has no number, and answers it. */
    public Acceptance claim(FirstStep first) {
        if (first.hasRunsAgain() && state.get() instanceof Open) {
            return Acceptance.newBuilder()
                    .setIsOpen(true)
                    .setArguments(request.getArguments())
                    .build();
        }
        if (first.getBlocked().getIsOverloaded() && state.get() instanceof Open && hasRival.getAndSet(false)) {
            return Acceptance.getDefaultInstance();
        }
        isRunAccountedFor = true;
        boolean carriedStep = leaveOpen(first);
        try {
            Verdict answer = verdict();
            if (answer.getGranted()) {
                var accepted = Acceptance.newBuilder()
                        .setNumber(InvocationNumber.of(answer.getEntry()).toWire());
                return (carriedStep && answer.hasFirstStep() ? accepted.setFirstStep(answer.getFirstStep()) : accepted)
                        .build();
            }
        } catch (HomeUnreachable _) {
            // The client is told. If the send was accepted after all, its home will start it again.
        }
        return Acceptance.getDefaultInstance();
    }

    /** Makes sure that it is never accepted, unless that has been proposed already. */
    public void withdraw(Blocked blocked) {
        leaveOpen(FirstStep.newBuilder().setBlocked(blocked).build());
    }

    /** Why it was withdrawn. Its verdict then holds an entry only if another send of the id was accepted. */
    public Optional<Blocked> obstacle() {
        return state.get() instanceof Withdrawn(var obstacle) ? Optional.of(obstacle) : Optional.empty();
    }

    /** Has it accepted without a step. Returns the verdict to start an attempt from, if that is for this node to do. */
    public Optional<Verdict> acceptFirst() throws HomeUnreachable {
        return leaveOpen(FirstStep.getDefaultInstance())
                ? Optional.of(verdict()).filter(PendingSubmission::isRunnable)
                : Optional.empty();
    }

    /** How long to wait for its end, from now. A slow acceptance does not make the reply late. */
    public Duration timeToWait(Duration wanted) {
        return Collections.min(List.of(wanted, InvocationDeadline.PROMISED_ANSWER.minus(age.get())));
    }

    /** Whether this very send has been accepted, or may yet be, without having ended in the same command. */
    public boolean mayBeRunning() {
        try {
            return verdict.isDone() ? isRunnable(verdict()) : state.get() instanceof Proposed;
        } catch (HomeUnreachable e) {
            return e.mayApply();
        }
    }

    public boolean isAwaitingHome() {
        return !(state.get() instanceof Open) && !verdict.isDone();
    }

    /** Waits for home's answer. Call it only once the send is no longer open. */
    public Verdict verdict() throws HomeUnreachable {
        while (!verdict.isDone() && !Thread.currentThread().isInterrupted()) {
            var _ = Deadline.after(homes.clock(), AcceptanceTimes.LATEST_PROPOSAL)
                    .awaitDone(verdict);
        }
        try {
            return verdict.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof HomeUnreachable unreachable) {
                throw unreachable;
            }
            throw e;
        }
    }

    /** Returns whether it was open. If so, home has been asked. */
    private boolean leaveOpen(FirstStep first) {
        if (!state.compareAndSet(OPEN, first.hasBlocked() ? new Withdrawn(first.getBlocked()) : new Proposed())) {
            return false;
        }
        try {
            homes.slowHomes().timeBefore(first, request.getId(), hasSlowHome, atAge(AcceptanceTimes.LATEST_PROPOSAL));
            if (age.get().compareTo(AcceptanceTimes.LATEST_PROPOSAL) >= 0) {
                throw new HomeUnreachable(false, new NotApplied("this node was held up for too long to ask it"));
            }
            verdict.complete(first.hasBlocked() ? lookUp() : accept(first));
        } catch (HomeUnreachable | RuntimeException e) {
            verdict.completeExceptionally(e);
        }
        return true;
    }

    /**
     * Home denies a stale stamp, and always will, because it may have run the id and forgotten it, or the code may have been
     * collected. A send that is too young for either is proposed again, with the stamp of that denial.
     */
    private Verdict accept(FirstStep first) throws HomeUnreachable {
        Verdict answer = homes.accept(request, first, stamp);
        while (answer.getIsStale()) {
            if (age.get().compareTo(RecordRetention.SHORTEST) >= 0) {
                throw new HomeUnreachable(
                        true, new NotApplied("this node was held up, and home may have forgotten it"));
            }
            answer = homes.accept(request, first, answer.getStamp());
        }
        if (answer.hasEntry()) {
            count = Count.NONE;
        }
        return answer;
    }

    private Verdict lookUp() throws HomeUnreachable {
        Verdict.Builder denied = Verdict.newBuilder();
        if (leavesItsRunCounted() && isRunAccountedFor) {
            homes.earlyRuns()
                    .takeBack(request.getId(), request.getSeed(), false)
                    .ifPresent(denied::setEntry);
            count = Count.NONE;
        } else {
            homes.find(request.getId()).ifPresent(denied::setEntry);
        }
        return denied.build();
    }

    private Deadline atAge(Duration moment) {
        return Deadline.after(homes.clock(), moment.minus(age.get()));
    }

    public static boolean isRunnable(Verdict verdict) {
        return verdict.getGranted() && !verdict.getEntry().hasEnding();
    }
}
