package dev.driftwood.continuation.host;

import dev.driftwood.continuation.Outcome.Failed;
import dev.driftwood.continuation.OwnInputQuery;
import dev.driftwood.continuation.host.Descriptor.Stream;
import dev.driftwood.continuation.host.GuestMemory.Struct;
import dev.driftwood.continuation.host.HostCallInterruption.Exit;
import dev.driftwood.continuation.host.HostCallInterruption.Failure;
import dev.driftwood.continuation.host.HostFunction.Arguments;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * WASI's calls about the process itself: its command line, environment, clocks, randomness and end.
 *
 * <pre>
 * subscription:  0 tag (8)   8 kind (1)    16 clock or descriptor (4)   24 timeout (8)   40 flags (2)   48 bytes in all
 * event:         0 tag (8)   8 error (2)   10 kind (1)                  16 bytes ready (8)              32 bytes in all
 * </pre>
 */
final class ProcessCalls {
    private static final int MAX_REASON_CHARS = 500;
    private static final int SUBSCRIPTION_BYTES = 48;
    private static final int EVENT_BYTES = 32;
    private static final int MAX_SUBSCRIPTIONS = 4 * Descriptors.MAX_OPEN;

    private static final int KIND_CLOCK = 0;
    private static final int KIND_READ = 1;
    private static final int KIND_WRITE = 2;
    private static final int TIMEOUT_IS_ABSOLUTE = 1;

    /** The real-time clock is 0. The two after these measure CPU time, which no two runs have in common. */
    private static final int MONOTONIC_CLOCK = 1;

    private record Event(long tag, int kind, long waitNanos, int error, long readyBytes) {}

    private ProcessCalls() {}

    static long argumentSizes(HostState environment, Arguments call) {
        return putSizes(environment, call, environment.process.commandLine());
    }

    static long arguments(HostState environment, Arguments call) {
        return putStrings(environment, call, environment.process.commandLine());
    }

    static long variableSizes(HostState environment, Arguments call) {
        return putSizes(environment, call, environment.process.variables());
    }

    static long variables(HostState environment, Arguments call) {
        return putStrings(environment, call, environment.process.variables());
    }

    static long clockResolution(HostState environment, Arguments call) {
        Errno.require(call.u32(0) <= MONOTONIC_CLOCK, Errno.INVALID);
        environment.memory.struct(call.u32(1), Long.BYTES).put64(0, GuestEntropy.TICK_NANOS);
        return Errno.SUCCESS;
    }

    /** Both clocks are the same one, which never goes back. */
    static long time(HostState environment, Arguments call) {
        Errno.require(call.u32(0) <= MONOTONIC_CLOCK, Errno.INVALID);
        Struct time = environment.memory.struct(call.u32(2), Long.BYTES);
        environment.looks.pauseBefore(OwnInputQuery.ENTROPY);
        time.put64(0, environment.entropy.now());
        return Errno.SUCCESS;
    }

    static long random(HostState environment, Arguments call) {
        MemorySegment target = environment.memory.bytes(call.u32(0), call.u32(1));
        environment.looks.pauseBefore(OwnInputQuery.ENTROPY);
        environment.entropy.fill(target);
        return Errno.SUCCESS;
    }

