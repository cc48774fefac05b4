package dev.driftwood.lab.functions;

import static dev.driftwood.lab.functions.Player.linksIn;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Json;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A player changes between the copied variant of a stream and an encoded one. */
class ChangingSizesTest {
    private static final int SECONDS = 8;
    private static final String UNEVEN = "-vf 'select=gt(mod(n\\,17)\\,1)+eq(n\\,0)+eq(n\\,1)' -vsync vfr";

    private Workbench bench;
    private Player player;

    @BeforeEach
    void makeFolder(@TempDir Path folder) {
        bench = new Workbench(folder);
        player = new Player(bench);
    }

    private void saveStream(String encoding) {
        bench.ffmpeg("-f lavfi -i testsrc2=s=512x96:r=30,noise=alls=9:allf=t -f lavfi -i sine=r=48000 -t " + SECONDS
                + " -preset veryfast -crf 14 -sc_threshold 0 -threads 1 " + encoding + " clip.mp4");
        String master = player.text("clip.mp4", "?format=m3u8");
        List<String> variants = linksIn(master);
        assertThat(variants).hasSize(2).first().asString().contains("variant=0&");
        for (int variant = 0; variant < 2; variant++) {
            String playlist = player.text("clip.mp4", variants.get(variant));
            List<String> segments = linksIn(playlist);
            for (int number = 0; number < segments.size(); number++) {
                String name = variant + "-" + number + ".ts";
                bench.write(name, player.segment("clip.mp4", segments.get(number)));
                playlist = playlist.replace(segments.get(number), name);
            }
            bench.write(variant + ".m3u8", playlist.getBytes(ISO_8859_1));
            master = master.replace(variants.get(variant), variant + ".m3u8");
        }
        bench.write("master.m3u8", master.getBytes(ISO_8859_1));
    }

    /** The playlist, and of each segment the times of its first frame and of all its sound. */
    private List<String> timesOf(int variant) {
        var times = new ArrayList<>(List.of(bench.shell("grep '#' " + variant + ".m3u8")));
        for (String segment : bench.shell("ls " + variant + "-*.ts").lines().toList()) {
            times.add(bench.ffprobe(segment, "packet=pts,dts -select_streams v -read_intervals %+#1"));
            times.add(bench.ffprobe(segment, "packet=pts,size -select_streams a"));
        }
        return times;
    }

    @ParameterizedTest
    @ValueSource(strings = {"-g 150", "-g 60 -r 60", "-g 50 -r 24000/1001 -movflags negative_cts_offsets", UNEVEN})
    void allVariantsHaveTheSameCutsAndTimes(String encoding) {
        saveStream(encoding);

        assertThat(timesOf(1)).isEqualTo(timesOf(0));
    }

    @ParameterizedTest
    @ValueSource(strings = {"-g 100 -bf 0", "-g 60", "-g 50 " + UNEVEN})
    void chromiumAndHlsJsPlayToTheEndThoughTheSizeChangesAtEverySegment(String encoding) {
        saveStream(encoding);
        bench.shell("cp " + Checkout.root().resolve("build/site/node_modules/hls.js/dist/hls.js") + " .");

        JsonNode endings = Json.parse(bench.shell(
                "/usr/bin/python3 -B " + Checkout.root().resolve("lab/src/test/clients/changing_sizes.py") + " ."));

        assertThat(endings).as(endings.toString()).hasSize(4).allSatisfy(ending -> {
            assertThat(ending.path("end").asText()).isEqualTo("ended");
            // The clock of hls.js begins when the first frame is decoded, up to two long frames before it is shown.
            assertThat(ending.path("at").asDouble()).isBetween(SECONDS - 0.1, SECONDS + 0.35);
            assertThat(ending.path("seeks").asInt()).isZero();
        });
        assertThat(endings.at("/hlsjs-0/sizes").asInt()).isEqualTo(2);
        assertThat(endings.at("/hlsjs-1/sizes").asInt()).isEqualTo(2);
    }
}
