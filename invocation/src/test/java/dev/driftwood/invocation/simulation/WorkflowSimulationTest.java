package dev.driftwood.invocation.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class WorkflowSimulationTest {
    @Test
    void everyStepAndEveryChildTakesEffectExactlyOnceWhateverFails() {
        Map<String, Long> endings = Seeds.runEach(Seeds.FIRST, Math.ceilDiv(Seeds.COUNT, 2), WorkflowStorm::new);

        System.out.println(endings);
        Seeds.assertMostSucceeded(endings);
        if (Seeds.COUNT >= Seeds.USUAL) {
            assertThat(endings).containsKeys("cancelled", "trap");
        }
    }
}
