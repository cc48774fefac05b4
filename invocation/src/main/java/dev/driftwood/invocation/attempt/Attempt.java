package dev.driftwood.invocation.attempt;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.RandomSeed;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.continuation.overlay.Overlay;
import dev.driftwood.continuation.wire.OverlayState;
import dev.driftwood.continuation.wire.Reads;
import dev.driftwood.invocation.commit.CommittingAttempt;
import dev.driftwood.invocation.home.InvocationDeadline;
import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.memory.GuestMemoryLease;
import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.tracing.PhaseTimes;
import dev.driftwood.invocation.wire.CaptureProgress;
import dev.driftwood.invocation.wire.EarlierOutputs;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Origin;
import dev.driftwood.invocation.wire.OutsideProgress;
import dev.driftwood.invocation.wire.PackedEarlyStart;
import dev.driftwood.invocation.wire.PackedTurns;
import dev.driftwood.invocation.wire.Prefix;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.ShippedAttempt;
import dev.driftwood.invocation.wire.TaskEnding;
import dev.driftwood.invocation.wire.TaskOrder;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.store.commit.Change;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One try at an invocation, or at one task of its fork, while it is on this node. It belongs to the thread that handles its
 * effects.
 */
public final class Attempt implements CommittingAttempt {
    /** These keep an ending within one log entry. A function's own limit does the same for its result. */
    private static final int MAX_LOG_CHARS = 8 * 1024;

    private static final int MAX_MESSAGE_CHARS = 2 * 1024;

    /** Large writes are uploaded, so only thousands of small ones or of long names come to more. */
    private static final int MAX_TRAVELLING_OVERLAY_BYTES = 2 << 20;

    /** An overlay is paid for in whole steps of this size, so that most effects never ask. */
    private static final int OVERLAY_GRAIN_BYTES = 4 << 10;

    private volatile Request request;
    private final AttemptTrace journey;
    private final PhaseTimes times;
    private volatile @Nullable InvocationNumber number;
    private volatile @Nullable InvocationDeadline deadline;
    private volatile EarlyStart earlyStart;
    private Overlay overlay;
    private volatile AttemptLocks turns = new AttemptLocks(this, PackedTurns.getDefaultInstance());
    private EarlierOutputs earlierOutputs = EarlierOutputs.getDefaultInstance();
    private CaptureProgress capture = CaptureProgress.getDefaultInstance();
    private List<Change> ownChanges = List.of();
    private Ending ownEnding = Ending.getDefaultInstance();
    private long readBy;
    private Optional<EarlierReads> earlierReads = Optional.empty();
    private OutsideProgress outside = OutsideProgress.getDefaultInstance();
    private Prefix.@Nullable Builder leading;
    private boolean reused;
    private boolean isRetry;
    private boolean hasMetSilence;
    private Optional<String> fallbackReason = Optional.empty();
    private volatile @Nullable TaskOrder task;
    private BooleanSupplier isCancelled = () -> false;
    private Optional<Consumer<Entry>> announcer = Optional.empty();
    private Consumer<String> longWaits = _ -> {};
    private Runnable logRun = () -> {};
    private @Nullable GuestMemoryLease lodger;
    private long paidOverlayBytes;

    private Attempt(@Nullable InvocationNumber number, Request request, OverlayState overlay, AttemptTrace journey) {
        this.request = request;
        this.overlay = new Overlay(overlay, request.getTimeMillis());
        this.journey = journey;
        times = new PhaseTimes(journey.clock(), PhaseTimes.Phase.ARRIVAL);
        earlyStart = new EarlyStart(journey, PackedEarlyStart.getDefaultInstance());
        if (number != null) {
            acceptedAs(number);
        }
    }

    /** @param granted home's verdict on an acceptance or a retry */
    public static Attempt begin(Verdict granted, AttemptTrace.Stop here) {
        var attempt = new Attempt(
                InvocationNumber.of(granted.getEntry()),
                granted.getEntry().getRequest(),
                OverlayState.getDefaultInstance(),
                AttemptTrace.begin(
                        here, granted.getEntry().getRequest().getCode().getHash()));
        attempt.isRetry = granted.getEntry().getAttempts() > 1;
        return attempt;
    }

