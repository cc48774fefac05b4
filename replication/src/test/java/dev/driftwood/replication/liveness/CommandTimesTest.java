package dev.driftwood.replication.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.replication.map.ShardId;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CommandTimesTest {
    private static final ShardId SHARD = new ShardId(1);

    private long second;
    private boolean isStillSlow = true;
    private final CommandTimes times =
            new CommandTimes(() -> Duration.ofSeconds(second).toNanos());

    @Test
    void aSlowCommandIsRememberedForAWhileAndOnlyOfItsGroup() {
        answerAfter(4);

        second += 10;
        assertThat(estimate()).hasSeconds(4);
        assertThat(times.of(new ShardId(2), () -> true)).isZero();
        second += 5;
        assertThat(estimate()).isZero();
    }

    @Test
    void onlySoManyGroupsAreRemembered() {
        List<ShardId> shards = IntStream.rangeClosed(1, 3 * CommandTimes.GROUPS_REMEMBERED)
                .mapToObj(ShardId::new)
                .toList();
        shards.forEach(times::begin);
        second++;

        assertThat(shards.stream().filter(shard -> times.of(shard, () -> true).isPositive()))
                .hasSize(CommandTimes.GROUPS_REMEMBERED);
    }

    @Test
    void aStallIsForgottenAsSoonAsTheHoldersAreWell() {
        answerAfter(6);
        isStillSlow = false;
        second += 2;

        assertThat(estimate()).isZero();
    }

    @Test
    void aCommandThatFoundNoEntryInFlightLowersNothingAndAQuickOneClearsItsGroup() {
        answerAfter(8);
        answerAfter(4);
        assertThat(estimate()).hasSeconds(8);

        answerAfter(0);
        assertThat(estimate()).isZero();
        answerAfter(3);
        assertThat(estimate()).hasSeconds(3);
    }

    @Test
    void aCommandCountsWhileItWaitsAndAfterItsCallerHasGivenUp() {
        try (var sent = times.begin(SHARD)) {
            second += 7;
            assertThat(estimate()).hasSeconds(7);
            sent.noteTimeout();
        }
        try (var impatient = times.begin(SHARD)) {
            second++;
            impatient.noteTimeout();
        }

        assertThat(estimate()).hasSeconds(7);
    }

    @Test
    void oneThatIsLostWithItsLeaderDoesNot() {
        try (var _ = times.begin(SHARD)) {
            second += 7;
            answerAfter(0);
            assertThat(estimate()).isZero();
        }

        assertThat(estimate()).isZero();
    }

    private void answerAfter(int seconds) {
        try (var sent = times.begin(SHARD)) {
            second += seconds;
            sent.noteAnswer();
        }
    }

    private Duration estimate() {
        return times.of(SHARD, () -> isStillSlow);
    }
}
