package dev.driftwood.wasm.engine.aot;

import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.engine.Guest;
import dev.driftwood.wasm.engine.GuestImports;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.junit.jupiter.api.Test;

class NanConstantTest {
    private static final class UnusedHost implements GuestImports {
        @Override
        public long call(int importIndex, long[] arguments) {
            throw new AssertionError();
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

    /** Later versions of clang bring the choice that makes a NaN canonical into this form, which all of them would drop. */
    @Test
    void aNanThatIsChosenInPlaceOfAnotherKeepsItsBits() throws InvalidModuleException {
        byte[] wasm = Guests.assemble("""
                (module (memory 1)
                  (func (export "_start") (local $x f64) (local.set $x (f64.load (i32.const 0)))
                    (f64.store (i32.const 0)
                      (select (f64.const nan) (f64.sqrt (local.get $x)) (f64.lt (local.get $x) (f64.const 0))))))""");
        MemorySegment memory = Arena.ofAuto().allocate(GuestImports.WASM_PAGE_BYTES, Long.BYTES);
        memory.set(JAVA_DOUBLE, 0, -1);
        Guest guest = Guests.NATIVE
                .load(Guests.NATIVE.compile(MappedBytes.of(wasm), _ -> {}))
                .instantiate(memory, new UnusedHost());
        guest.setAccessibleBytes(GuestImports.WASM_PAGE_BYTES);

        long bits = LocalRunner.onGuestThread(() -> {
            guest.run();
            return memory.get(JAVA_LONG, 0);
        });

        assertThat(bits).isEqualTo(Double.doubleToLongBits(Double.NaN));
    }
}
