package dev.driftwood.gateway.api;

import dev.driftwood.base.Budget;
import dev.driftwood.base.load.AdmissionFlow;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.route.RequestAdmission;
import dev.driftwood.store.outbox.Outboxes;
import dev.driftwood.store.peer.ShardSweep;
import java.time.Duration;
import java.util.Optional;

/** Admits the requests that ask every shard, of which a node can afford only a few at once. */
public final class ShardSurveyLimiter {
    private static final int AT_ONCE = 8;

    /** Apart from other requests' memory, because a survey waits for seconds while any shard is down. */
    private final Budget memory = new Budget("shard surveys", AT_ONCE * Outboxes.SURVEY_BYTES);

    /** How long the request wants to wait for each shard. */
    static Duration patienceOf(Endpoint.Call call) throws RequestFailure {
        Optional<String> seconds = call.request().target().parameter("wait");
        long most = ShardSweep.TIME_TO_SIT_OUT_A_CRASH.toSeconds();
        if (seconds.filter(text -> !text.matches("[1-9]\\d{0,8}") || Long.parseLong(text) > most)
                .isPresent()) {
            throw ErrorCode.INVALID_ARGUMENT.because("'wait' is a number of seconds from 1 to " + most + ".");
        }
        return seconds.map(Long::parseLong).map(Duration::ofSeconds).orElse(Outboxes.USUAL_PATIENCE);
    }

    Endpoint.Action inTurn(Endpoint.Action action) {
        return Endpoint.admitted(AdmissionFlow.OBJECT_READS, call -> {
            try (var _ = new RequestAdmission(memory, call.admission().controller()).admit(Outboxes.SURVEY_BYTES)) {
                return action.run(call);
            }
        });
    }
}
