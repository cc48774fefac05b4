package dev.driftwood.lab.functions;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Unless {@code format} says so, no function puts one format under the name of another. */
class OutputNamesTest {
    private Workbench bench;

    @BeforeEach
    void makeSources(@TempDir Path folder) {
        bench = new Workbench(folder);
        bench.ffmpeg("-f lavfi -i testsrc=s=32x32:d=0.2 -f lavfi -i sine=d=0.2 clip.mp4 -frames:v 1 photo.png");
        bench.shell("echo '[\"b/photo.png\"]' >album");
    }

    private Workbench.Ran run(String function, String output, String options) {
        String source = switch (function) {
            case "transcode" -> "'b/clip.mp4'";
            case "preview" -> "'b/clip.mp4', 'max_side': 16";
            case "thumbnail" -> "'b/photo.png', 'max_side': 16";
            default -> "'b/album', 'max_side': 16";
        };
        return bench.run(function, "'source': " + source + ", 'output': 'b/" + output + "'" + options);
    }

    @ParameterizedTest
    @CsvSource({"transcode, jpg", "preview, mp3", "thumbnail, opus", "contact_sheet, ogg"})
    void theNameOfAnotherFormatIsRefused(String function, String otherKind) {
        for (String extension : List.of(otherKind, "m3u8", "ts", "mpd", "m4s", "GIF", "wav", "avi", "ogv", "json")) {
            run(function, "never." + extension, "").assertFailedWithoutWriting("bad_arguments", "never." + extension);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "transcode, out.oga, audio/ogg",
        "transcode, out.MP3, audio/mpeg",
        "transcode, out.v2, audio/ogg",
        "thumbnail, out.small, image/jpeg",
        "thumbnail, out.gif gz, image/jpeg",
        "preview, out.JFIF, image/jpeg"
    })
    void anyOtherNameGetsItsOwnFormatOrTheUsualOne(String function, String output, String type) {
        assertThat(run(function, output, "").contentTypes()).containsExactly(type);
    }

    @ParameterizedTest
    @CsvSource({
        "thumbnail, jpg, image/jpeg",
        "preview, JPG, image/jpeg",
        "contact_sheet, jpg, image/jpeg",
        "transcode, MP3, audio/mpeg",
        "transcode, ogg, audio/ogg"
    })
    void aFormatMayBeNamedByAnyOfItsExtensions(String function, String format, String type) {
        assertThat(run(function, "out", ", 'format': '" + format + "'").contentTypes())
                .containsExactly(type);
    }

    @ParameterizedTest
    @ValueSource(strings = {"thumbnail", "preview", "contact_sheet"})
    void aFormatThatIsNamedWins(String function) {
        assertThat(run(function, "out.HEIC", ", 'format': 'png'").contentTypes())
                .containsExactly("image/png");
    }
}
