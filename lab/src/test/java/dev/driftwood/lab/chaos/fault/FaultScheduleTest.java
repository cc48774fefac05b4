package dev.driftwood.lab.chaos.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.lab.chaos.fault.FaultSchedule.Card;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FaultScheduleTest {
    @Test
    void aSeedRepeatsASchedule() {
        assertThat(rounds(7)).isEqualTo(rounds(7)).isNotEqualTo(rounds(8));
    }

    @Test
    void everyKindComesUpBeforeAnyComesTwice() {
        assertThat(rounds(7).stream().flatMap(List::stream).map(Card::kind).limit(FaultKind.values().length))
                .containsExactlyInAnyOrder(FaultKind.values());
    }

    @Test
    void faultsComeAloneAndMixedButNeverDestroyTwoCopies() {
        assertThat(rounds(7))
                .anyMatch(round -> round.size() == 1)
                .anyMatch(round -> round.size() == 3)
                .allMatch(round -> round.stream()
                                .filter(card -> card.kind().destroysACopy())
                                .count()
                        <= 1);
    }

    private static List<List<Card>> rounds(long seed) {
        var schedule = new FaultSchedule(EnumSet.allOf(FaultKind.class), seed);
        return Stream.generate(schedule::nextRound).limit(500).toList();
    }
}
