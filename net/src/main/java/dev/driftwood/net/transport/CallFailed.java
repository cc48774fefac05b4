package dev.driftwood.net.transport;

/** A call that got no answer. The subclass says what the caller may conclude. These are routine, and carry no stack. */
public abstract sealed class CallFailed extends Exception {
    private CallFailed(String message) {
        super(message, null, false, false);
    }

    /** Whether the handler may have acted on the call, or may yet. */
    public boolean mayHaveRun() {
        return this instanceof NoReply;
    }

    /** The request never left whole, so its handler will never run. */
    public static final class NotSent extends CallFailed {
        public NotSent(String message) {
            super(message);
        }
    }

    /** The handler may have run, may be running, or may run later. */
    public static final class NoReply extends CallFailed {
        public NoReply(String message) {
            super(message);
        }
    }

    /** The peer answered that it did nothing. */
    public static final class Refused extends CallFailed {
        private final boolean busy;

        public Refused(String message) {
            this(message, false);
        }

        private Refused(String message, boolean busy) {
            super(message);
            this.busy = busy;
        }

        /** A refusal for want of room, which a later try may not meet. */
        public static Refused busy(String message) {
            return new Refused(message, true);
        }

        public boolean isBusy() {
            return busy;
        }
    }
}
