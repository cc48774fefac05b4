package dev.driftwood.continuation.prepare;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.continuation.Guests;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.job.JobMemory;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PreparationTimeTest {
    /** Each step is far within its own limit. */
    @Test
    void aModuleIsRefusedOnceItsStepsTogetherHaveTakenTooLong() throws Exception {
        byte[] wasm = Guests.assemble("(module (memory 1) (func (export \"_start\")))");

        assertThatThrownBy(() -> ModulePreparation.inOwnProcesses(
                        MappedBytes.of(wasm), JobMemory.UNBUDGETED, _ -> {}, Duration.ofMillis(40)))
                .isInstanceOf(InvalidModuleException.class)
                .hasMessageContaining("minutes to prepare");
    }
}
