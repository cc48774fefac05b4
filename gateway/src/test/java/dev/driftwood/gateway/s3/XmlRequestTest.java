package dev.driftwood.gateway.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.gateway.http.RequestFailure;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class XmlRequestTest {
    @Test
    void namespacesArePassedOver() throws RequestFailure {
        assertThat(parse("<Root xmlns='urn:a'><Key>k</Key></Root>").fields()).containsEntry("Key", "k");
        assertThat(parse("<a:Root xmlns:a='urn:a'><a:Key>k</a:Key></a:Root>").fields())
                .containsEntry("Key", "k");
    }

    @Test
    void aFloodOfNamespacesIsRefused() {
        String many =
                IntStream.range(0, 5000).mapToObj(i -> " xmlns:n" + i + "='u'").collect(joining());

        assertThatThrownBy(() -> parse("<Root" + many + "/>")).isInstanceOf(RequestFailure.class);
    }

    @Test
    void aControlCharacterInADoctypeIsTheClientsMistake() {
        assertThatThrownBy(() -> parse("<!DOCTYPE Root [\1]><Root/>")).isInstanceOf(RequestFailure.class);
    }

    private static XmlRequest parse(String text) throws RequestFailure {
        return XmlRequest.parse(text.getBytes(UTF_8), new XmlRequest.Schema("Root", Set.of("Key")));
    }
}
