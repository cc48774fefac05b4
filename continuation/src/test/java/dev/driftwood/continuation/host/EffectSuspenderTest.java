package dev.driftwood.continuation.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.memory.MemoryReservation;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.junit.jupiter.api.Test;

class EffectSuspenderTest {
    private final EffectSuspender effects =
            new EffectSuspender(Limits.DEFAULT, new MemoryReservation(RunSupervisor.UNBOUNDED), 0, 0, false, false);

    @Test
    void bytesNeverReachAnotherReadOfTheSameLength() {
        var asked = new Effect.Read("b/one", 1, 0, 8, 16);
        effects.deliver(asked, new EffectAnswer.Bytes(MemorySegment.ofArray(new byte[8])));

        assertThatIllegalStateException().isThrownBy(() -> effects.read(new Effect.Read("b/one", 1, 8, 8, 16)));
        assertThatIllegalStateException().isThrownBy(() -> effects.read(new Effect.Read("b/one", 2, 0, 8, 16)));
        assertThatIllegalStateException().isThrownBy(() -> effects.refetch(asked));
        assertThatIllegalStateException().isThrownBy(effects::requireAnswerTaken);
    }

    @Test
    void aWriteIsNeverConfirmedByTheAnswerToOtherBytes() {
        effects.deliver(append("one"), new EffectAnswer.Written(1, 3));

        assertThatIllegalStateException().isThrownBy(() -> effects.mutate(3, () -> append("two")));
    }

    @Test
    @SuppressWarnings("NullAway") // So small a view is not looked at.
    void aViewOfWhatAnEmptyAppendHasMadeIsOneOfTheRunsOwnWrite() {
        var views = new MappedObjectViews(null, effects, null, List.of(), false);
        effects.deliver(append(""), new EffectAnswer.Written(2, 8));

        effects.mutate(0, () -> append(""));

        views.map(0, new Effect.Read("b/log", 2, 0, 8, 8));

        assertThat(views.mayHaveMappedAWrite()).isTrue();
    }

    private static Effect.Append append(String text) {
        return new Effect.Append("b/log", ByteString.copyFromUtf8(text), false);
    }
}
