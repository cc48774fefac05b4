package dev.driftwood.invocation.simulation;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.commit.AppendPlace;
import dev.driftwood.store.commit.GapsBetweenTurns;
import dev.driftwood.store.commit.KeyStamp;
import dev.driftwood.store.commit.KeyTurn;
import dev.driftwood.store.commit.TurnAnswer;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.turn.TurnQueue;
import dev.driftwood.store.wire.KeyRows;
import dev.driftwood.store.wire.Located;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** The queues that leaders keep in memory. Those of turns are the real ones. A turn only ever saves work. */
final class SimulatedTurns implements GapsBetweenTurns {
    private static final Duration SHORTEST_NAP = Duration.ofMillis(10);
    private static final Duration LONGEST_NAP = Duration.ofMillis(40);

    private final Timeline time;
    private final Function<ObjectName, Located> headOf;
    private final Map<ObjectName, TurnQueue> queues = new HashMap<>();
    private final Map<ObjectName, AppendPlace> predictions = new HashMap<>();

    SimulatedTurns(Timeline time, Function<ObjectName, Located> headOf) {
        this.time = time;
        this.headOf = headOf;
    }

    TurnAnswer<Located> take(ObjectName name, KeyTurn turn, Supplier<Located> look) {
        try {
            return queueOf(name).take(turn, look);
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    TurnQueue queueOf(ObjectName name) {
        TurnQueue.Sleeper sleeper =
                (_, longest) -> time.sleep(longest.compareTo(LONGEST_NAP) < 0 ? SHORTEST_NAP : LONGEST_NAP);
        return queues.computeIfAbsent(name, _ -> new TurnQueue(() -> headOf.apply(name), time, time, sleeper));
    }

    /** It keeps no order and notices no loss, so many of its predictions are wrong. */
    AppendPlace join(ObjectName name, long length, Supplier<Located> look) {

        Located key = look.get();
        AppendPlace predicted = predictions.remove(name);
        if (predicted != null && predicted.stamp().nextVersion() > key.getNextNumber()) {
            return predicted;
        }
        long size = key.getVersion().getSize();
        predictions.put(
                name,
                new AppendPlace(new KeyStamp(key.getNextNumber(), true, key.getNextNumber() + 1), size + length, true));
        return new AppendPlace(new KeyStamp(key.getLastNumber(), key.hasVersion(), key.getNextNumber()), size, false);
    }

    void renew(ObjectName name, long holder, KeyTurn.Activity activity) {
        switch (activity) {
            case ALIVE -> queueOf(name).hear(holder);
            case PROGRESSING -> queueOf(name).renew(holder);
            case COMMITTING -> queueOf(name).extend(holder);
        }
    }

    @Override
    public Optional<KeyRows> awaitGap(ObjectName name, long writer, Deadline deadline) {
        try {
            Optional<Located> key = Optional.empty();
            while (key.isEmpty() && !deadline.hasPassed()) {
                key = queueOf(name).awaitGap(writer);
            }
            return key.map(Located::getStaged);
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    @Override
    public void leave(ObjectName name, long holder) {
        queueOf(name).end(holder);
    }
}
