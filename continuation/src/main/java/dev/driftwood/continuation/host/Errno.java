package dev.driftwood.continuation.host;

/** WASI's error numbers. */
final class Errno {
    static final int SUCCESS = 0;
    static final int NO_ACCESS = 2;
    static final int BAD_DESCRIPTOR = 8;
    static final int BUSY = 10;
    static final int EXISTS = 20;
    static final int ILLEGAL_BYTES = 25;
    static final int INVALID = 28;
    static final int IS_DIRECTORY = 31;
    static final int TOO_MANY_OPEN = 33;
    static final int NAME_TOO_LONG = 37;
    static final int NO_ENTRY = 44;
    static final int NO_SPACE = 51;
    static final int NOT_DIRECTORY = 54;
    static final int NOT_EMPTY = 55;
    static final int NOT_SOCKET = 57;
    static final int NOT_SUPPORTED = 58;
    static final int OVERFLOW = 61;
    static final int NOT_SEEKABLE = 70;
    static final int CROSS_DEVICE = 75;

    private Errno() {}

    /** Makes the current host call return this error. */
    static final class Raised extends RuntimeException {
        private final int errno;

        Raised(int errno) {
            super(null, null, false, false);
            this.errno = errno;
        }

        int errno() {
            return errno;
        }
    }

    static void require(boolean condition, int otherwise) {
        if (!condition) {
            throw new Raised(otherwise);
        }
    }

    /** A flag that WASI does not define is an error, and is never ignored. */
    static void requireOnly(int flags, int defined) {
        require((flags & ~defined) == 0, INVALID);
    }
}
