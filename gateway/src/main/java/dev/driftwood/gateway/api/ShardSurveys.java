package dev.driftwood.gateway.api;

import dev.driftwood.base.Budget;
import dev.driftwood.base.load.AdmissionFlow;
import dev.driftwood.gateway.route.RequestAdmission;
import dev.driftwood.store.outbox.Outboxes;

/** Admits the requests that ask every shard, of which a node can afford only a few at once. */
public final class ShardSurveys {
    private static final int AT_ONCE = 8;

    /** Apart from other requests' memory, because a survey waits for seconds while any shard is down. */
    private final Budget memory = new Budget("shard surveys", AT_ONCE * Outboxes.SURVEY_BYTES);

    Endpoint.Action inTurn(Endpoint.Action action) {
        return Endpoint.admitted(AdmissionFlow.OBJECT_READS, call -> {
            try (var _ = new RequestAdmission(memory, call.admission().controller()).admit(Outboxes.SURVEY_BYTES)) {
                return action.run(call);
            }
        });
    }
}
