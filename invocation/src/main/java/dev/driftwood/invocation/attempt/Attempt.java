package dev.driftwood.invocation.attempt;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.Step;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.memory.GuestMemoryLease;
import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.wire.CaptureProgress;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Luggage;
import dev.driftwood.invocation.wire.Prefix;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.TaskEnding;
import dev.driftwood.invocation.wire.TaskOrder;
import dev.driftwood.invocation.wire.Verdict;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One try at an invocation, or at one task of its fork, while it is on this node. It belongs to the thread that handles its
 * effects.
 */
public final class Attempt {
    /** These keep an ending within one log entry. A function's own limit does the same for its result. */
    private static final int MAX_LOG_CHARS = 8 * 1024;

    private static final int MAX_MESSAGE_CHARS = 2 * 1024;

    private static final int MAX_SHARED_LOOK_UPS = 32;

    /** A history is paid for in whole steps of this size, so that most calls never ask. */
    private static final int HISTORY_GRAIN_BYTES = 4 << 10;

    private final Request request;
    private final AttemptTrace journey;
    private volatile @Nullable InvocationNumber number;
    private History history;
    private CaptureProgress capture = CaptureProgress.getDefaultInstance();
    private Prefix.@Nullable Builder leading;
    private boolean reused;
    private boolean isRetry;
    private boolean hasMetSilence;
    private Optional<String> fallbackReason = Optional.empty();
    private @Nullable HeldWrite held;
    private volatile @Nullable TaskOrder task;
    private BooleanSupplier isCancelled = () -> false;
    private @Nullable GuestMemoryLease lodger;
    private long paidHistoryBytes;

    private Attempt(@Nullable InvocationNumber number, Request request, History history, AttemptTrace journey) {
        this.number = number;
        this.request = request;
        this.history = history;
        this.journey = journey;
    }

    /** @param granted home's verdict on an acceptance or a retry */
    public static Attempt begin(Verdict granted, AttemptTrace.Stop here) {
        var attempt = new Attempt(
                InvocationNumber.of(granted.getEntry()),
                granted.getEntry().getRequest(),
                History.replaying(granted.getIntentsList(), granted.getMark()),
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
                History.replaying(List.of(), 0),
                AttemptTrace.begin(here, request.getCode().getHash()));
    }

    public static Attempt unpack(Luggage luggage, int continuationBytes, AttemptTrace.Stop here) {
        var attempt = new Attempt(
                luggage.hasNumber() ? InvocationNumber.of(luggage.getNumber()) : null,
                luggage.getRequest(),
                new History(luggage.getHistory()),
                AttemptTrace.arrive(here, luggage, continuationBytes));
        if (luggage.hasLeading()) {
            attempt.lead(luggage.getLeading().toBuilder());
        }
        attempt.reused = luggage.getReused();
        attempt.capture = luggage.getCapture();
        attempt.isRetry = luggage.getIsRetry();
        attempt.task = luggage.hasTask() ? luggage.getTask() : null;
        return attempt;
    }

    public Luggage pack() {
        assert held == null : "a held write is saved before its function moves";
        Luggage.Builder luggage = journey.pack()
                .setRequest(
                        leading == null ? request.toBuilder().clearArguments().build() : request)
                .setHistory(history.pack())
                .setIsRetry(isRetry)
                .setElapsedMicros(journey.elapsedMicros())
                .setReused(reused);
        if (isAccepted()) {
            luggage.setNumber(number().toWire());
        }
        task().ifPresent(luggage::setTask);
        if (request.hasCapture()) {
            luggage.setCapture(capture);
        }
        return leading == null ? luggage.build() : luggage.setLeading(leading).build();
    }

    /** Call it before the attempt runs. A function notices by itself that it is cancelled, but only while it computes. */
    public void cancelledWhen(BooleanSupplier condition) {
        isCancelled = condition;
    }

    /** Call it before the attempt runs. */
    public void lodgeWith(GuestMemoryLease here) {
        lodger = here;
        cancelledWhen(here::isCancelled);
    }

    /** What pays for its memory. It is absent in a simulation. */
    public Optional<GuestMemoryLease> lodger() {
        return Optional.ofNullable(lodger);
    }

    /** Whether an earlier attempt at its invocation was lost. */
    boolean isRetry() {
        return isRetry;
    }

    /** Whether it is to finish what an earlier attempt has begun to write. Its invocation may have little time left. */
    public boolean finishesWrites() {
        return isRetry && history.isBoundByIntents();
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
        var branched = new Attempt(null, request, history.branch(order.getIndex()), journey.branch(order));
        branched.task = order;
        return branched;
    }