    /** For a send that is not accepted yet. */
    public static Attempt beginEarly(Request request, AttemptTrace.Stop here) {
        return new Attempt(
                null,
                request,
                OverlayState.getDefaultInstance(),
                AttemptTrace.begin(here, request.getCode().getHash()));
    }

    /** For a send that arrived so long ago. */
    public static Attempt beginEarly(Request request, AttemptTrace.Stop here, Duration age, PackedEarlyStart terms) {
        Attempt attempt = beginEarly(request, here);
        attempt.journey.wasAdmittedAfter(age);
        attempt.earlyStart = new EarlyStart(attempt.journey, terms);
        return attempt;
    }

    public static Attempt unpack(ShippedAttempt shipped, int continuationBytes, AttemptTrace.Stop here) {
        var attempt = new Attempt(
                shipped.hasNumber() ? InvocationNumber.of(shipped.getNumber()) : null,
                shipped.getRequest(),
                shipped.getOverlay(),
                AttemptTrace.arrive(here, shipped, continuationBytes));
        if (shipped.hasLeading()) {
            attempt.lead(shipped.getLeading().toBuilder());
        }
        attempt.earlyStart = new EarlyStart(attempt.journey, shipped.getEarlyStart());
        attempt.reused = shipped.getReused();
        attempt.turns = new AttemptLocks(attempt, shipped.getTurns());
        attempt.earlierOutputs = shipped.getEarlierOutputs();
        attempt.capture = shipped.getCapture();
        attempt.outside = shipped.getOutside();
        attempt.isRetry = shipped.getIsRetry();
        attempt.task = shipped.hasTask() ? shipped.getTask() : null;
        return shipped.hasNumber() ? attempt.within(Duration.ofNanos(1000 * shipped.getTimeLeftMicros())) : attempt;
    }

    /** For an invocation that has used some of its time. Call it before the attempt runs. */
    public Attempt within(Duration timeLeft) {
        deadline = InvocationDeadline.after(journey.clock(), timeLeft);
        return this;
    }

    public ShippedAttempt pack() {
        ShippedAttempt.Builder shipped = journey.pack()
                .setRequest(
                        leading == null ? request.toBuilder().clearArguments().build() : request)
                .setOverlay(overlay.pack())
                .setTurns(turns.pack())
                .setIsRetry(isRetry)
                .setEarlyStart(earlyStart.pack())
                .setReused(reused);
        if (isAccepted()) {
            shipped.setNumber(number().toWire())
                    .setTimeLeftMicros(deadline().orElseThrow().moment().remainingNanos() / 1000);
        }
        task().ifPresent(shipped::setTask);
        if (!earlierOutputs.equals(EarlierOutputs.getDefaultInstance())) {
            shipped.setEarlierOutputs(earlierOutputs);
        }
        if (!capture.equals(CaptureProgress.getDefaultInstance())) {
            shipped.setCapture(capture);
        }
        if (outside.getRequests() > 0) {
            shipped.setOutside(outside);
        }
        return leading == null ? shipped.build() : shipped.setLeading(leading).build();
    }

    boolean canTravel() {
        return overlay.heapBytes() <= MAX_TRAVELLING_OVERLAY_BYTES;
    }

    /** Forgets its run, whose commit met a conflict. The request has its arguments again. */
    void restart(Request whole) throws SupersededException {
        if (isCancelled()) {
            throw new SupersededException("it was cancelled");
        }
        request = whole;
        Map<String, Long> buckets = overlay.reads().bucketIds();
        overlay = new Overlay(OverlayState.getDefaultInstance(), whole.getTimeMillis());
        buckets.forEach(overlay.reads()::noteBucket);
        earlierOutputs = earlierOutputs.toBuilder()
                .addAllToLookUp(earlierOutputs.getVersionsMap().keySet())
                .clearVersions()
                .build();
        payForOverlay();
        journey.restart();
        ownChanges = List.of();
        ownEnding = Ending.getDefaultInstance();
        capture = CaptureProgress.getDefaultInstance();
        outside = OutsideProgress.getDefaultInstance();
        reused = false;
    }

