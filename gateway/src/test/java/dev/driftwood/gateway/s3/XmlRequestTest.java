package dev.driftwood.gateway.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.gateway.http.RequestFailure;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class XmlRequestTest {
    @Test
    void namespacesArePassedOver() throws RequestFailure {
        assertThat(parse("<Root xmlns='urn:a'><Key>k</Key></Root>").fields()).containsEntry("Key", "k");
        assertThat(parse("<a:Root xmlns:a='urn:a'><a:Key>k</a:Key></a:Root>").fields())
                .containsEntry("Key", "k");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"<Root Key='k'/>", "<Root><Key VersionId='1'>k</Key></Root>", "<Root xmlns:a='urn:a' a:Key='k'/>"
            })
    void anAttributeIsRefused(String document) {
        assertThatThrownBy(() -> parse(document)).hasMessageContaining("cannot have the attribute");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<Filter Prefix='logs/'/>",
                "<Filter><Prefix Value='logs/'/></Filter>",
                "<Filter>logs/</Filter>",
                "<Filter><prefix>logs/</prefix></Filter>",
                "<Filter><Prefix><Value>logs/</Value></Prefix></Filter>"
            })
    void aMistypedFilterDoesNotSelectEverything(String filter) {
        String document = "<LifecycleConfiguration><Rule>" + filter
                + "<Status>Enabled</Status><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>";

        assertThatThrownBy(() -> LifecycleDocument.parse(document.getBytes(UTF_8)))
                .isInstanceOf(RequestFailure.class);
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
