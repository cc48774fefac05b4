package dev.driftwood.invocation.simulation;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.commit.AppendPlace;
import dev.driftwood.store.commit.KeyStamp;
import dev.driftwood.store.commit.KeyTurn;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.wire.Located;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Stands for the queues that leaders keep in memory, but serves waiters in no order. A turn only ever saves work. */
final class SimulatedTurns {
    private static final Duration NAP = Duration.ofMillis(40);

    private record Grant(long holder, long version, Deadline leaseEnd) {}

    private final Timeline time;
    private final ToLongFunction<ObjectName> lastVersionOf;
    private final Map<ObjectName, Grant> grants = new HashMap<>();

    private final Map<ObjectName, AppendPlace> predictions = new HashMap<>();

    SimulatedTurns(Timeline time, ToLongFunction<ObjectName> lastVersionOf) {
        this.time = time;
        this.lastVersionOf = lastVersionOf;
    }

    /** Returns what the look found, or nothing if the turn did not come in time. */
    Optional<Located> take(ObjectName name, KeyTurn turn, Supplier<Located> look) {
        for (Deadline wait = Deadline.after(time, turn.maxWait()); isHeldByAnother(name, turn.holder()); ) {
            if (!wait.pause(NAP)) {
                return Optional.empty();
            }
        }
        grants.put(name, new Grant(turn.holder(), Long.MAX_VALUE, Deadline.after(time, turn.lease())));
        Located key = look.get();
        grants.put(name, new Grant(turn.holder(), key.getLastNumber(), Deadline.after(time, turn.lease())));
        return Optional.of(key);
    }

    /** It keeps no order and notices no loss, so many of its predictions are wrong. Every third holder gets no place. */
    Optional<AppendPlace> join(ObjectName name, KeyTurn turn, long length, Supplier<Located> look) {
        if (turn.holder() % 3 == 0) {
            return Optional.empty();
        }
        Located key = look.get();
        AppendPlace predicted = predictions.remove(name);
        if (predicted != null && predicted.stamp().nextVersion() > key.getNextNumber()) {
            return Optional.of(predicted);
        }
        long size = key.getVersion().getSize();
        predictions.put(
                name,
                new AppendPlace(new KeyStamp(key.getNextNumber(), true, key.getNextNumber() + 1), size + length, true));
        return Optional.of(
                new AppendPlace(new KeyStamp(key.getLastNumber(), key.hasVersion(), key.getNextNumber()), size, false));
    }

    void end(ObjectName name, long holder) {
        grants.computeIfPresent(name, (_, grant) -> grant.holder() == holder ? null : grant);
    }

    private boolean isHeldByAnother(ObjectName name, long holder) {
        Grant grant = grants.get(name);
        return grant != null
                && grant.holder() != holder
                && !grant.leaseEnd().hasPassed()
                && lastVersionOf.applyAsLong(name) <= grant.version();
    }
}
