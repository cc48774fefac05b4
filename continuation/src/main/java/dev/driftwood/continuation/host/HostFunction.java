package dev.driftwood.continuation.host;

/**
 * One import.
 *
 * @param signature parameters, a colon and the result, with {@code i} for 32 bits and {@code I} for 64
 * @param mayYield whether its callers must be made able to pause
 */
public record HostFunction(String signature, boolean mayYield, Body body) {
    public interface Body {
        long call(HostState environment, Arguments arguments);
    }

    /** A call's raw arguments, read by position. */
    public static final class Arguments {
        private final long[] values;

        Arguments(long[] values) {
            this.values = values;
        }

        int i32(int index) {
            return (int) values[index];
        }

        /** A pointer or a size. */
        long u32(int index) {
            return values[index] & 0xFFFF_FFFFL;
        }

        long i64(int index) {
            return values[index];
        }
    }

    public int parameterCount() {
        return signature.indexOf(':');
    }

    public long call(HostState environment, long[] arguments) {
        environment.memory.beginCall();
        long result;
        try {
            environment.writeBehind.continueFlush();
            result = body.call(environment, new Arguments(arguments));
        } catch (Errno.Raised raised) {
            result = raised.errno();
        }
        environment.lookUps.forget();
        return result;
    }
}
