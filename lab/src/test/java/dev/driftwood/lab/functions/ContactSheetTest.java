package dev.driftwood.lab.functions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.Effect;
import dev.driftwood.lab.media.synthesis.Photos;
import dev.driftwood.tooling.Json;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ContactSheetTest {
    private final Workbench bench;

    ContactSheetTest(@TempDir Path folder) {
        bench = new Workbench(folder);
    }

    private void list(List<String> names) {
        bench.write("list", Json.compact(names).getBytes(StandardCharsets.UTF_8));
    }

    private void assertTile(String region, String source, String size) {
        bench.render("-i sheet.jpg -vf format=rgb24,crop=" + region)
                .assertLooksLike(bench.render("-i " + source + " -vf format=rgb24,scale=" + size));
    }

    @Test
    void visitsSixLargePhotosAndCarriesLittle() {
        List<String> photos =
                IntStream.range(0, 6).mapToObj(i -> "b/" + i + ".jpg").toList();
        IntStream.range(0, 6).parallel().forEach(i -> Photos.write(bench.file(i + ".jpg"), i, 10L << 20));
        list(photos);

        var ran = bench.runLikeNative("contact_sheet", "'source': 'b/list', 'max_side': 320", "sheet.jpg");

        int[] opens = IntStream.range(0, ran.effects().size())
                .filter(i -> ran.effects().get(i) instanceof Effect.Open)
                .toArray();
        assertThat(Arrays.stream(opens)
                        .skip(1)
                        .mapToObj(i -> ((Effect.Open) ran.effects().get(i)).key()))
                .isEqualTo(photos);
        assertThat(Arrays.stream(opens).map(ran.continuationBytes()::get)).allMatch(bytes -> bytes < 512 << 10);
        assertThat(bench.djpeg("sheet.jpg").size()).isEqualTo("960x640");
        for (int i = 0; i < photos.size(); i++) {
            assertTile("320:213:%d:%d".formatted(i % 3 * 320, i / 3 * 320 + 53), i + ".jpg", "320:213");
        }
    }

    @Test
    void centresTilesOfAnyShapeAndFormat() {
        Photos.writeForViewing(bench.file("wide.jpg"), 0, 600);
        bench.ffmpeg("-i wide.jpg -vf transpose tall.png");
        bench.shell("djpeg wide.jpg | cjpeg -grayscale >grey.jpg");
        list(List.of("b/tall.png", "b/wide.jpg", "b/grey.jpg"));

        var result = bench.runLikeNative("contact_sheet", "'source': 'b/list', 'max_side': 192", "sheet.jpg")
                .result();

        assertThat(result.path("photos").asInt()).isEqualTo(3);
        assertThat(bench.djpeg("sheet.jpg").size()).isEqualTo("384x384");
        assertTile("128:192:32:0", "tall.png", "128:192");
        assertTile("192:128:192:32", "wide.jpg", "192:128");
        assertTile("192:128:0:224", "grey.jpg", "192:128");
    }

    private Workbench.Ran attempt() {
        return bench.run("contact_sheet", "'source': 'b/list', 'output': 'b/never', 'max_side': 100");
    }

    @Test
    void oneBadPhotoFailsTheSheetAndIsNamed() {
        Photos.writeForViewing(bench.file("good.jpg"), 0, 300);
        bench.derive("good.jpg", "cut.jpg", Forgery::firstHalf);
        list(List.of("b/good.jpg", "b/missing.jpg"));
        attempt().assertFailedWithoutWriting("not_found", "b/missing.jpg");
        list(List.of("b/good.jpg", "b/cut.jpg"));
        attempt().assertFailedWithoutWriting("bad_media", "b/cut.jpg", "truncated");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "[]", "[\"b/a\"", "[1]", "{\"a\": \"b/a\"}"})
    void whatIsNoListOfNamesFails(String text) {
        bench.write("list", text.getBytes(StandardCharsets.UTF_8));
        attempt().assertFailedWithoutWriting("bad_media", "b/list", "JSON list");
    }

    @Test
    void aListAsWindowsSavesItIsRead() {
        Photos.writeForViewing(bench.file("good.jpg"), 0, 300);
        bench.write("list", "\uFEFF[\r\n  \"b/good.jpg\"\r\n]\r\n".getBytes(StandardCharsets.UTF_8));
        assertThat(attempt().result().path("photos").asInt()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            windows-1252 | line 2, column 7
            UTF-16       | line 1, column 1
            UTF-16LE     | line 1, column 2
            """)
    void aListInAnotherEncodingIsToldSo(String encoding, String place) {
        bench.write("list", "[\n\"b/café.jpg\"]".getBytes(Charset.forName(encoding)));
        attempt().assertFailedWithoutWriting("bad_media", "b/list", "not UTF-8", place);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ["b/é" "b/c"]   | line 1, column 8, it stops being JSON
            ["b/a",~“b/c”]  | line 2, column 1, it stops being JSON
            ["b/a",~"b/c",] | line 2, column 7, it stops being JSON
            ["b/a"          | line 1, column 7, it ends too soon
            ["b/a", "c"]    | item 2
            """)
    void aFaultInAListIsLocated(String text, String message) {
        bench.write("list", text.replace('~', '\n').getBytes(StandardCharsets.UTF_8));
        attempt().assertFailedWithoutWriting("bad_media", message);
    }
}