    /** Call it for each task in turn. */
    void join(int index, TaskEnding ended) {
        history.join(ended.getHistory());
        capture = RenditionDependencies.merge(capture, ended.getCapture());
        ended.getLookUpsList().forEach(this::lookedUp);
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
     */
    public void lead(ByteString work, Collection<String> looks) {
        lead(Prefix.newBuilder().setWork(work).addAllLooks(looks).setSeed(request.getSeed()));
    }

    public void stopLeading() {
        leading = null;
    }

    private void lead(Prefix.Builder prefix) {
        leading = prefix;
        journey.markAwaited();
    }

    /** Takes a prefix's history for its own. Call it in place of running the function, before any write. */
    public void follow(Prefix prefix) {
        history = history.after(prefix.getHistory());
        journey.skipTo(prefix.getCpuNanos());
        reused = true;
        if (leading != null) {
            leading.addAllLookUps(prefix.getLookUpsList()).setCpuNanos(prefix.getCpuNanos());
        }
    }

    /** The work that it is gathering a prefix of, if any. */
    public Optional<ByteString> workLed() {
        return Optional.ofNullable(leading).map(Prefix.Builder::getWork);
    }

    /** Whether it would get the prefix's answers: from home's record if it replays, and otherwise from the store. */
    public boolean wouldReach(Prefix prefix, StoreEffects store) {
        return history.isReplaying() ? history.replays(prefix.getHistory()) : store.wouldAnswerAlike(prefix);
    }

    void lookedUp(String key) {
        if (leading != null && leading.getLookUpsCount() < MAX_SHARED_LOOK_UPS) {
            leading.addLookUps(key);
        }
        task().filter(order -> order.getLookUpsCount() < MAX_SHARED_LOOK_UPS)
                .ifPresent(order -> task = order.toBuilder().addLookUps(key).build());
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
            // The mark is its own home's, and would mean something else to another.
            listener.prefixEnded(
                    this, leading.setHistory(history.pack().toBuilder().clearMark()), step);
            leading = null;
        }
    }

    /**
     * Whether the function may go on before this write is saved. That pays if the write could share a commit with the
     * outcome, or if the function is one of thousands that took a prefix, and would each keep a sandbox while they wait. A
     * replay must get the answer that was recorded.
     */
    boolean mayRunAheadOf(Effect.Write write) {
        return write.isBlind()
                && !history.isReplaying()
                && history.isWhole()
                && (reused || InvocationIds.isAtHome(id(), write.key()));
    }

    void hold(HeldWrite write) {
        assert held == null : "a held write is saved before the next effect";
        held = write;
    }

    Optional<Effect.Write> heldWrite() {
        return Optional.ofNullable(held).map(HeldWrite::write);
    }

    /** The caller must close it. */
    Optional<HeldWrite> takeHeldWrite() {
        Optional<HeldWrite> taken = Optional.ofNullable(held);
        held = null;
        return taken;
    }

    /** Whether it knows its number. Any thread may ask, and any may tell it. */
    public boolean isAccepted() {
        return number != null;
    }

    /** Whether its send can still be refused, as far as it knows. */
    boolean mayBeRefused() {
        return task().map(TaskOrder::getMayBeRefused).orElse(!isAccepted());
    }

    public void acceptedAs(InvocationNumber number) {
        this.number = number;
    }

    public InvocationNumber number() {
        return Objects.requireNonNull(number, "an attempt has no number before it is accepted");
    }

    public String id() {
        return request.getId();
    }

    /** It has its arguments only on the node where the attempt began, or while it leads. */
    public Request request() {
        return request;
    }

    public AttemptTrace journey() {
        return journey;
    }

    /** About what its request takes, which its function pays for unless that is spilled. */
    public long heapBytes() {
        return (long) request.getSerializedSize() + capture.getSerializedSize();
    }

    /** Call it before each effect. It may wait for memory, which stays reserved until the attempt leaves this node. */
    void payForHistory() throws SupersededException {
        long more = (history.heapBytes() - paidHistoryBytes) / HISTORY_GRAIN_BYTES * HISTORY_GRAIN_BYTES;
        if (more > 0 && lodger != null) {
            if (!lodger.tryReserve(RunSupervisor.HEAP_WEIGHT * more)) {
                throw new SupersededException("this node has no memory for its history");
            }
            paidHistoryBytes += more;
        }
    }

    /** Whether its history has every answer that it was given. */
    public boolean remembersEveryAnswer() {
        return history.isWhole();
    }

    /** Says that this node runs the function on a slower engine than it was configured to, and why. */
    public void runsOnFallbackEngine(String reason) {
        fallbackReason = Optional.of(reason);
    }

    Optional<String> fallbackReason() {
        return fallbackReason;
    }

    /** If so, no more guest code runs. It can still save a file that it had closed. */
    boolean isOutOfCpu() {
        return journey.cpuNanos() / 1_000_000 >= request.getCode().getLimits().getCpuMillis();
    }

    /** How far it has got with its rendition, if its request has a capture. */
    CaptureProgress capture() {
        return capture;
    }

    void captured(CaptureProgress progress) {
        capture = progress;
    }

    History history() {
        return history;
    }

    Ending ending(Outcome outcome) {
        Ending.Builder ending = Ending.newBuilder()
                .setLog(tail(outcome.stderr(), MAX_LOG_CHARS))
                .addAllTrace(journey.trace())
                .setCpuMicros(journey.cpuNanos() / 1000)
                .setReused(reused);
        switch (outcome) {
            case Outcome.Returned _ -> throw new IllegalStateException("only a task returns");
            case Outcome.Succeeded(var stdout, var _) -> ending.setResult(stdout);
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