    /** The seed is drawn anew for each run, and is kept nowhere but in the run. */
    RunInputs inputs(boolean pausesAtLooks) {
        return new RunInputs(
                request.getArguments(),
                RandomSeed.random(),
                Instant.ofEpochMilli(request.getTimeMillis()),
                pausesAtLooks);
    }

    /** Call it before the attempt runs. A function notices by itself that it is cancelled, but only while it computes. */
    public void cancelledWhen(BooleanSupplier condition) {
        isCancelled = condition;
    }

    /** Call it before the attempt runs. */
    public void useMemoryLease(GuestMemoryLease here) {
        lodger = here;
        cancelledWhen(here::isCancelled);
    }

    /** What pays for its memory. It is absent in a simulation. */
    public Optional<GuestMemoryLease> lodger() {
        return Optional.ofNullable(lodger);
    }

    /** Whether an earlier attempt at its invocation was lost. */
    public boolean isRetry() {
        return isRetry;
    }

    @Override
    public boolean holdsTurn() {
        return turns.isHolding();
    }

    @Override
    public boolean isNearlyDue() {
        return journey.isNearlyDue();
    }

    /** Whether it is queueing with its rivals for a key. Any thread may ask. */
    public boolean waitsForKey() {
        return turns.isAsking();
    }

    /** Call it a few times a second, from any thread. It never waits. */
    public void extendTurns() {
        turns.extend();
    }

    /** The listener is given the key, every few seconds while the attempt queues for one. */
    void reportLongWaitsTo(Consumer<String> listener) {
        longWaits = listener;
    }

    void noteLongWaitFor(String key) {
        longWaits.accept(key);
    }

    void logItsRunBy(Runnable logger) {
        logRun = logger;
    }

    /**
     * Call it before the run goes on at two nodes at once, since it could then kill all those that remember it.
     *
     * It throws the exception of an unavailable store if home does not answer.
     */
    public void beforeCopying() {
        if (!isAccepted() && earlyStart.takeNoteInMemory()) {
            logRun.run();
        }
    }

    void stopAtSilence() {
        hasMetSilence = true;
    }

    /** Whether it stopped because its home, or another shard, did not answer. */
    public boolean hasMetSilence() {
        return hasMetSilence;
    }

    boolean isCancelled() {
        return isCancelled.getAsBoolean();
    }

    /** One run of a task of the fork that this attempt has come to. */
    Attempt branch(TaskOrder order) {
        var branched = new Attempt(null, request, overlay.branch(), journey.branch(order));
        branched.task = order;
        branched.isRetry = isRetry;
        // Its bytes are the parent's, which has paid for them.
        branched.paidOverlayBytes = branched.overlay.heapBytes();
        return branched;
    }

    /** Call it for each task in turn. */
    void join(int index, TaskEnding ended) {
        overlay.reads().join(ended.getReads());
        dependOn(ended.getCapture());
        journey.join(index, ended.getTraceList(), ended.getCpuNanos());
    }

    /** Present if it is a task. A task has no number, and deals only with its parent. Any thread may ask. */
    public Optional<TaskOrder> task() {
        return Optional.ofNullable(task);
    }

    /**
     * Makes it gather a prefix for other invocations. Call it before the function starts, and before {@link #follow}.
     *
     * @param looks those to which the others are known to have the same answers
     * @param lead names this very run to its gateway
     */
    public void lead(ByteString work, Collection<String> looks, long lead) {
        lead(Prefix.newBuilder().setWork(work).addAllLooks(looks).setLead(lead));
    }

    /** For a leader that has found its work done. Returns that prefix as its own. */
    public Prefix stopLeadingFor(Prefix found) {
        long lead = Objects.requireNonNull(leading).getLead();
        leading = null;
        return found.toBuilder().setLead(lead).build();
    }

