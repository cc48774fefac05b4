package dev.driftwood.gateway.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.gateway.http.RequestFailure;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LifecycleDocumentTest {
    /** These are what SDKs make of 20300131, 30, 0 and an unset time, and a local midnight. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "1970-08-23T22:55:31Z",
                "1970-01-01T00:00:30Z",
                "1970-01-01T00:00:00Z",
                "0001-01-01T00:00:00Z",
                "2030-01-31T00:00:00+01:00"
            })
    void aMistakenDateIsRefused(String date) {
        assertThatThrownBy(() -> expiryOf(date)).hasMessageContaining("midnight in UTC");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2030-01-31T00:00:00Z", "2020-01-01T00:00:00.000Z"})
    void aMidnightIsTakenEvenIfItHasPassed(String date) throws RequestFailure {
        assertThat(expiryOf(date)).isEqualTo(date);
    }

    private static Instant expiryOf(String date) throws RequestFailure {
        String rules = "<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status><Expiration><Date>" + date
                + "</Date></Expiration></Rule></LifecycleConfiguration>";
        return Instant.ofEpochMilli(
                LifecycleDocument.parse(rules.getBytes(UTF_8)).getRules(0).getExpireAtMillis());
    }
}