    /** Moves the clock to the subscriptions that are due first, and reports those. Descriptors are always ready. */
    static long poll(HostState environment, Arguments call) {
        Errno.require(call.u32(2) > 0 && call.u32(2) <= MAX_SUBSCRIPTIONS, Errno.INVALID);
        Struct subscriptions = environment.memory.struct(call.u32(0), call.u32(2) * SUBSCRIPTION_BYTES);
        Struct out = environment.memory.struct(call.u32(1), call.u32(2) * EVENT_BYTES);
        Struct count = environment.memory.struct(call.u32(3), Integer.BYTES);
        var events = new ArrayList<Event>();
        for (long at = 0; at < subscriptions.bytes().byteSize(); at += SUBSCRIPTION_BYTES) {
            events.add(eventFor(environment, new Struct(subscriptions.bytes().asSlice(at, SUBSCRIPTION_BYTES))));
        }
        long shortestWait = events.stream().mapToLong(Event::waitNanos).min().orElseThrow();
        events.removeIf(event -> event.waitNanos > shortestWait);
        environment.entropy.sleep(shortestWait);
        for (int i = 0; i < events.size(); i++) {
            var event = new Struct(out.bytes().asSlice((long) i * EVENT_BYTES, EVENT_BYTES));
            event.clear();
            event.put64(0, events.get(i).tag);
            event.put16(8, events.get(i).error);
            event.put8(10, events.get(i).kind);
            event.put64(16, events.get(i).readyBytes);
        }
        count.put32(0, events.size());
        return Errno.SUCCESS;
    }

    static long exit(HostState environment, Arguments call) {
        if (call.i32(0) == 0) {
            throw new Exit();
        }
        // An ordinary program gives its reason on standard error, just before it exits.
        String reason = environment.lastLineLogged();
        String detail = reason.isEmpty() ? "" : ": " + reason.substring(0, Math.min(reason.length(), MAX_REASON_CHARS));
        throw new Failure(Failed.EXIT, "it exited with status " + call.i32(0) + detail);
    }

    private static Event eventFor(HostState environment, Struct subscription) {
        long tag = subscription.i64(0);
        int kind = subscription.i8(8);
        Errno.require(kind >= KIND_CLOCK && kind <= KIND_WRITE, Errno.INVALID);
        try {
            return kind == KIND_CLOCK
                    ? new Event(tag, kind, waitFor(environment, subscription), Errno.SUCCESS, 0)
                    : new Event(tag, kind, 0, Errno.SUCCESS, readyBytes(environment, subscription));
        } catch (Errno.Raised raised) {
            return new Event(tag, kind, 0, raised.errno(), 0);
        }
    }

    private static long waitFor(HostState environment, Struct subscription) {
        Errno.require(subscription.u32(16) <= MONOTONIC_CLOCK, Errno.INVALID);
        Errno.requireOnly(subscription.u16(40), TIMEOUT_IS_ABSOLUTE);
        // It is unsigned, and programs pass the largest value to wait for ever.
        long timeout = subscription.i64(24) < 0 ? Long.MAX_VALUE : subscription.i64(24);
        return Math.max(0, timeout - (subscription.u16(40) == TIMEOUT_IS_ABSOLUTE ? environment.entropy.now() : 0));
    }

    /** A file reports one byte, as on other hosts. Its true size might take a look-up, and this call cannot pause. */
    private static long readyBytes(HostState environment, Struct subscription) {
        Descriptor descriptor = environment.descriptors.get((int) subscription.u32(16));
        return descriptor == Stream.STDIN && subscription.i8(8) == KIND_READ
                ? environment.process.unreadInput().byteSize()
                : 1;
    }

    private static long putSizes(HostState environment, Arguments call, List<String> strings) {
        long bytes =
                strings.stream().mapToLong(string -> terminated(string).length).sum();
        environment.memory.struct(call.u32(0), Integer.BYTES).put32(0, strings.size());
        environment.memory.struct(call.u32(1), Integer.BYTES).put32(0, bytes);
        return Errno.SUCCESS;
    }

    private static long putStrings(HostState environment, Arguments call, List<String> strings) {
        long pointer = call.u32(0);
        long text = call.u32(1);
        for (String string : strings) {
            byte[] bytes = terminated(string);
            environment.memory.struct(pointer, Integer.BYTES).put32(0, text);
            environment.memory.struct(text, bytes.length).put(0, bytes);
            pointer += Integer.BYTES;
            text += bytes.length;
        }
        return Errno.SUCCESS;
    }

    private static byte[] terminated(String string) {
        return (string + '\0').getBytes(StandardCharsets.UTF_8);
    }
}
