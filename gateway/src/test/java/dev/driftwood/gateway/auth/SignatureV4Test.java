package dev.driftwood.gateway.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SignatureV4Test {
    @ParameterizedTest
    @ValueSource(strings = {"a;a;host", "a;host;A", "host;%C4%80", "host;"})
    void noHeaderCanBeBroughtIntoTheSignedTextTwice(String names) {
        assertThatThrownBy(() -> signing(names))
                .isInstanceOf(RequestFailure.class)
                .hasMessageContaining("each given once");
    }

    @Test
    void distinctNamesAreAccepted() throws RequestFailure {
        assertThat(signing("host;x-amz-meta-a_b.c").signedHeaders()).hasSize(2);
    }

    private static SignatureV4 signing(String names) throws RequestFailure {
        return SignatureV4.fromQuery(RequestTarget.parse("/?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Expires=9"
                + "&X-Amz-Credential=k/20270104/r/s3/aws4_request&X-Amz-Date=20270104T000000Z&X-Amz-SignedHeaders="
                + names));
    }
}