    private void lead(Prefix.Builder prefix) {
        leading = prefix;
        journey.markAwaited();
    }

    /** Takes what a prefix has found for its own. Call it in place of running the function, before any write. */
    public void follow(Prefix prefix) {
        overlay.reads()
                .join(Reads.newBuilder()
                        .addAllSightings(prefix.getFoundList())
                        .putAllBucketIds(prefix.getBucketIdsMap())
                        .build());
        dependOn(prefix.getOpened());
        journey.skipTo(prefix.getCpuNanos());
        reused = true;
        if (leading != null) {
            leading.setCpuNanos(prefix.getCpuNanos());
        }
    }

    /** The work that it is gathering a prefix of, if any. */
    public Optional<ByteString> workLed() {
        return Optional.ofNullable(leading).map(Prefix.Builder::getWork);
    }

    /** If so, its look-ups are not all that it has learnt from the store. */
    public boolean hasListed() {
        return overlay.reads().hasListed();
    }

    /** Hands over the prefix, if it leads and this step ends it. */
    void share(Step step, SharedRunListener listener) {
        if (leading == null) {
            return;
        }
        // A leader that was abandoned has learnt nothing about the work. One of those who wait will lead instead.
        boolean endsPrefix = switch (step) {
            case Step.Yielded(Effect.Look(var look), var _) ->
                !leading.getLooksList().contains(look.toString());
            case Step.Yielded(var effect, var _) -> effect instanceof Effect.Mutation;
            case Step.Finished _ -> true;
            case Step.Abandoned _ -> false;
        };
        if (endsPrefix) {
            leading.putAllBucketIds(overlay.reads().bucketIds());
            listener.prefixEnded(
                    this, leading.addAllFound(overlay.reads().sightings()).setOpened(capture), step);
            leading = null;
        }
    }

    /** Whether it knows its number. Any thread may ask, and any may tell it. */
    @Override
    public boolean isAccepted() {
        return number != null;
    }

    @Override
    public boolean mayBeRefused() {
        return task().map(TaskOrder::getMayBeRefused).orElse(!isAccepted() && !earlyStart.isAdmitted());
    }

    /** Call it before the attempt runs. */
    public void announceThrough(Consumer<Entry> gateway) {
        announcer = Optional.of(gateway);
    }

    /** The record of a call that has a notice keeps the arguments, which an attempt may have left behind. */
    @Override
    public Optional<Consumer<Entry>> waitingClient() {
        return announcer.filter(_ -> earlyStart.mayAwaitCommit()
                && !request.hasOrigin()
                && request.getNotify().isEmpty());
    }

    /** It matters only until the attempt is accepted. */
    public EarlyStart earlyStart() {
        return earlyStart;
    }

    @Override
    public void acceptedAs(InvocationNumber number) {
        if (deadline == null) {
            deadline = InvocationDeadline.after(journey.clock(), InvocationDeadline.GIVE_UP_AFTER);
        }
        this.number = number;
    }

    @Override
    public Optional<InvocationDeadline> deadline() {
        return Optional.ofNullable(deadline);
    }

    @Override
    public InvocationNumber number() {
        return Objects.requireNonNull(number, "an attempt has no number before it is accepted");
    }

    public String id() {
        return request.getId();
    }

    /** It has its arguments only on the node where the attempt began, or while it leads. */
    @Override
    public Request request() {
        return request;
    }

    public AttemptTrace journey() {
        return journey;
    }

    public PhaseTimes times() {
        return times;
    }

    /** About what its request takes, which its function pays for unless that is spilled. */
    public long heapBytes() {
        return (long) request.getSerializedSize() + capture.getSerializedSize() + outside.getSerializedSize();
    }

