package dev.driftwood.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestTargetTest {
    @Property
    void anyTextSurvivesAsAPathAndAsAParameter(@ForAll String text) throws RequestFailure {
        RequestTarget target =
                RequestTarget.parse("/" + PercentEncoding.encodePath(text) + "?a=" + PercentEncoding.encode(text));

        assertThat(target.path()).isEqualTo("/" + text);
        assertThat(target.parameter("a")).contains(text);
    }

    @Test
    void aPathIsTakenLiterallyAndAQueryAsAForm() throws RequestFailure {
        RequestTarget target = RequestTarget.parse("http://node:7400/b/../a+b//c;d?x=1+2=3&flag");

        assertThat(target.path()).isEqualTo("/b/../a+b//c;d");
        assertThat(target.parameter("x")).contains("1 2=3");
        assertThat(target.has("flag")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"*", "/%", "/%4", "/%zz", "/%ff", "/%c0%af", "/%ed%a0%80", "/a?b=%ff"})
    void whatIsNotEscapedUtf8IsRefusedRatherThanRepaired(String uri) {
        assertThatThrownBy(() -> RequestTarget.parse(uri))
                .isInstanceOfSatisfying(
                        RequestFailure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.INVALID_URI));
    }
}
