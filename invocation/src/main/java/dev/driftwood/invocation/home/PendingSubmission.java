package dev.driftwood.invocation.home;

import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.wire.Acceptance;
import dev.driftwood.invocation.wire.Blocked;
import dev.driftwood.invocation.wire.FirstStep;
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
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * One send of a request, at its gateway, on its way to being accepted. Thread-safe.
 *
 * <p>Its function may start first. The acceptance then waits until the attempt <em>claims</em> it, so that it can share
 * a log entry with the first step of the commit.
 *
 * <p>An id that a client can send again has that run counted first, in {@link EarlyRuns}. A refusal takes the count back, but only on the
 * word of the attempt, since one that is silent may have killed its node.
 *
 * <p><b>Why that is safe.</b> An attempt without a number can commit nothing. It gets one only here, and only if home granted
 * this very send, so it began from the accepted record. Acceptance is proposed once, by the gateway, which replies only
 * after that. So a send that was refused, or that joined another, can never be accepted later.
 *
 * <p>If the attempt meets an unavailable shard before any of that, the gateway's one chance to propose is spent on a
 * look-up instead. The send joins the id's invocation if there is one, and is otherwise refused. The same happens if the
 * attempt is held back for seconds, behind others that cost far more than admission had expected, or in a key's queue.
 * Until then it defers acceptance. One that is likely to meet such a queue defers it too, but is accepted if it is still running then.
 */
public final class PendingSubmission {
    /** A send must be proposed to its home within this time of resolving its function, or its code might be collected. */
    public static final Duration TIME_TO_ACCEPT = Duration.ofSeconds(15);

    /** A client that waits cannot see when it was accepted, so a longer delay would come out of its promised 30 seconds. */
    private static final Duration LATEST_PROPOSAL = Duration.ofSeconds(5);

    /** A slow home is waited for until then. */
    static final Duration LONGEST_ACCEPTANCE = TIME_TO_ACCEPT.minus(LATEST_PROPOSAL);

    /** A deferral is renewed several times in this, unless the attempt has started or is lost. */
    private static final Duration DEFERRAL = Duration.ofSeconds(1);

    /** A send that is still held back at this age is refused. The time for counting its run is added, as far as it can be. */
    public static final Duration LATEST_DEFERRAL = LATEST_PROPOSAL.minus(DEFERRAL.multipliedBy(2));

    /** Until then, the node of an attempt that awaits its commit may still find it too slow for its rivals. */
    private static final Duration EARLIEST_ACCEPTANCE_WITHOUT_COMMIT = LATEST_DEFERRAL.plus(DEFERRAL.dividedBy(2));

    /** Only a send that started early is so old when it is accepted. */
    private static final Duration UNDER_WAY_AFTER = Duration.ofMillis(400);

    static final Blocked HELD_BACK =
            Blocked.newBuilder().setIsOverloaded(true).setWasHeldBack(true).build();

    private enum Asker {
        ATTEMPT,
        GATEWAY
    }

    private final HomeClient homes;

    private final Request request;
    private final Supplier<Duration> age;

    /** A stamp is always taken before the age is checked, or a send that was held up could pass for a new one. */
    private final Stamp stamp;

    private final AtomicBoolean isProposed = new AtomicBoolean();
    private final CompletableFuture<Verdict> verdict = new CompletableFuture<>();

    private volatile Optional<Blocked> obstacle = Optional.empty();
    private volatile Duration deferredUntilAge = Duration.ZERO;
    private volatile Duration refusedAtAge = LATEST_DEFERRAL;
    private volatile boolean isRunCounted;
    private volatile boolean isRunAccountedFor;
    private volatile boolean wasLastHeldBack;
    private volatile boolean mayAwaitCommit = true;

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

    /** Returns whether its function may start before it is accepted. */
    public boolean countEarlyRun() throws HomeUnreachable {
        Duration ageBefore = age.get();
        try {
            isRunCounted = homes.beginEarlyRun(request, LATEST_PROPOSAL.minus(ageBefore));
        } catch (HomeUnreachable e) {
            isRunCounted = e.mayApply();
            isRunAccountedFor = true;
            throw e.beforeAcceptance();
        }
        refusedAtAge = Collections.min(List.of(
                LATEST_DEFERRAL.plus(age.get().minus(ageBefore)), LATEST_PROPOSAL.minus(DEFERRAL.dividedBy(2))));
        return isRunCounted;
    }

