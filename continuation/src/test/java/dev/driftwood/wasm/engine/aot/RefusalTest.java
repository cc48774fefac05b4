package dev.driftwood.wasm.engine.aot;

import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.driftwood.continuation.Guests;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.mapped.MappedBytes;
import org.junit.jupiter.api.Test;

class RefusalTest {
    /** Whoever deploys the module is shown the reason. */
    @Test
    void theReasonWhyAModuleHasNoNativeCodeIsAllThatIsSaid() {
        byte[] wasm =
                Guests.assemble("(module (memory 1) (func (export \"_start\") " + "nop ".repeat(513 << 10) + "))");

        assertThatExceptionOfType(InvalidModuleException.class)
                .isThrownBy(() -> Guests.NATIVE.compile(MappedBytes.of(wasm), _ -> {}))
                .withMessage("one of its functions is too long to compile to native code");
    }
}
