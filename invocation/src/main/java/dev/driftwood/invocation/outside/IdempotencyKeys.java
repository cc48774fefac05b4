package dev.driftwood.invocation.outside;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.overlay.Overlay;
import dev.driftwood.continuation.overlay.ReadSet;
import dev.driftwood.continuation.wire.Reads;
import dev.driftwood.continuation.wire.Sighting;
import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.home.RequestDigests;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.workflow.Steps;
import java.util.HexFormat;
import java.util.stream.Stream;

/**
 * The key under which a service may replay its reply. Two runs of a call have the same key for a request only if they have found the same
 * objects, have had the same exchanges, and now ask the same. So no run is given the answer to another question.
 *
 * <p>A reply's headers are left out, since they have its date. So is all that the function is not shown.
 */
final class IdempotencyKeys {
    private IdempotencyKeys() {}

    /** Continues the digest of the run's earlier exchanges. */
    static ByteString digestOf(Effect.Fetch fetch, Attempt attempt) {
        ByteString digest = attempt.outside().getDigest();
        Stream<String> request = Stream.concat(
                Stream.of(callOf(attempt.request()), fetch.method(), fetch.url()),
                fetch.headers().stream().flatMap(part -> Stream.of(part.name(), part.text(), part.secret())));
        Stream<String> object = fetch.object().stream().map(read -> read.key() + " " + read.version());
        for (String text : Stream.of(request, object, foundBy(attempt))
                .flatMap(texts -> texts)
                .toList()) {
            digest = RequestDigests.of(digest, text, ByteString.EMPTY);
        }
        return RequestDigests.of(digest, "body", fetch.body());
    }

    static ByteString followedBy(ByteString digest, EffectAnswer answer) {
        return answer instanceof EffectAnswer.Reply reply
                ? RequestDigests.of(digest, "status " + reply.status(), reply.body())
                : digest;
    }

    static String textOf(ByteString digest) {
        return HexFormat.of().formatHex(digest.toByteArray());
    }

    /** Every attempt has the accepted request's seed. A step that is repeated is a new invocation. */
    private static String callOf(Request invocation) {
        return invocation.hasStep()
                ? Steps.workOf(invocation) + " " + invocation.getStep().getWorkflow()
                : invocation.getSeed() + " " + invocation.getId();
    }

    /** In an order that does not depend on how the tasks of a fork were run. */
    private static Stream<String> foundBy(Attempt attempt) {
        Reads reads = attempt.overlay().reads().pack();
        Stream<MessageLite> others = Stream.concat(
                reads.getListedList().stream(),
                attempt.capture().getDependenciesList().stream()
                        .map(dependency -> dependency.toBuilder().clearPage().build()));
        return Stream.concat(
                        reads.getSightingsList().stream().map(IdempotencyKeys::describe),
                        others.map(found -> textOf(RequestDigests.of(ByteString.EMPTY, "", found.toByteString()))))
                .sorted();
    }

    private static String describe(Sighting seen) {
        return Overlay.answerTo(seen.getFirst()) + " " + Overlay.answerTo(ReadSet.latestOf(seen)) + " " + seen.getKey();
    }
}
