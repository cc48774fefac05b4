package dev.driftwood.store;

import static dev.driftwood.store.StoreRig.deadline;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.WriteResult;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class AttributesTest extends StoreScenario {
    @Test
    void anAppendDropsOnlyTheAttributesThatDescribeTheBytes() {
        WriteResult first = put(new byte[] {1});
        for (String attribute : List.of("@tags", "@content-checksum")) {
            assertThat(a.store()
                            .write(new Mutation.SetAttribute(NAME, attribute, "set", OptionalLong.empty()), deadline()))
                    .isEqualTo(first);
        }
        a.store().write(new Mutation.Append(NAME, ByteString.copyFromUtf8("more")), deadline());

        assertThat(b.store().open(NAME, deadline()).orElseThrow().metadata().user())
                .isEqualTo(Map.of("@tags", "set"));
    }
}
