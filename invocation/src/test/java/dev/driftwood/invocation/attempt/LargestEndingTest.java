package dev.driftwood.invocation.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.invocation.InvocationRequest;
import dev.driftwood.invocation.LookUps;
import dev.driftwood.invocation.function.Functions;
import dev.driftwood.invocation.home.AbortProtocol;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.home.MemoryHome;
import dev.driftwood.invocation.home.PendingSubmission;
import dev.driftwood.invocation.placement.AttemptTrace;
import dev.driftwood.invocation.placement.FunctionProfiles;
import dev.driftwood.invocation.wire.Acceptance;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.FinalWrite;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.TracedHop;
import dev.driftwood.store.shard.ObjectMachine;
import java.time.Duration;
import java.util.Collections;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LargestEndingTest {
    /** What a byte that is not UTF-8 is decoded to. It takes three. */
    private static final String WIDE = "\uFFFD";

    @Test
    void aLargeEndingGoesToItsHomeOnlyOnceItsSendIsAccepted() throws Exception {
        HomeClient homes = new MemoryHome().homes();
        Request request = Request.newBuilder().setId("id").build();
        var send = new PendingSubmission(homes, request, () -> Duration.ZERO);
        WaitingGateways gateway = (_, first) -> {
            assertThat(first.getSerializedSize()).as("the bytes of its claim").isLessThan(1024);
            return Optional.of(send.claim(first));
        };
        Ending ending = Ending.newBuilder()
                .setResult(WIDE.repeat(Functions.MAX_RESULT_BYTES))
                .build();

        Steps.Finish finish = new Steps(homes, gateway, new AbortProtocol(homes, LookUps.thatFirst(_ -> {})))
                .finish(
                        Attempt.beginEarly(request, new AttemptTrace.Stop("s0", new FunctionProfiles())),
                        ending,
                        Optional.empty());

        assertThat(finish)
                .isInstanceOfSatisfying(
                        Steps.Finish.Ended.class,
                        ended -> assertThat(ended.toAnnounce()).isPresent());
    }

    @Test
    void aSendIsAcceptedThoughItsEndingDoesNotFitInTheSameCommand() throws HomeUnreachable {
        HomeClient homes = new MemoryHome().homes();
        Request request = Request.newBuilder()
                .setId("id")
                .setArguments(" ".repeat(InvocationRequest.MAX_ARGUMENTS_BYTES))
                .build();
        TracedHop hop = TracedHop.newBuilder()
                .setEffect("read")
                .setKey("box/" + WIDE.repeat(252))
                .setNode("n".repeat(63))
                .setPlacement("local")
                .setContinuationBytes(1 << 20)
                .setAtMicros(100_000)
                .build();
        Ending ending = Ending.newBuilder()
                .setResult(WIDE.repeat(Functions.MAX_RESULT_BYTES))
                .setLog(WIDE.repeat(8 << 10))
                .addAllTrace(Collections.nCopies(128, hop))
                .build();
        var write = FinalWrite.newBuilder()
                .setKey("box/out")
                .setPrepared(ByteString.copyFrom(new byte[ObjectMachine.MAX_INLINE_BYTES]));

        Acceptance acceptance = new PendingSubmission(homes, request, () -> Duration.ZERO)
                .claim(FirstStep.newBuilder()
                        .setEnding(ending)
                        .setFinalWrite(write)
                        .build());

        assertThat(acceptance.hasNumber()).as("it is accepted").isTrue();
        assertThat(acceptance.getTookStep()).isFalse();
        assertThat(homes.finish(InvocationNumber.of(acceptance.getNumber()), 0, 0, ending, Optional.empty()))
                .isPresent();
    }
}
