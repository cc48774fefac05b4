package dev.driftwood.replication.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.replication.map.ShardId;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SlowCommitDetectorTest {
    private static final ShardId SHARD = new ShardId(1);

    private long now;
    private final SlowCommitDetector commits = new SlowCommitDetector(() -> now);

    @Test
    void oneSlowCommitAfterAnotherMarksItsGroupUntilNoneHasBeenSlowForAWhile() {
        commit(0, 4);
        commit(4, 8);
        assertThat(commits.persistIn(SHARD)).isTrue();
        assertThat(commits.persistIn(new ShardId(2))).isFalse();

        commit(15, 17);
        assertThat(commits.persistIn(SHARD)).isTrue();
        commit(17, 19);
        assertThat(commits.persistIn(SHARD)).isFalse();
    }

    @Test
    void theCommitsThatAStallHeldUpDoNotAndNorDoesALaterStall() {
        commit(0, 6);
        commit(1, 6);
        commit(3, 7);
        assertThat(commits.persistIn(SHARD)).isFalse();

        commit(14, 20);
        assertThat(commits.persistIn(SHARD)).isFalse();
    }

    @Test
    void aQuickCommitClearsItsGroupAtOnceAndOneMoreSlowOneMarksItAgain() {
        commit(0, 4);
        commit(4, 8);

        commit(9, 9);
        assertThat(commits.persistIn(SHARD)).isFalse();

        commit(9, 12);
        assertThat(commits.persistIn(SHARD)).isTrue();
    }

    private void commit(int fromSecond, int toSecond) {
        now = Duration.ofSeconds(toSecond).toNanos();
        commits.note(SHARD, Duration.ofSeconds(fromSecond).toNanos());
    }
}
