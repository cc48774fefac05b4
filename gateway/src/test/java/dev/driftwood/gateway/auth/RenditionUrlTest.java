package dev.driftwood.gateway.auth;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RenditionUrlTest {
    private static final Credentials OWNER = new Credentials("token", "AKID", "secret");
    private static final Instant NOW = Instant.ofEpochSecond(1000);

    @ParameterizedTest
    @ValueSource(strings = {"", "&fbclid=abc", "&width=9999&expires=9999&key=other&signature=0", "&signed=key"})
    void whatFollowsTheSignatureIsPassedOver(String added) throws RequestFailure {
        assertThat(verified(url() + added, NOW)).isEqualTo("width=320 fit=cover expires=1000 key=AKID");
        assertThatThrownBy(() -> verified(url() + added, NOW.plusSeconds(1))).hasMessageContaining("expired");
    }

    @Test
    void aSortedQueryHoldsOnlyIfItNamesExactlyWhatWasSigned() throws RequestFailure {
        String named = sorted(url() + "&signed=width,fit,expires,key&fbclid=abc");

        assertThat(verified(named, NOW)).isEqualTo(verified(url(), NOW));
        for (String wrong : List.of(
                sorted(url()),
                named.replace("320", "321"),
                named.replace("expires,", ""),
                named.replace(",key", ",key,fbclid"))) {
            assertThatThrownBy(() -> verified(wrong, NOW)).isInstanceOf(RequestFailure.class);
        }
    }

    @Test
    void aFunctionMayHaveAnArgumentNamedSigned() throws RequestFailure {
        assertThat(verified(RenditionUrl.sign("f", "box/a", "signed=true&", Optional.empty(), OWNER), NOW))
                .isEqualTo("signed=true key=AKID");
    }

    @Test
    void anExpiryInMillisecondsIsRefused() {
        assertThatThrownBy(() -> RenditionUrl.expiryOf(RequestTarget.parse("/?expires=1800000000000")))
                .hasMessageContaining("not milliseconds");
    }

    private static String url() throws RequestFailure {
        return RenditionUrl.sign("thumbnail", "box/a.jpg", "width=320&fit=cover&", Optional.of(NOW), OWNER);
    }

    private static String sorted(String url) {
        String[] halves = url.split("\\?", 2);
        return halves[0] + "?" + Stream.of(halves[1].split("&")).sorted().collect(joining("&"));
    }

    private static String verified(String url, Instant now) throws RequestFailure {
        return RenditionUrl.verify(RequestTarget.parse(url), OWNER, now).target().parameters().stream()
                .map(each -> each.name() + "=" + each.value())
                .collect(joining(" "));
    }
}
