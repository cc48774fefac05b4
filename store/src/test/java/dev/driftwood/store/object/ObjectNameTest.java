package dev.driftwood.store.object;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ObjectNameTest {
    @Test
    void aBucketsNameFollowsTheRuleOfS3() {
        var random = new Random(3);
        for (int i = 0; i < 20_000; i++) {
            var name = new StringBuilder("b".repeat(random.nextBoolean() ? 0 : 59));
            random.ints(random.nextInt(6), 0, 12)
                    .forEach(
                            pick -> name.insert(random.nextBoolean() ? 0 : name.length(), "az09.-`{/:A_".charAt(pick)));
            String bucket = name.toString();

            assertThat(isTaken(bucket, "key"))
                    .as(bucket)
                    .isEqualTo(bucket.matches("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]") && !bucket.contains(".."));
        }
    }

    @Test
    void aKeyIsUnicodeTextOfAtMost1024Bytes() {
        String pair = Character.toString(0x1d800);
        assertThat(List.of("k".repeat(1024), "€".repeat(341) + "k", pair.repeat(256)))
                .allMatch(key -> isTaken("photos", key));
        assertThat(List.of("", "k".repeat(1025), "€".repeat(342), "k" + pair.charAt(0), pair.charAt(1) + "k"))
                .noneMatch(key -> isTaken("photos", key));
    }

    private static boolean isTaken(String bucket, String key) {
        try {
            return ObjectName.of(bucket, key).key().equals(key);
        } catch (InvalidNameException _) {
            return false;
        }
    }
}
