package dev.driftwood.lab.functions;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.List;

/** Asks {@code stream} for what a player would. */
record Player(Workbench bench) {
    double[] timesOf(String clip, String track) {
        return bench.ffprobe(clip, "packet=pts_time -select_streams " + track)
                .lines()
                .filter(line -> !line.isBlank())
                .mapToDouble(line -> Double.parseDouble(line.replace(",", "")))
                .sorted()
                .toArray();
    }

    /** Follows a link as the gateway would, and leaves the rendition in the file {@code got}. */
    Workbench.Ran follow(String source, String link) {
        String options = link.replaceAll("#.*", "")
                .replaceAll("[?&]format=(\\w+)", ", 'format': '$1'")
                .replaceAll("&(\\w+)=", ", '$1': ");
        return bench.run("stream", "'source': 'b/" + source + "', 'output': 'b/got'" + options);
    }

    String text(String source, String link) {
        assertThat(follow(source, link).contentTypes())
                .singleElement()
                .asString()
                .endsWith("; links=renditions");
        return new String(bench.read("got"), ISO_8859_1);
    }

    byte[] segment(String source, String link) {
        assertThat(follow(source, link).contentTypes()).containsExactly("video/mp2t");
        return bench.read("got");
    }

    static List<String> linksIn(String text) {
        return text.lines().filter(line -> line.startsWith("?")).toList();
    }

    /** Joins the segments of the first variant as {@code whole.ts}, and returns its link. */
    String watch(String source) {
        String variant = linksIn(text(source, "?format=m3u8")).getFirst();
        var whole = new ByteArrayOutputStream();
        for (String segment : linksIn(text(source, variant))) {
            whole.writeBytes(segment(source, segment));
            assertThat(bench.ffprobe("got", "packet=flags -select_streams v")).startsWith("K");
        }
        bench.write("whole.ts", whole.toByteArray());
        return variant;
    }

    /** From the first frame on. */
    double[] soundtrackOf(String clip, double firstFrame) {
        return Sounds.listen(
                bench,
                clip + " -copyts",
                "asetpts=PTS-" + firstFrame + "/TB,aresample=192000:first_pts=0:min_comp=0:min_hard_comp=9");
    }
}
