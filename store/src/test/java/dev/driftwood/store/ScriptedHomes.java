package dev.driftwood.store;

import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.commit.Round;
import dev.driftwood.store.commit.RoundHomes;
import dev.driftwood.store.object.StoreException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The homes of every round, which decide whatever the test says. */
public final class ScriptedHomes implements RoundHomes {
    public volatile boolean isDown;

    private final Map<Round, State> states = new ConcurrentHashMap<>();
    private final AtomicLong sequences = new AtomicLong();

    /** It is younger than every round before it. */
    public Round open() {
        long sequence = sequences.incrementAndGet();
        var round = new Round(new KeyHash(0), 1, sequence, 0, sequence);
        states.put(round, State.OPEN);
        return round;
    }

    /** Returns false if somebody has aborted it. */
    public boolean commit(Round round) {
        return states.replace(round, State.OPEN, State.COMMITTED);
    }

    public void end(Round round) {
        states.remove(round);
    }

    @Override
    public State stateOf(Round round, Deadline deadline) {
        if (isDown) {
            throw new StoreException.Unavailable("the home is down", null);
        }
        return states.getOrDefault(round, State.OVER);
    }

    @Override
    public State abort(Round round, Deadline deadline) {
        if (!isDown) {
            states.remove(round, State.OPEN);
        }
        return stateOf(round, deadline);
    }
}
