package dev.driftwood.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.gateway.http.RequestFailure;
import org.junit.jupiter.api.Test;

class TriggerRequestTest {
    @Test
    void charactersOfFourBytesTakeNoMoreInTheCatalog() throws RequestFailure {
        String arguments = "{\"text\":\"" + Character.toString(0x1F600).repeat(2000) + "\"}";

        assertThat(saved(arguments)).hasSameSizeAs(arguments).isEqualTo(arguments);
    }

    @Test
    void halfOfASurrogatePairStaysEscaped() throws RequestFailure {
        String arguments = "{\"text\":\"\\uD83D{key}\\uDE00\"}";

        assertThat(saved(arguments)).isEqualTo(arguments);
    }

    private static String saved(String arguments) throws RequestFailure {
        String body = "{\"prefix\": \"box\", \"function\": \"f\", \"arguments\": " + arguments + "}";
        return TriggerRequest.parse(body.getBytes(UTF_8), TriggerRequest.OF_A_TRIGGER)
                .arguments();
    }
}
