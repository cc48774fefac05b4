package dev.driftwood.gateway.auth;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.MessageDigest;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CrcConcatenationTest {
    @ParameterizedTest
    @EnumSource(names = {"CRC_32", "CRC_32C", "CRC_64_NVME"})
    void itGivesTheCrcOfAllTheBytes(BodyDigest kind) {
        var random = new Random(1);
        CrcConcatenation joined = CrcConcatenation.of(kind).orElseThrow();
        MessageDigest whole = kind.start();
        for (int length : new int[] {3, 0, 1, 5 << 20, 65_535, 0}) {
            byte[] piece = new byte[length];
            random.nextBytes(piece);
            joined.append(kind.start().digest(piece), length);
            whole.update(piece);
        }

        assertThat(joined.value()).isEqualTo(whole.digest());
    }
}
