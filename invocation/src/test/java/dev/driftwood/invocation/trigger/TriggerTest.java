package dev.driftwood.invocation.trigger;

import static dev.driftwood.invocation.InvocationRequest.MAX_ARGUMENTS_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.store.wire.Event;
import org.junit.jupiter.api.Test;

class TriggerTest {
    @Test
    void argumentsThatAreTooLongAreNotBuiltInFull() {
        String arguments = filledIn("{key}".repeat(1600), "\1".repeat(1024));

        assertThat(arguments.length()).isBetween(MAX_ARGUMENTS_BYTES + 1, 2 * MAX_ARGUMENTS_BYTES);
    }

    @Test
    void argumentsOfTheGreatestLengthAreFilledInWhole() {
        String key = "k".repeat(1024);
        int places = MAX_ARGUMENTS_BYTES / key.length();

        assertThat(filledIn("{key}".repeat(places), key)).isEqualTo(key.repeat(places));
    }

    private static String filledIn(String arguments, String key) {
        return Triggers.onBox("t", 1, arguments)
                .argumentsFor(Event.newBuilder().setObject("box/" + key).build());
    }
}
