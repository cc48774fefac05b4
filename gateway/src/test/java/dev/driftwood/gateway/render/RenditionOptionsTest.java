package dev.driftwood.gateway.render;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.store.object.ObjectName;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Test;

class RenditionOptionsTest {
    private static final ObjectName SOURCE = ObjectName.parse("photos/cat.jpg");

    @Test
    void valuesBecomeJsonOfTheirOwnTypesInOrderOfTheirNames() throws RequestFailure {
        var target = RequestTarget.parse(
                "/?h=1+2&g=%222%22&f=007&e=cover&d=0.5,0&c=[1]&b=true&a=-3&format=webp&expires=9&key=k");

        assertThat(RenditionOptions.of(target).argumentsFor(SOURCE)).isEqualToIgnoringNewLines("""
                        {"source":"photos/cat.jpg","output":"photos/.rendition.webp","a":-3,"b":true,"c":[1],"d":[0.5,0],
                        "e":"cover","f":"007","format":"webp","g":"2","h":"1 2"}
                        """);
    }

    @Test
    void noValueCausesAnInternalError() throws RequestFailure {
        assertThat(RenditionOptions.of(RequestTarget.parse("/?a=1e9999999999")).argumentsFor(SOURCE))
                .contains("\"a\":\"1e9999999999\"");
        assertThatThrownBy(() -> RenditionOptions.of(RequestTarget.parse("/?a=" + "[".repeat(1000) + "]".repeat(1000)))
                        .argumentsFor(SOURCE))
                .isInstanceOf(RequestFailure.class);
    }

    @Test
    void aNestedValueIsNotKeptAsATree() throws RequestFailure {
        String nested = "[{},{\"b\":[1.5,\"c\"]}]";
        var options = RenditionOptions.of(RequestTarget.parse("/?a=" + nested));

        assertThat(options.values().values()).noneMatch(JsonNode::isContainerNode);
        assertThat(options.argumentsFor(SOURCE)).endsWith("\"a\":" + nested + "}");
        assertThat(RequestTarget.parse("/?" + options.toQuery()).parameter("a")).contains(nested);
    }

    @Test
    void halfOfASurrogatePairIsRefusedAndNotTurnedIntoAQuestionMark() throws RequestFailure {
        var arguments = JsonNodeFactory.instance.objectNode().put("logo", "box/\uD83D");

        assertThatThrownBy(() -> RenditionOptions.of(arguments)).hasMessageContaining("surrogate");
        assertThatThrownBy(() -> RenditionOptions.of(RequestTarget.parse("/?logo=[%22box/%5Cud83d%22]")))
                .hasMessageContaining("surrogate");
        assertThat(RenditionOptions.of(RequestTarget.parse("/?logo=%22%5Cud83d%5Cude00%22"))
                        .argumentsFor(SOURCE))
                .contains("😀");
    }

    @Property
    void anyStringSurvivesSigning(
            @ForAll @StringLength(max = 6) @Chars({'1', '0', ',', '.', '-', '"', '[', ']', ' ', '+', '&', 'e', 'é'})
                    String text)
            throws RequestFailure {
        var options = RenditionOptions.of(JsonNodeFactory.instance.objectNode().put("caption", text));

        assertThat(RenditionOptions.of(RequestTarget.parse("/?" + options.toQuery())))
                .isEqualTo(options);
    }
}
