package dev.driftwood.gateway.render;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.gateway.http.RequestFailure;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ImgproxySettingsTest {
    private static final String SIGNED_BY_ITS_LIBRARY =
            "/v1/imgproxy/poNBjLT9qR5ivsYHmRt-Jji9rWgL-JmQfOUGFKW_tu4/Y2F0LmpwZw";

    private static ImgproxySettings settings(int signatureBytes, String base, Map<String, String> presets) {
        return new ImgproxySettings(
                List.of(ByteString.fromHex("0123")),
                List.of(ByteString.fromHex("4567")),
                signatureBytes,
                Map.of("", base),
                presets,
                Optional.empty());
    }

    @Test
    void aSignatureIsCutToTheSetSizeAndToNoOther() throws RequestFailure {
        String cut = SIGNED_BY_ITS_LIBRARY.replaceFirst("(imgproxy/.{12})[^/]+", "$1");
        assertThat(ImgproxyUrl.verify(cut, settings(9, "photos/", Map.of())).source())
                .isEqualTo("photos/cat.jpg");
        assertThatThrownBy(() -> ImgproxyUrl.verify(cut, settings(32, "photos/", Map.of())))
                .hasMessageContaining("signature");
    }

    @ParameterizedTest
    @CsvSource({
        "https://cdn.example/photos/my%20cat.jpg?v=2, photos/my cat.jpg",
        "https://cdn.example/photos/%C3%A9té+1.jpg#top, photos/été+1.jpg",
        "s3://photos/100%20#1.jpg, photos/100%20#1.jpg",
        "s3://photos//pets//cat.jpg, photos/pets//cat.jpg"
    })
    void onlyAWebSourceIsUnescaped(String url, String object) throws RequestFailure {
        var settings = new ImgproxySettings(
                List.of(), List.of(), 32, Map.of("s3://", "", "https://cdn.example/", ""), Map.of(), Optional.empty());

        assertThat(ImgproxyUrl.objectAt(url, settings)).isEqualTo(object);
    }

    @Test
    void aUrlOverridesTheDefaultPresetButNotWithAnEmptyArgument() throws RequestFailure {
        var options = new ImgproxyOptions(Map.of("default", "s:10:20/f:auto/pd:1:2"), List.of("rs::30", "pd:0"));
        assertThat(ImgproxyTranslation.of(options, "photos/cat.png", Optional.empty()))
                .hasToString("{\"width\":30,\"height\":20,\"format\":\"auto\"}");
    }

    @ParameterizedTest
    @CsvSource({"pd:20/pd::5, '[5,20,5,20]'", "pd:1:2:3:4/pd:::9, '[4,1,2,9]'", "pd:1:2:3:4/pd:7, '[7,7,7,7]'"})
    void anEmptySideOfAPaddingKeepsItsEarlierValue(String path, String sides) throws RequestFailure {
        var options = new ImgproxyOptions(Map.of(), List.of(path.split("/", -1)));
        assertThat(ImgproxyTranslation.of(options, "photos/cat.png", Optional.empty())
                        .path("padding"))
                .hasToString(sides);
    }

    @Test
    void aJpegStaysOneThoughItGetsMargins() throws RequestFailure {
        var options = new ImgproxyOptions(Map.of(), List.of("pd:10"));
        assertThat(ImgproxyTranslation.of(options, "photos/cat.JPG", Optional.empty())
                        .toString())
                .contains("\"format\":\"jpeg\"")
                .doesNotContain("alpha_format");
    }

    @Test
    void aWrongSettingIsNamed() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> settings(4, "", Map.of()))
                .withMessageContaining("signature_size");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> settings(32, "photos", Map.of()))
                .withMessageContaining("sources");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> settings(32, "", Map.of("a", "trim:1")))
                .withMessageContaining("trim");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> settings(32, "", Map.of("a", "pr:b", "b", "pr:a")))
                .withMessageContaining("names itself");
    }
}
