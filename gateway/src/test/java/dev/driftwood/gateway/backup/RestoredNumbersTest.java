package dev.driftwood.gateway.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.replication.RecoveryEpoch;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoredNumbersTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 40})
    void aRestoredVersionIsFarFromTheOldClustersAndFromThoseOfAnyRevivalOfTheNewOne(int oldRevivals) {
        var epoch = new RecoveryEpoch(0);
        long leastAfterARevival = RecoveryEpoch.versionAt(epoch.next(0).firstIndex());
        for (int i = 0; i < oldRevivals; i++) {
            epoch = epoch.next(0, Instant.parse("2027-01-01T00:00:00Z"));
        }
        long highest = RecoveryEpoch.versionAt(epoch.firstIndex()) + 7;

        assertThat(ObjectBackupEndpoints.firstNumberAfter(highest))
                .isBetween(1L << 32, leastAfterARevival - (1L << 38));
    }
}