    /** Whether it has neither been accepted nor taken that count back. */
    public boolean leavesItsRunCounted() {
        return isRunCounted;
    }

    /** Whether its run never began, or has lived to ask for a verdict. Any other may have killed its node. */
    public boolean isRunAccountedFor() {
        return isRunAccountedFor;
    }

    /** Has it accepted for an attempt that started early, unless that has been tried already. */
    public Acceptance claim(FirstStep first) {
        if (defers(first)) {
            return Acceptance.newBuilder()
                    .setIsDeferred(true)
                    .setArguments(first.hasRunsAgain() ? request.getArguments() : "")
                    .build();
        }
        isRunAccountedFor = true;
        boolean isOnlyAReport = first.hasAwaitsCommit() || first.hasHeldBack() || first.hasRunsAgain();
        boolean carriedStep = propose(isOnlyAReport ? FirstStep.getDefaultInstance() : first, Asker.ATTEMPT);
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

    /** From now on only an attempt that is held back defers its acceptance. */
    public void acceptWithoutAwaitingCommit() {
        mayAwaitCommit = false;
    }

    private boolean defers(FirstStep first) {
        wasLastHeldBack = first.hasHeldBack() || first.hasRunsAgain();
        return switch (first.getKindCase()) {
            case HELD_BACK, RUNS_AGAIN -> deferOrRefuse(Asker.ATTEMPT);
            case AWAITS_COMMIT -> mayAwaitCommit && defer();
            default -> false;
        };
    }

    /** Returns true if its acceptance may wait. */
    private boolean defer() {
        Duration now = age.get();
        deferredUntilAge = now.compareTo(LATEST_DEFERRAL) < 0
                ? now.plus(DEFERRAL)
                : Collections.max(List.of(deferredUntilAge, EARLIEST_ACCEPTANCE_WITHOUT_COMMIT));
        return !isProposed.get() && now.compareTo(deferredUntilAge) < 0;
    }

    /**
     * For a send whose attempt has not reported in time. On busy nodes that is likelier to be queueing than lost, so its last
     * word stands, and its first is waited for. Returns true if its acceptance may wait.
     */
    public boolean deferUnheard() {
        if (wasLastHeldBack) {
            return deferOrRefuse();
        } else if (isProposed.get() || age.get().compareTo(LATEST_DEFERRAL) >= 0) {
            return false;
        }
        deferredUntilAge = LATEST_DEFERRAL;
        return true;
    }

    /** If so, it has rivals that a hedge would only join, or has had its chance of one. */
    public boolean wasDeferred() {
        return deferredUntilAge.isPositive();
    }

    /** For a send whose attempt is held back. Returns true if its acceptance may wait, and otherwise withdraws it if it has had time to wait. */
    public boolean deferOrRefuse() {
        return deferOrRefuse(Asker.GATEWAY);
    }

    private boolean deferOrRefuse(Asker asker) {
        Duration now = age.get();
        if (!isProposed.get() && isRunCounted && !wasDeferred() && now.compareTo(refusedAtAge) >= 0) {
            // Its time went into counting its run, and not into any queue.
            return false;
        } else if (isProposed.get() || now.compareTo(refusedAtAge) >= 0) {
            withdraw(HELD_BACK, asker);
            return false;
        }
        deferredUntilAge = now.plus(DEFERRAL);
        return true;
    }

    /** Makes sure that it is never accepted, unless that has been proposed already. */
    public void withdraw(Blocked blocked) {
        withdraw(blocked, Asker.GATEWAY);
    }

    private void withdraw(Blocked blocked, Asker asker) {
        propose(FirstStep.newBuilder().setBlocked(blocked).build(), asker);
    }

    /** Why it was withdrawn. Its verdict then holds an entry only if another send of the id was accepted. */
    public Optional<Blocked> obstacle() {
        return obstacle;
    }

    /** Has it accepted before any attempt. Returns the verdict to start one from, if that is for this node to do. */
    public Optional<Verdict> acceptFirst() throws HomeUnreachable {
        return propose(FirstStep.getDefaultInstance(), Asker.GATEWAY)
                ? Optional.of(verdict()).filter(PendingSubmission::isRunnable)
                : Optional.empty();
    }

    /** Waits for an attempt's claim to be answered, and returns whether it was. A deferral extends the deadline. */
    public boolean awaitClaim(Deadline deadline) {
        awaitVerdict(deadline);
        while (!verdict.isDone()
                && deferralLeft().isPositive()
                && !Thread.currentThread().isInterrupted()) {
            awaitVerdict(Deadline.after(deferralLeft()));
        }
        return verdict.isDone();
    }

    /** How much longer its gateway waits for its attempt's next word. It may be negative. */
    public Duration deferralLeft() {
        return deferredUntilAge.minus(age.get());
    }

    private void awaitVerdict(Deadline deadline) {
        try {
            verdict.get(deadline.remainingNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } catch (ExecutionException | TimeoutException _) {
            // The verdict tells of a failure.
        }
    }

    /** How long to wait for its end, from now. A slow acceptance does not make the reply late. */
    public Duration timeToWait(Duration wanted) {
        return Collections.min(List.of(wanted, InvocationDeadline.PROMISED_ANSWER.minus(age.get())));
    }

    /** Whether this very send has been accepted, or may yet be, without having ended in the same command. */
    public boolean mayBeRunning() {
        try {
            return verdict.isDone() ? isRunnable(verdict()) : isProposed.get();
        } catch (HomeUnreachable e) {
            return e.mayApply();
        }
    }

    public boolean isAwaitingHome() {
        return isProposed.get() && !verdict.isDone();
    }

    /** Waits for home's answer. Call it only once acceptance has been claimed or asked for. */
    public Verdict verdict() throws HomeUnreachable {
        try {
            return verdict.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof HomeUnreachable unreachable) {
                throw unreachable;
            }
            throw e;
        }
    }

    private boolean propose(FirstStep first, Asker asker) {
        if (isProposed.getAndSet(true)) {
            return false;
        }
        try {
            if (age.get().compareTo(LATEST_PROPOSAL) >= 0) {
                throw new HomeUnreachable(false, new NotApplied("this node was held up for too long to ask it"));
            }
            verdict.complete(first.hasBlocked() ? lookUpInstead(first.getBlocked(), asker) : accept(first));
        } catch (HomeUnreachable | RuntimeException e) {
            verdict.completeExceptionally(e);
        }
        return true;
    }

    /**
     * Home denies a stale stamp, and always will, because it may have run the id and forgotten it, or the code may have been
     * collected. A send that is too young for either is proposed again, with the stamp of that denial.
     */
    private Verdict accept(FirstStep step) throws HomeUnreachable {
        Duration ageBefore = age.get();
        FirstStep first = step.toBuilder()
                .setIsUnderWay(step.getKindCase() == FirstStep.KindCase.KIND_NOT_SET
                        && ageBefore.compareTo(UNDER_WAY_AFTER) > 0)
                .build();
        Verdict answer = homes.accept(request, first, stamp);
        while (answer.getIsStale()) {
            if (age.get().compareTo(RecordRetention.SHORTEST) >= 0) {
                throw new HomeUnreachable(
                        true, new NotApplied("this node was held up, and home may have forgotten it"));
            }
            answer = homes.accept(request, first, answer.getStamp());
        }
        if (answer.hasEntry()) {
            isRunCounted = false;
        }
        return answer;
    }

    private Verdict lookUpInstead(Blocked blocked, Asker asker) throws HomeUnreachable {
        obstacle = Optional.of(blocked);
        Verdict.Builder denied = Verdict.newBuilder();
        if (isRunCounted && asker == Asker.ATTEMPT) {
            homes.endEarlyRun(request.getId(), request.getSeed()).ifPresent(denied::setEntry);
            isRunCounted = false;
        } else {
            homes.find(request.getId()).ifPresent(denied::setEntry);
        }
        return denied.build();
    }

    public static boolean isRunnable(Verdict verdict) {
        return verdict.getGranted() && !verdict.getEntry().hasEnding();
    }
}
