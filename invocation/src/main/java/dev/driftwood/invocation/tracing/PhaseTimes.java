package dev.driftwood.invocation.tracing;

import dev.driftwood.base.MonotonicClock;
import dev.driftwood.continuation.Effect;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides the time that a send spends at its gateway, or an attempt on one node, among phases, and logs that in one line. One thread
 * at a time may use it.
 */
public final class PhaseTimes {
    private static final Logger log = LoggerFactory.getLogger(PhaseTimes.class);

    public enum Phase {
        /** At the gateway, until the send is admitted. */
        ADMISSION,
        /** At the gateway, from then until the reply. */
        OUTCOME,
        /** Getting a thread and the module, and restoring a continuation. */
        ARRIVAL,
        /** Waiting for a core. */
        QUEUE,
        COMPUTE,
        /** Choosing a node, which may mean asking some. */
        PLACEMENT,
        SHIPPING,
        LOOK_UP,
        DISK,
        PULL,
        WRITE,
        /** Waiting for the tasks of a fork, which have lines of their own. */
        TASKS,
        FETCH,
        COMMIT,
        /** The attempt's own thread, from the end of a turn until it knows what comes next. */
        HANDLER;

        public static Phase of(Effect effect, boolean pulls) {
            return switch (effect) {
                case Effect.Read _, Effect.Refetch _ -> pulls ? PULL : DISK;
                case Effect.Open _, Effect.Stat _, Effect.OpenRendition _, Effect.List _ -> LOOK_UP;
                case Effect.Write _, Effect.Append _, Effect.Delete _, Effect.Checkpoint _ -> WRITE;
                case Effect.Fetch _ -> FETCH;
                case Effect.Setting _ -> HANDLER;
                case Effect.Fork _ -> TASKS;
                case Effect.Look _ -> HANDLER;
            };
        }
    }

    private final MonotonicClock clock;
    private final Map<Phase, Long> nanos = new EnumMap<>(Phase.class);
    private volatile Phase current;
    private long since;

    public PhaseTimes(MonotonicClock clock, Phase first) {
        this.clock = clock;
        current = first;
        since = clock.nanos();
    }

    public void enter(Phase next) {
        long now = clock.nanos();
        nanos.merge(current, now - since, Long::sum);
        current = next;
        since = now;
    }

    /** Any thread may ask. */
    public Phase current() {
        return current;
    }

    /** @param kind {@code send}, {@code attempt} or {@code task} */
    public void log(String kind, String id) {
        if (log.isDebugEnabled()) {
            enter(current);
            var micros = new StringBuilder();
            nanos.forEach(
                    (phase, took) -> micros.append(' ' + phase.name().toLowerCase(Locale.ROOT) + '=' + took / 1000));
            // A caller chooses the id, and must not be able to forge a line of the log with it.
            log.debug("{} {}{}", kind, id.replaceAll("[\\p{Cntrl} ]", "_"), micros);
        }
    }
}
