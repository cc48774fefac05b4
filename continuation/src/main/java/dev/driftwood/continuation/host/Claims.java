package dev.driftwood.continuation.host;

import dev.driftwood.continuation.Answer;
import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.wire.ClaimState;
import java.util.function.Supplier;

/**
 * Creates a name for {@code mkdir} or {@code O_EXCL}. The folder {@code NAME/} and the file {@code NAME} are two objects, in different
 * shards, so no one condition covers both.
 *
 * <p><b>Why at most one program gets the name.</b> Each first writes its own object, and then looks for the other kind. Writes and
 * look-ups are linearizable, so of two that overlap, at least one finds its rival. That one deletes its own object again. Both may.
 */
final class Claims {
    private final EffectSuspender effects;

    /** How far the claim has come for which the host call is suspended. */
    private ClaimState state;

    Claims(EffectSuspender effects, ClaimState state) {
        this.effects = effects;
        this.state = state;
    }

    ClaimState toWire() {
        return state;
    }

    /** As {@link EffectSuspender#mutate}, for a write of the key on the condition of its absence. */
    Answer create(String key, long bytes, Supplier<Effect.Mutation> write) {
        if (state.getVersion() == 0) {
            Answer answer = effects.mutate(bytes, write);
            if (!(answer instanceof Answer.Written written)) {
                return answer;
            }
            state = ClaimState.newBuilder().setVersion(written.version()).build();
        }
        String rival = key.endsWith("/") ? key.substring(0, key.length() - 1) : key + "/";
        if (!state.getContested() && effects.attempt(new Effect.Stat(rival)) instanceof Answer.Found) {
            state = state.toBuilder().setContested(true).build();
        }
        Answer answer = new Answer.Written(state.getVersion(), bytes);
        if (state.getContested()) {
            effects.perform(new Effect.Delete(key, new Condition.IfVersion(state.getVersion())));
            answer = new Answer.ConditionFailed();
        }
        state = ClaimState.getDefaultInstance();
        return answer;
    }
}
