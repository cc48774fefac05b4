package dev.driftwood.invocation.outside;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Continuation;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.attempt.EffectAnswerer;
import dev.driftwood.invocation.attempt.PermanentFailureException;
import dev.driftwood.invocation.attempt.ReadBuffer;
import dev.driftwood.invocation.attempt.SupersededException;
import dev.driftwood.invocation.outside.OutsideClient.Stopped;
import dev.driftwood.invocation.wire.Environment;
import dev.driftwood.invocation.wire.OutsideProgress;
import dev.driftwood.invocation.wire.OutsideRequest;
import dev.driftwood.invocation.wire.Request;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Answers a function's settings and its requests to other services. It waits for a reply without a core, and may be spilled meanwhile.
 *
 * <p><b>What can repeat.</b> A function that has been granted an origin runs only once it is accepted, is never hedged, and shares no work.
 * So a request is repeated only by a later run of the same invocation. {@link IdempotencyKeys} says when it has the same key.
 */
public record OutsideEffects(Attempt attempt, OutsideClient client, Consumer<Request> onWait, EffectAnswerer inner)
        implements EffectAnswerer {
    private static final int MAX_REQUESTS = 100;

    /** These are committed with the outcome, which must fit in a log entry. */
    private static final int MAX_REQUESTS_AFTER_COMMIT = 8;

    private static final int MAX_BYTES_AFTER_COMMIT = 32 << 10;

    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** What is left of the call's deadline when a request gives up, so that the function can still deal with that. */
    private static final Duration TIME_TO_END = Duration.ofSeconds(2);

    private static final int PIECE_BYTES = 128 << 10;
    private static final EffectAnswer QUEUED = new EffectAnswer.Reply(202, List.of(), ByteString.EMPTY);

    @Override
    public EffectAnswer perform(Effect effect, Continuation rest, ReadBuffer buffer)
            throws PermanentFailureException, SupersededException {
        return switch (effect) {
            case Effect.Setting(var name) ->
                environment().getSettingsList().stream()
                        .filter(setting -> setting.getName().equals(name))
                        .<EffectAnswer>map(setting -> new EffectAnswer.Text(setting.getValue()))
                        .findAny()
                        .orElseGet(EffectAnswer.Missing::new);
            case Effect.Fetch fetch -> fetch(fetch, rest, buffer);
            default -> inner.perform(effect, rest, buffer);
        };
    }

    @Override
    public boolean isPlaced(Effect effect) {
        return !(effect.placedAs() instanceof Effect.Fetch || effect instanceof Effect.Setting)
                && inner.isPlaced(effect.placedAs());
    }

    private Environment environment() {
        return attempt.request().getCode().getEnvironment();
    }

    private EffectAnswer fetch(Effect.Fetch fetch, Continuation rest, ReadBuffer buffer)
            throws PermanentFailureException, SupersededException {
        OutsideProgress before = attempt.outside();
        ByteString digest = IdempotencyKeys.digestOf(fetch, attempt);
        OutsideRequest request = OutsideRequests.describe(fetch, attempt.request(), IdempotencyKeys.textOf(digest));
        OutsideProgress.Builder after = before.toBuilder().setRequests(before.getRequests() + 1);
        if (fetch.isAfterCommit()) {
            after.addAfterCommit(request);
        }
        Optional<String> objection = objectionTo(fetch, after.build())
                .or(() -> OutsideRequests.objectionTo(fetch, environment()))
                .or(() -> client.objectionTo(request));
        if (objection.isPresent()) {
            return new EffectAnswer.Rejected(objection.get());
        }
        EffectAnswer answer = fetch.isAfterCommit() ? QUEUED : send(request, fetch, rest, buffer);
        attempt.askedOutside(
                after.setDigest(IdempotencyKeys.followedBy(digest, answer)).build());
        return answer;
    }

    private EffectAnswer send(OutsideRequest request, Effect.Fetch fetch, Continuation rest, ReadBuffer buffer)
            throws PermanentFailureException, SupersededException {
        onWait.accept(attempt.request());
        try {
            return client.send(
                    request,
                    environment().getSecretsList(),
                    fetch.object()
                            .map(whole -> new OutsideClient.StreamedBody(
                                    whole.length(), connection -> copy(whole, rest, buffer, connection))),
                    patience(),
                    this::pay);
        } catch (Stopped stopped) {
            switch (stopped.getCause()) {
                case PermanentFailureException failure -> throw failure;
                case RuntimeException unchecked -> throw unchecked;
                case null, default -> throw new SupersededException(String.valueOf(stopped.getMessage()));
            }
        }
    }

    private Optional<String> objectionTo(Effect.Fetch fetch, OutsideProgress after) {
        if (attempt.request().hasCapture()) {
            return Optional.of("a rendition cannot fetch, since its result is kept and shared");
        } else if (after.getRequests() > MAX_REQUESTS) {
            return Optional.of("a function may fetch " + MAX_REQUESTS + " times");
        } else if (fetch.isAfterCommit() && fetch.object().isPresent()) {
            return Optional.of("a request that is sent after the commit cannot have an object as its body");
        } else if (after.getAfterCommitCount() > MAX_REQUESTS_AFTER_COMMIT
                || after.toBuilder().clearDigest().build().getSerializedSize() > MAX_BYTES_AFTER_COMMIT) {
            return Optional.of("after its commit a function may send " + MAX_REQUESTS_AFTER_COMMIT + " requests, of "
                    + MAX_BYTES_AFTER_COMMIT + " bytes in all");
        }
        return Optional.empty();
    }

    private Duration patience() {
        Duration left = attempt.deadline().orElseThrow().moment().remaining();
        return Collections.min(List.of(PATIENCE, left.minus(TIME_TO_END)));
    }

    private void pay(int bytes) {
        if (!attempt.lodger().orElseThrow().tryHoldForAnswer(bytes)) {
            throw new Stopped(new SupersededException("this node has no memory for a reply"));
        }
    }

    private void copy(Effect.Read whole, Continuation rest, ReadBuffer buffer, OutputStream connection)
            throws IOException {
        var piece = new byte[Math.min(PIECE_BYTES, whole.length())];
        pay(piece.length);
        for (int at = 0; at < whole.length(); at += piece.length) {
            int length = Math.min(piece.length, whole.length() - at);
            var read = new Effect.Read(whole.key(), whole.version(), at, length, whole.objectBytes());
            try (buffer) {
                ((EffectAnswer.Bytes) inner.perform(read, rest, buffer)).copyTo(MemorySegment.ofArray(piece));
            } catch (PermanentFailureException | SupersededException | RuntimeException e) {
                throw new Stopped(e);
            }
            connection.write(piece, 0, length);
        }
    }
}
