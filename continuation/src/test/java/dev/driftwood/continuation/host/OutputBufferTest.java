package dev.driftwood.continuation.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.memory.MemoryReservation;
import dev.driftwood.testing.ExpectedToFail;
import java.lang.foreign.MemorySegment;
import org.junit.jupiter.api.Test;

class OutputBufferTest {
    private static final int MIB = 1 << 20;

    @Test
    @ExpectedToFail(issue = "Writing a file near the limit times out on nodes of 2 GiB", with = "paid for and unused")
    void aGrowingFilePaysForLittleMoreThanItHolds() {
        var reservation = new MemoryReservation(RunSupervisor.UNBOUNDED);
        var draft = new OutputBuffer(reservation, ByteString.EMPTY);
        MemorySegment block = MemorySegment.ofArray(new byte[64 << 10]);

        while (draft.size() < 8 * MIB) {
            draft.write(draft.size(), block);

            assertThat(reservation.held() / RunSupervisor.HEAP_WEIGHT - draft.size())
                    .as("bytes that are paid for and unused")
                    .isLessThanOrEqualTo(MIB);
        }
    }
}
