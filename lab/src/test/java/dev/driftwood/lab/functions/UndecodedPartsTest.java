package dev.driftwood.lab.functions;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call either honours each part of its source, or fails and names the part. */
class UndecodedPartsTest {
    private Workbench bench;

    @BeforeEach
    void makeVideo(@TempDir Path folder) {
        bench = new Workbench(folder);
        bench.ffmpeg("-f lavfi -i testsrc=s=64x64:r=5:d=1,format=yuv420p"
                + " -x265-params log-level=none:pools=none:bframes=0 plain.hevc");
    }

    /** No encoder here writes the layer itself. So the video only has the message alpha_channel_info, which announces it. */
    @Test
    void hevcThatAnnouncesTransparencyDoesNotBecomeOpaque() {
        String message = new String(HexFormat.of().parseHex("0000014e01a50410007f9080"), ISO_8859_1);
        var video = new StringBuilder(new String(bench.read("plain.hevc"), ISO_8859_1));
        video.insert(video.indexOf(message.substring(0, 5)), message);
        bench.write("clear.hevc", video.toString().getBytes(ISO_8859_1));
        bench.ffmpeg("-i clear.hevc -c copy -tag:v hvc1 clear.mov");

        var ran = bench.run("preview", "'source': 'b/clear.mov', 'output': 'b/out.png', 'max_side': 64");

        ran.assertFailedWithoutWriting("bad_media", "transparency");
    }

    /** A sequence is an MP4's track after a still picture. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void aHeicSequenceDoesNotBecomeAStill(int reordered) {
        bench.ffmpeg("-i plain.hevc -c:v libx265 -x265-params log-level=none:pools=none:b-adapt=0:bframes=" + reordered
                + " -tag:v hvc1 track.mp4 -frames:v 1 still.png");
        bench.shell("heif-enc still.png -o still.heic");
        byte[] still = bench.read("still.heic");
        String boxes = new String(bench.read("track.mp4"), ISO_8859_1)
                .replace("ftyp", "free")
                .replace("vide\0", "pict\0");
        var track = ByteBuffer.wrap(boxes.getBytes(ISO_8859_1));
        int firstOffset = boxes.lastIndexOf("stco") + 12;
        track.putInt(firstOffset, track.getInt(firstOffset) + still.length);
        byte[] file = new byte[still.length + boxes.length()];
        ByteBuffer.wrap(file).put(still).put(track).put(8, "msf1".getBytes(ISO_8859_1));
        bench.write("moving.heic", file);

        var ran = bench.run("thumbnail", "'source': 'b/moving.heic', 'output': 'b/out.webp'");

        assertThat(ran.result().path("frames").asInt()).isEqualTo(5);
        assertThat(bench.run("probe", "'source': 'b/out.webp'")
                        .result()
                        .path("duration_ms")
                        .asInt())
                .isEqualTo(1000);
    }
}