    /** Call it after each effect. It may wait for memory. */
    void payForOverlay() throws SupersededException {
        long more = (overlay.heapBytes() - paidOverlayBytes) / OVERLAY_GRAIN_BYTES * OVERLAY_GRAIN_BYTES;
        if (lodger == null || more == 0) {
            return;
        }
        if (more < 0) {
            lodger.release(RunSupervisor.HEAP_WEIGHT * -more);
        } else if (!lodger.tryReserve(RunSupervisor.HEAP_WEIGHT * more)) {
            throw new SupersededException("this node has no memory for what it has written");
        }
        paidOverlayBytes += more;
    }

    /** Says that this node runs the function on a slower engine than it was configured to, and why. */
    public void runsOnFallbackEngine(String reason) {
        fallbackReason = Optional.of(reason);
    }

    /** For the step at which its function stopped yielding. */
    Step.Finished requireFinished(Step last) throws SupersededException, PermanentFailureException {
        if (!(last instanceof Step.Finished end)) {
            throw new SupersededException("this node abandoned it: " + last);
        }
        if (PermanentFailureException.ranOutOfCpu(end.outcome()) && fallbackReason.isPresent()) {
            throw PermanentFailureException.slowEngine(fallbackReason.get());
        }
        return end;
    }

    /** How far it has got with its rendition, if its request has a capture, and what the renditions that it has opened depend on. */
    public CaptureProgress capture() {
        return capture;
    }

    public void captured(CaptureProgress progress) {
        capture = progress;
    }

    /** What its run has asked of other services. */
    public OutsideProgress outside() {
        return outside;
    }

    public void askedOutside(OutsideProgress progress) {
        outside = progress;
    }

    public void dependOn(CaptureProgress more) {
        capture = RenditionDependencies.merge(capture, more);
    }

    /** Unlike its overlay, this outlasts a run. */
    EarlierOutputs earlierOutputs() {
        return earlierOutputs;
    }

    void remember(EarlierOutputs outputs) {
        earlierOutputs = outputs;
    }

    public Overlay overlay() {
        return overlay;
    }

    AttemptLocks turns() {
        return turns;
    }

    /** Adds a write of the platform's own to the commit, and fields to the ending. The run must succeed without another effect. */
    public void commitAlso(Change change, Ending fields) {
        ownChanges = List.of(change);
        ownEnding = fields;
    }

    /** Adds more fields to the ending. */
    public void endAlsoWith(Ending fields) {
        ownEnding = ownEnding.toBuilder().mergeFrom(fields).build();
    }

    /** For the commit of a run that has ended at this reading of the {@code RankClock}. */
    public void noteEndOfReading(long rankMillis, Optional<EarlierReads> earlier) {
        readBy = rankMillis;
        earlierReads = earlier;
    }

    long readBy() {
        return readBy;
    }

    Optional<EarlierReads> earlierReads() {
        return earlierReads;
    }

    public List<Change> ownChanges() {
        return ownChanges;
    }

    /** The event that has led to it, if any has. */
    public Origin origin() {
        return request.hasOrigin() ? request.getOrigin() : request.getStep().getOrigin();
    }

    public Ending ending(Outcome outcome) {
        Ending.Builder ending = ownEnding.toBuilder()
                .setLog(tail(outcome.stderr(), MAX_LOG_CHARS))
                .addAllTrace(journey.trace())
                .setCpuMicros(journey.cpuNanos() / 1000)
                .setElapsedMicros(journey.elapsedMicros())
                .setReused(reused);
        switch (outcome) {
            case Outcome.Returned _ -> throw new IllegalStateException("only a task returns");
            case Outcome.Succeeded(var stdout, var _) ->
                ending.setResult(stdout).addAllAfterCommit(outside.getAfterCommitList());
            case Outcome.Failed(var code, var message, var _) ->
                ending.setFault(Fault.newBuilder()
                        .setCode(head(code, MAX_MESSAGE_CHARS))
                        .setMessage(head(message, MAX_MESSAGE_CHARS))
                        .setOfFunction(true));
        }
        return ending.build();
    }

    private static String head(String text, int chars) {
        return text.substring(0, Math.min(text.length(), chars));
    }

    private static String tail(String text, int chars) {
        return text.substring(Math.max(0, text.length() - chars));
    }
}
