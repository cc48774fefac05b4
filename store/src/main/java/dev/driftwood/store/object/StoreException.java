package dev.driftwood.store.object;

import org.jspecify.annotations.Nullable;

/** The store could not do what was asked. Each subclass says exactly what the caller may conclude. */
public abstract sealed class StoreException extends RuntimeException {
    private StoreException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }

    /** Too few holders answered in time. If this call was a write, it was not applied and never will be. */
    public static final class Unavailable extends StoreException {
        public Unavailable(String message, @Nullable Throwable cause) {
            super(message, cause);
        }
    }

    /** A write was proposed but not confirmed. It may have applied, and may still apply. */
    public static final class OutcomeUnknown extends StoreException {
        public OutcomeUnknown(String message, @Nullable Throwable cause) {
            super(message, cause);
        }
    }

    /** A disk that the write needs is full. This call was not applied and never will be. */
    public static final class DiskFull extends StoreException {
        public DiskFull(String message) {
            super(message, null);
        }
    }

    /** The version was replaced longer ago than the store keeps replaced versions, or never existed. */
    public static final class VersionGone extends StoreException {
        public VersionGone(ObjectName name, long version) {
            this("version " + version + " of " + name);
        }

        public VersionGone(String what) {
            super(what + " is no longer kept", null);
        }
    }
}
