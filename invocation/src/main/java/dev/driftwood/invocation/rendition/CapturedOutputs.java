package dev.driftwood.invocation.rendition;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.RandomSeed;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.attempt.PermanentFailureException;
import dev.driftwood.invocation.wire.CaptureDelivery;
import dev.driftwood.invocation.wire.CaptureFailure;
import dev.driftwood.invocation.wire.CaptureProgress;
import dev.driftwood.invocation.wire.OutputCapture;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.net.transport.ClusterSecret;
import java.time.Instant;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Answers the effects of an invocation that computes a rendition. To the function, its output is an object like any other.
 * In fact the bytes go to the invocation's gateway, and never reach the store.
 *
 * <p>Such an invocation has no grant to write, so any
 * attempt that succeeds has made a valid rendition, and hands it over without waiting for its outcome to be committed.
 */
public record CapturedOutputs(Recipient recipient, ClusterSecret secret) {
    /** Each must find room in the receiver's lane beside the continuations. */
    private static final int MAX_DELIVERY_BYTES = 512 << 10;

    public interface Recipient {
        /** Returns whether the request's gateway took the delivery. */
        boolean deliver(Request request, CaptureDelivery.Builder delivery);
    }

    /**
     * Time and randomness depend on the request alone, so a rendition that is computed again has the same bytes. Its caller knows
     * the request, and so the seed is keyed.
     */
    RunInputs repeatableInputs(Request request) {
        OutputCapture capture = request.getCapture();
        String named = request.getCode().getHash() + " " + capture.getSourceVersion() + " " + request.getArguments();
        return new RunInputs(
                request.getArguments(),
                new RandomSeed(secret.derive("rendition seed", ByteString.copyFromUtf8(named))),
                Instant.ofEpochMilli(capture.getSourceModifiedMillis()),
                false);
    }

    EffectAnswer perform(Attempt attempt, Effect effect) throws PermanentFailureException {
        CaptureProgress output = attempt.capture();
        return switch (effect) {
            case Effect.Open _, Effect.Stat _ ->
                exists(output)
                        ? new EffectAnswer.Found(output.getVersion(), output.getSize())
                        : new EffectAnswer.Missing();
            case Effect.Write write
            when holds(write.condition(), output) ->
                save(
                        attempt,
                        extend(attempt, emptied(output), write.bytes())
                                .setContentType(write.contentType().orElse("")));
            case Effect.Append append -> save(attempt, extend(attempt, output.toBuilder(), append.bytes()));
            case Effect.Delete delete when holds(delete.condition(), output) -> save(attempt, emptied(output));
            case Effect.Write _, Effect.Delete _ -> new EffectAnswer.ConditionFailed();
            default -> new EffectAnswer.Rejected("a rendition's output cannot be read back; work on a file in /tmp");
        };
    }

    /** Does nothing unless the attempt has just computed a rendition, or failed to. */
    void complete(Attempt attempt, Outcome outcome) throws PermanentFailureException {
        if (attempt.request().hasCapture() && outcome instanceof Outcome.Succeeded) {
            deliver(attempt, CaptureDelivery.newBuilder().setCompleted(attempt.capture()));
        } else if (attempt.request().hasCapture() && attempt.task().isEmpty()) {
            var failure = CaptureFailure.newBuilder()
                    .setFault(attempt.ending(outcome).getFault())
                    .setProgress(attempt.capture());
            var _ = recipient.deliver(
                    attempt.request(), CaptureDelivery.newBuilder().setFailed(failure));
        }
    }

    private CaptureProgress.Builder extend(Attempt attempt, CaptureProgress.Builder output, ByteString bytes)
            throws PermanentFailureException {
        int sent = 0;
        do {
            ByteString part = bytes.substring(sent, Math.min(bytes.size(), sent + MAX_DELIVERY_BYTES));
            long draft = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
            var extension = CaptureDelivery.Extension.newBuilder()
                    .setDraft(draft)
                    .setBase(output.getDraft())
                    .setBytes(part);
            deliver(attempt, CaptureDelivery.newBuilder().setExtension(extension));
            output.setDraft(draft).setSize(output.getSize() + part.size());
            sent += part.size();
        } while (sent < bytes.size());
        return output;
    }

    private void deliver(Attempt attempt, CaptureDelivery.Builder delivery) throws PermanentFailureException {
        if (!recipient.deliver(attempt.request(), delivery)) {
            throw PermanentFailureException.undelivered();
        }
    }

    private static EffectAnswer save(Attempt attempt, CaptureProgress.Builder output) {
        attempt.captured(output.setVersion(output.getVersion() + 1).build());
        return new EffectAnswer.Written(output.getVersion(), output.getSize());
    }

    private static CaptureProgress.Builder emptied(CaptureProgress output) {
        return output.toBuilder().clearDraft().clearSize().clearContentType();
    }

    private static boolean exists(CaptureProgress output) {
        return output.getDraft() != 0;
    }

    private static boolean holds(Condition condition, CaptureProgress output) {
        return condition.holdsFor(exists(output) ? output.getVersion() : 0);
    }
}
