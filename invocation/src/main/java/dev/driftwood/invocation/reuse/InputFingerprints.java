package dev.driftwood.invocation.reuse;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.OwnInputQuery;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.home.RequestDigests;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.Request;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * Digests of what one request would answer to sets of looks, worked out without running its function. Two requests have
 * the same digest for a set only if they have the same code, limits and grants to read, and give the same answers.
 */
final class InputFingerprints {
    private final Request request;
    private final ByteString code;
    private final Map<String, ByteString> answers = new HashMap<>();

    InputFingerprints(Request request) {
        this.request = request;
        // A prefix ends before the first write, so the grants to write cannot have shaped it.
        Code reading = Grants.of(request.getCode())
                .withoutWriting()
                .applyTo(request.getCode().toBuilder().clearGrants().build());
        code = reading.toByteString();
    }

    /** @param looks as {@link OwnInputQuery#toString} writes them, in any order */
    ByteString of(Collection<String> looks) {
        List<ByteString> pairs = new ArrayList<>();
        new TreeSet<>(looks).forEach(look -> pairs.add(answers.computeIfAbsent(look, this::framedAnswer)));
        return RequestDigests.of(code, "looks", ByteString.copyFrom(pairs));
    }

    /** Each part is preceded by its length, so that no two lists of answers have the same bytes. */
    private ByteString framedAnswer(String look) {
        // No two sends have the same seed, which is all that a look at randomness needs to show here.
        var inputs =
                new RunInputs(request.getArguments(), request.getSeed(), Instant.ofEpochMilli(request.getTimeMillis()));
        ByteString answer = OwnInputQuery.parse(look).answerFor(inputs).orElse(null);
        ByteString head =
                ByteString.copyFromUtf8(look.length() + " " + look + (answer == null ? -1 : answer.size()) + " ");
        return answer == null ? head : head.concat(answer);
    }
}
