package dev.driftwood.invocation.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Effect;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecordingsTest {
    /** Otherwise a replay that chose another type would pass for the write that home has recorded. */
    @Test
    void writesThatDifferOnlyInTheirContentTypeAreDifferentEffects() {
        Stream<Optional<String>> types = Stream.of(Optional.empty(), Optional.of("a/b"), Optional.of("a/c"));

        assertThat(types.map(type -> new Effect.Write("b/k", ByteString.EMPTY, new Condition.Always(), type, false)))
                .map(Recordings::describe)
                .doesNotHaveDuplicates();
    }
}
