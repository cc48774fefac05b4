package dev.driftwood.wasm.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.engine.jvm.JvmEngine;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.lang.foreign.Arena;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GuestStackTest {
    private static final int LIVE_LOCALS = 400;

    /** Needs up to a megabyte of stack for each call, and counts the calls that lacked it. */
    private static final class DeepHost implements GuestImports {
        private static final int DEPTH = 10_000;

        int calls;
        int overflows;

        @Override
        public long call(int importIndex, long[] arguments) {
            calls++;
            try {
                return descend(DEPTH);
            } catch (StackOverflowError _) {
                return ++overflows;
            }
        }

        private static long descend(int depth) {
            return depth == 0 ? 0 : 1 + descend(depth - 1);
        }

        @Override
        public int memoryPages() {
            return 1;
        }

        @Override
        public int growMemory(int pages) {
            return -1;
        }

        @Override
        public void reserveFrames(long bytes) {}
    }

    @ParameterizedTest
    @ValueSource(strings = {"jvm", "native"})
    void howeverLargeAGuestsFramesAreTheHostHasStackLeft(String name) throws InvalidModuleException {
        byte[] wasm = Guests.assemble("""
                (module (import "host" "call" (func $host)) (memory 1)
                  (func $wide (export "_start") (local %s) %s
                    (call $host) (if (i32.eqz (i32.load (i32.const 0))) (then (call $wide))) %s))""".formatted(
                        "i64 ".repeat(LIVE_LOCALS),
                        forEachLocal("(local.set N (i64.load (i32.const N)))"),
                        forEachLocal("(i64.store (i32.const N) (local.get N))")));
        Engine engine = name.equals("jvm") ? new JvmEngine() : Guests.NATIVE;
        var host = new DeepHost();
        Guest guest = engine.load(engine.compile(MappedBytes.of(wasm), _ -> {}))
                .instantiate(Arena.ofAuto().allocate(GuestImports.WASM_PAGE_BYTES, Long.BYTES), host);
        guest.setAccessibleBytes(GuestImports.WASM_PAGE_BYTES);

        Trap trap = LocalRunner.onGuestThread(() -> catchThrowableOfType(Trap.class, guest::run));

        assertThat(trap.why()).isEqualTo(Trap.Cause.CALL_DEPTH);
        assertThat(host.calls).isBetween(1_000, Guest.MAX_CALL_DEPTH - 1);
        assertThat(host.overflows).isZero();
    }

    private static String forEachLocal(String code) {
        return IntStream.range(0, LIVE_LOCALS)
                .mapToObj(local -> code.replace("N", Integer.toString(local)))
                .collect(Collectors.joining());
    }
}
