package dev.driftwood.store.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Budget;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BufferedBodyPrefixTest {
    @ParameterizedTest
    @CsvSource({
        "65536, 0, 65536, 0",
        "66000, 9, 66000, 1",
        "262144, 9, 262144, 3",
        "300000, 9, 262145, 3",
        "200000, 1, 131073, 1"
    })
    void itReadsOnlyWhatItIsChargedFor(int size, int roomInExtents, int read, int charged) throws IOException {
        var memory = new Budget("uploads", roomInExtents * BufferedBodyPrefix.CHARGE_FOR_AN_EXTENT_BYTES);

        try (var start = new BufferedBodyPrefix(Channels.newChannel(new ByteArrayInputStream(new byte[size])))) {
            start.readOn(memory);

            assertThat(start.bytes().size()).isEqualTo(read);
            assertThat(start.isWhole()).isEqualTo(read == size);
            assertThat(memory.usedBytes()).isEqualTo(charged * BufferedBodyPrefix.CHARGE_FOR_AN_EXTENT_BYTES);
        }
        assertThat(memory.usedBytes()).isZero();
    }
}
