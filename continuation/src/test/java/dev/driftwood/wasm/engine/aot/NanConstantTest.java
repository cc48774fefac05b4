package dev.driftwood.wasm.engine.aot;

import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.Guests;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.engine.BareGuests;
import dev.driftwood.wasm.engine.Guest;
import dev.driftwood.wasm.engine.GuestImports;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.junit.jupiter.api.Test;

class NanConstantTest {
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
        Guest guest = BareGuests.instantiate("native", wasm, memory, GuestImports.WASM_PAGE_BYTES);

        long bits = LocalRunner.onGuestThread(() -> {
            guest.run();
            return memory.get(JAVA_LONG, 0);
        });

        assertThat(bits).isEqualTo(Double.doubleToLongBits(Double.NaN));
    }
}
