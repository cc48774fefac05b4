package dev.driftwood.invocation.attempt;

import static dev.driftwood.invocation.attempt.AttemptsAtKeys.firstTurnOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.placement.FunctionProfiles;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Verdict;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AttemptKeyTurnsTest {
    @ParameterizedTest
    @CsvSource({"1, false", "2, true"})
    void aCallThatHasLostAnAttemptReservesItsKeys(int attempts, boolean reserves) {
        Verdict granted = Verdict.newBuilder()
                .setEntry(Entry.newBuilder().setAttempts(attempts))
                .build();

        Attempt attempt = Attempt.begin(granted, new AttemptTrace.Stop("s0", new FunctionProfiles()));

        assertThat(firstTurnOf(attempt).barsOthers()).isEqualTo(reserves);
    }
}
