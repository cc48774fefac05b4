package dev.driftwood.invocation.rendition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.RandomSeed;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.net.transport.ClusterSecret;
import org.junit.jupiter.api.Test;

class RenditionSeedTest {
    @Test
    void itIsRepeatableWithinAClusterAndUnknownToWhoeverKnowsOnlyTheRequest() {
        RandomSeed seed = seedOf("the secret of one cluster", "{}");

        assertThat(seedOf("the secret of one cluster", "{}")).isEqualTo(seed);
        assertThat(seedOf("the secret of one cluster", "{\"a\": 1}")).isNotEqualTo(seed);
        assertThat(seedOf("the secret of another cluster", "{}")).isNotEqualTo(seed);
    }

    private static RandomSeed seedOf(String secret, String arguments) {
        return new CapturedOutputs((_, _) -> true, new ClusterSecret(secret))
                .repeatableInputs(Request.newBuilder().setArguments(arguments).build())
                .seed();
    }
}
