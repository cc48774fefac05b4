package dev.driftwood.continuation.host;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Outcome;

/** The ways in which a host call does not return. They are control flow, so they have no stack trace. */
public abstract sealed class HostCallInterruption extends RuntimeException {
    private HostCallInterruption(String message) {
        super(message, null, false, false);
    }

    /** The call needs an answer, and must be repeated once there is one. */
    public static final class Suspension extends HostCallInterruption {
        private final Effect effect;

        Suspension(Effect effect) {
            super("suspended");
            this.effect = effect;
        }

        public Effect effect() {
            return effect;
        }
    }

    /** The function called {@code exit(0)}. */
    public static final class Exit extends HostCallInterruption {
        Exit() {
            super("exited");
        }
    }

    /** A task of a fork has its result, or a step of a workflow has been saved. */
    public static final class Return extends HostCallInterruption {
        private final Outcome outcome;

        Return(Outcome outcome) {
            super("returned");
            this.outcome = outcome;
        }

        public Outcome outcome() {
            return outcome;
        }
    }

    /** The function has failed, by its own word or by its own fault. */
    public static final class Failure extends HostCallInterruption {
        private final String code;

        public Failure(String code, String message) {
            super(message);
            this.code = code;
        }

        String code() {
            return code;
        }
    }
}
