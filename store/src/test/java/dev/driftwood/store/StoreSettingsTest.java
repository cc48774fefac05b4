package dev.driftwood.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.store.file.DiskFolders;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class StoreSettingsTest {
    private static final long TIB = 1L << 40;

    @Test
    void scrubbingCoversTheDisksWithinAWeekUnlessTheOperatorSetsItsRate() {
        assertThat(scrubbingAt(Optional.empty()).scrubRateFor(TIB)).isEqualTo(16 << 20);
        assertThat(Duration.ofSeconds(57 * TIB / scrubbingAt(Optional.empty()).scrubRateFor(57 * TIB)))
                .isBetween(Duration.ofDays(6), Duration.ofDays(7));
        assertThat(scrubbingAt(Optional.of(1024L)).scrubRateFor(57 * TIB)).isEqualTo(1024);
    }

    private static StoreSettings scrubbingAt(Optional<Long> rate) {
        Duration hour = Duration.ofHours(1);
        return new StoreSettings(new DiskFolders(Path.of("objects")), 1, 1, 0, 0, hour, hour, hour, 0, 1, rate, hour);
    }
}
