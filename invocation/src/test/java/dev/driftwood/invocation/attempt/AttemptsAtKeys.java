package dev.driftwood.invocation.attempt;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Budget;
import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Effect;
import dev.driftwood.invocation.LookUps;
import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.placement.FunctionProfiles;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.store.ObjectCalls;
import dev.driftwood.store.commit.KeyLock;
import dev.driftwood.store.commit.KeyStamp;
import dev.driftwood.store.commit.KeyState;
import dev.driftwood.store.commit.LockAnswer;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Function;

/** Attempts that are not accepted, and have come to a write that needs a turn. */
public final class AttemptsAtKeys {
    static final LockAnswer<KeyState> GRANTED =
            new LockAnswer.Granted<>(new KeyState(Optional.empty(), new KeyStamp(0, false, 1)));

    private AttemptsAtKeys() {}

    public static Attempt fresh() {
        return of(Request.getDefaultInstance());
    }

    public static KeyLock firstTurnOf(Attempt attempt) {
        List<KeyLock> asked = new ArrayList<>();
        ask(attempt, turn -> {
            asked.add(turn);
            return GRANTED;
        });
        return asked.getFirst();
    }

    public static Attempt of(Request request) {
        return Attempt.beginEarly(request, new AttemptTrace.Stop("s0", new FunctionProfiles()));
    }

    public static Attempt holding() {
        Attempt attempt = fresh();
        ask(attempt, _ -> GRANTED);
        return attempt;
    }

    public static Attempt waiting() {
        Attempt attempt = fresh();
        assertThatThrownBy(() -> ask(attempt, _ -> {
                    throw new CancellationException("the answer never comes");
                }))
                .isInstanceOf(CancellationException.class);
        return attempt;
    }

    private static void ask(Attempt attempt, Function<KeyLock, LockAnswer<KeyState>> leader) {
        var objects = (ObjectCalls) Proxy.newProxyInstance(
                ObjectCalls.class.getClassLoader(),
                new Class<?>[] {ObjectCalls.class},
                (_, _, arguments) -> leader.apply((KeyLock) arguments[1]));
        var write = new Effect.Write("box/key", ByteString.EMPTY, new Condition.Always());
        var store = new StoreEffects(objects, LookUps.breakerOfOneHealthyShard(), new Budget("reads", 1 << 20));
        var _ = attempt.turns().lookUp(write.key(), write, store);
    }
}
