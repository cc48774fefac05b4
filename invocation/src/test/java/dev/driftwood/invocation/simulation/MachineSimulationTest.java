package dev.driftwood.invocation.simulation;

import org.junit.jupiter.api.Test;

class MachineSimulationTest {
    @Test
    void everyPromiseHoldsWhicheverMachinesFail() {
        Seeds.assertMostSucceeded(Seeds.runEach(
                Seeds.FIRST, Math.ceilDiv(Seeds.COUNT, 4), seed -> new FailingMachines(seed, Sabotage.NONE)));
    }
}
