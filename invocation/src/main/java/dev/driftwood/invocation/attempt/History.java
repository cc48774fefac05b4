package dev.driftwood.invocation.attempt;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Answer;
import dev.driftwood.continuation.Effect;
import dev.driftwood.invocation.home.RequestDigests;
import dev.driftwood.invocation.wire.Intent;
import dev.driftwood.invocation.wire.Observation;
import dev.driftwood.invocation.wire.PackedHistory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * What an attempt has seen since its last write, and what it has yet to replay.
 *
 * <p>While home holds intents that this attempt has not reached, answers come from those and not from the store. A
 * running digest of the effects shows at once if the function asks anything other than it did before.
 *
 * <p>Each task of a fork has a branch of the history. When the tasks have ended, what they saw is appended to the parent's
 * history in the order of the tasks, just as if they had run in turn.
 */
final class History {
    /** Of all intents together, so that any one fits in a log entry and all of them in a reply. */
    static final int MAX_BYTES = 768 * 1024;

    interface Source {
        Answer ask() throws PermanentFailureException, SupersededException;
    }

    private final Deque<Intent> ahead;
    private final long aheadBytes;
    private final ByteString branch;
    private Intent.Builder draft;
    private int step;
    private int failedConditions;
    private long mark;
    private long bytes;

    History(PackedHistory packed) {
        ahead = new ArrayDeque<>(packed.getAheadList());
        aheadBytes = ahead.stream().mapToLong(Intent::getSerializedSize).sum();
        branch = packed.getBranch();
        draft = packed.getDraft().toBuilder();
        step = packed.getStep();
        failedConditions = packed.getFailedConditions();
        mark = packed.getMark();
        bytes = packed.getBytes();
    }

    static History replaying(List<Intent> intents, long mark) {
        return new History(
                PackedHistory.newBuilder().addAllAhead(intents).setMark(mark).build());
    }

    PackedHistory pack() {
        return PackedHistory.newBuilder()
                .setStep(step)
                .setFailedConditions(failedConditions)
                .setDraft(draft)
                .addAllAhead(ahead)
                .setMark(mark)
                .setBytes(bytes)
                .setBranch(branch)
                .build();
    }

    /** For a task of the fork that was last noted. If the parent is replaying, the task replays what it saw before. */
    History branch(int task) {
        ByteString name = RequestDigests.of(draft.getDigest(), "task " + task, ByteString.EMPTY);
        PackedHistory.Builder branched = PackedHistory.newBuilder()
                .setStep(step)
                .setBranch(name)
                .setDraft(Intent.newBuilder().setDigest(name));
        if (isReplaying()) {
            branched.addAheadBuilder()
                    .addAllObservations(ahead.getFirst().getObservationsList().stream()
                            .filter(observation -> observation.getBranch().equals(name))
                            .toList());
        }
        return new History(branched.build());
    }

    /** Call it for each task in turn. */
    void join(PackedHistory task) {
        bytes += task.getBytes();
        if (isWhole()) {
            draft.addAllObservations(task.getDraft().getObservationsList());
        }
    }

    /** This history, not yet begun, once it has come as far as another run did before its first write. */
    History after(PackedHistory prefix) {
        return new History(prefix.toBuilder().addAllAhead(ahead).setMark(mark).build());
    }

    /** Whether that run saw just what this one is to replay first, as far as it came. */
    boolean replays(PackedHistory prefix) {
        List<Observation> recorded = ahead.getFirst().getObservationsList();
        List<Observation> seen = prefix.getDraft().getObservationsList();
        return seen.size() <= recorded.size()
                && recorded.subList(0, seen.size()).equals(seen);
    }

    /** Adds an effect to the digest, before it is answered. */
    void note(Effect effect) {
        if (!(effect instanceof Effect.Refetch)) {
            draft.setDigest(
                    RequestDigests.of(draft.getDigest(), Recordings.describe(effect), Recordings.payload(effect)));
        }
    }

    /** Answers the effect that was last noted: as it was answered before if home knows, and otherwise afresh. */
    Answer answer(Source source) throws PermanentFailureException, SupersededException {
        Answer answer = isReplaying() ? replay() : source.ask();
        if (answer instanceof Answer.Written written) {
            draft.setPreviousWriteVersion(written.version());
        } else if (answer instanceof Answer.ConditionFailed) {
            failedConditions++;
        }
        ByteString recorded = Recordings.record(answer);
        bytes += recorded.size() + draft.getDigest().size() + branch.size() + Long.BYTES;
        // Past the limit no write will be allowed, but a function that only reads can do without its history.
        if (isWhole()) {
            draft.addObservations(Observation.newBuilder()
                    .setDigest(draft.getDigest())
                    .setAnswer(recorded)
                    .setBranch(branch));
        }
        return answer;
    }

    private Answer replay() throws PermanentFailureException {
        List<Observation> known = ahead.getFirst().getObservationsList();
        int next = draft.getObservationsCount();
        if (next >= known.size() || !known.get(next).getDigest().equals(draft.getDigest())) {
            throw PermanentFailureException.diverged();
        }
        return Recordings.play(known.get(next).getAnswer());
    }

    /** The intent for the write that was last noted. */
    Intent intent(String key) throws PermanentFailureException {
        bytes += draft.setKey(key).getKeyBytes().size() + draft.getDigest().size() + 2 * Long.BYTES;
        if (!isWhole()) {
            throw PermanentFailureException.historyTooLarge(MAX_BYTES);
        }
        return draft.build();
    }

    /** Moves past an intent that home holds. */
    void advance(Intent intent) throws PermanentFailureException {
        if (isReplaying()) {
            if (!ahead.getFirst()
                    .equals(intent.toBuilder()
                            .setIsOutOfCpu(replaysAStopForCpu())
                            .build())) {
                throw PermanentFailureException.diverged();
            }
            ahead.removeFirst();
        }
        draft = Intent.newBuilder().setDigest(intent.getDigest());
        step++;
    }

    boolean isWhole() {
        return bytes <= MAX_BYTES;
    }

    /** At most, for what it has seen and what it replays. */
    long heapBytes() {
        return Math.min(bytes, MAX_BYTES) + aheadBytes;
    }

    boolean isReplaying() {
        return !ahead.isEmpty();
    }

    /** Whether the next write to replay is that of an attempt which had used all of its CPU time. */
    boolean replaysAStopForCpu() {
        return isReplaying() && ahead.getFirst().getIsOutOfCpu();
    }

    /** Whether another attempt could be made to read the same versions as this one. */
    boolean isBoundByIntents() {
        return step > 0 || isReplaying();
    }

    int step() {
        return step;
    }

    int failedConditions() {
        return failedConditions;
    }

    long previousWriteVersion() {
        return draft.getPreviousWriteVersion();
    }

    long mark() {
        return mark;
    }

    void learnMark(long mark) {
        this.mark = mark;
    }
}
