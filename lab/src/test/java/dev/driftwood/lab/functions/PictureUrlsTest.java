package dev.driftwood.lab.functions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.client.RawUrlSigner;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.lab.media.synthesis.Photos;
import dev.driftwood.tooling.Checkout;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Presets and imgproxy's URLs, as a visitor without credentials meets them. */
class PictureUrlsTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static LocalCluster cluster;
    private static NodeClient owner;
    private static Workbench bench;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LAB.start(ClusterSpec.of(3, 0)
                .withSetting("imgproxy.key", "0123, 943b421c9eb07c83")
                .withSetting("imgproxy.salt", "4567, 520f986b998545b4")
                .withSetting("imgproxy.sources", "s3://=, https://old.example/=site/open/")
                .withSetting("imgproxy.presets", "square=rs:fill:100:100")
                .withSetting("imgproxy.watermark", "site/logo.png"));
        cluster.deployShippedFunctions("thumbnail", "contact_sheet");
        owner = cluster.nodes().getFirst().client();
        bench = new Workbench(folder);
        Photos.writeForViewing(bench.file("landscape.jpg"), 1, 600);
        bench.shell(
                "convert landscape.jpg -resize '600x400!' \\( -size 600x400 pattern:checkerboard \\) -compose Overlay"
                        + " -composite -blur 0x1 -alpha off -depth 8 -strip PNG24:in.png;"
                        + " convert -size 60x40 radial-gradient:red-none -depth 8 PNG32:logo.png");
        owner.createBucket("site").orThrow();
        for (String key : List.of("open/a b+ü.png", "open/cat.png", "secret.png")) {
            owner.put("site/" + key, bench.read("in.png")).orThrow();
        }
        owner.put("site/logo.png", bench.read("logo.png")).orThrow();
        send(
                        "PUT",
                        "/site?cors",
                        "<CORSConfiguration><CORSRule><AllowedOrigin>https://page.example</AllowedOrigin>"
                                + "<AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>")
                .orThrow();
    }

    private static Response send(String method, String path, String body) {
        return owner.send(method, path, BodyPublishers.ofString(body.replace('\'', '"')));
    }

    /** Returns the head of the reply, and leaves its body in the file {@code got}. */
    private static String visit(String path, String... headers) {
        return bench.shell("curl -sS --path-as-is -g -D - -o got -H 'Origin: https://page.example' -H '%s' '%s%s'"
                .formatted(
                        String.join("' -H '", headers),
                        cluster.nodes().getLast().client().url(),
                        path));
    }

    private static String got() {
        return bench.shell("identify -format '%m %wx%h' got");
    }

    /** These are members of the argument to imgproxy's own library, in JavaScript. */
    private static String imgproxyUrl(String members) {
        String script = """
                require("@imgproxy/imgproxy-node").generateImageUrl({endpoint: "/v1/imgproxy",
                  key: "943b421c9eb07c83", salt: "520f986b998545b4", url: "s3://site/open/a b+\\u00fc.png", %s})""".formatted(members);
        String packages = "NODE_PATH=" + Checkout.root().resolve("build/javascript-client/node_modules");
        return ExternalCommand.of("env", packages, "node", "-p", script).run().strip();
    }

    /** The sizes follow from imgproxy's documentation, for a source of 600 x 400. The steps are operations of libvips. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            width: 300                                                         | PNG 300x200  | resize 0.5
            height: 100, format: 'jpg', quality: 95                            | JPEG 150x100 | resize 0.25
            format: 'webp', format_quality: [{format: 'webp', quality: 95}]    | WEBP 600x400 | copy
            width: 900, cachebuster: 'v2', strip_metadata: true                | PNG 600x400  | copy
            width: 1200, enlarge: true                                         | PNG 1200x800 | affine '2 0 0 2' --interpolate bicubic --odx 0.5 --ody 0.5 --extend copy
            resize: {resizing_type: 'fit', width: 300, height: 300}            | PNG 300x200  | resize 0.5
            resize: {resizing_type: 'fill', width: 200, height: 200}           | PNG 200x200  | resize 0.5; crop 50 0 200 200
            resize: {resizing_type: 'fill', width: 500, height: 500}           | PNG 500x400  | crop 50 0 500 400
            resize: {resizing_type: 'fill-down', width: 500, height: 500}      | PNG 400x400  | crop 100 0 400 400
            resize: {resizing_type: 'force', width: 150, height: 200}          | PNG 150x200  | resize 0.25 --vscale 0.5
            resizing_type: 'force', width: 150                                 | PNG 150x400  | resize 0.25 --vscale 1
            resize: {resizing_type: 'auto', width: 300, height: 100}           | PNG 300x100  | resize 0.5; crop 0 50 300 100
            resize: {resizing_type: 'auto', width: 150, height: 300}           | PNG 150x100  | resize 0.25
            width: 150, dpr: 2                                                 | PNG 300x200  | resize 0.5
            resizing_type: 'fill', size: {width: 300, height: 300}, dpr: 2     | PNG 400x400  | crop 100 0 400 400
            preset: ['square'], gravity: {type: 'we', x_offset: 10, y_offset: 0} | PNG 100x100 | resize 0.25; crop 10 0 100 100
            preset: ['square'], gravity: {type: 'soea'}                        | PNG 100x100  | resize 0.25; crop 50 0 100 100
            preset: ['square'], gravity: {type: 'fp', x: 0.6, y: 0.2}          | PNG 100x100  | resize 0.25; crop 40 0 100 100
            crop: {width: 200, height: 100}                                    | PNG 200x100  | crop 200 150 200 100
            crop: {width: 0.5, height: 0}, gravity: {type: 'ea'}, width: 150   | PNG 150x200  | crop 300 0 300 400; resize 0.5
            crop: {width: 90, height: 70, gravity: {type: 'nowe', x_offset: 31, y_offset: 17}} | PNG 90x70 | crop 31 17 90 70
            size: {width: 300, height: 300, extend: {extend: true}}, background: 'ff8000' | PNG 300x300 | resize 0.5; embed 0 50 300 300 --background '255 128 0'
            width: 700, extend: {extend: 1, gravity: {type: 'ea'}}, format: 'jpg', quality: 95 | JPEG 700x400 | embed 100 0 700 400 --extend white
            width: 150, dpr: 2, padding: 5                                     | PNG 320x220  | resize 0.5; bandjoin_const 255; embed 10 10 320 220
            padding: {top: 1, right: 2, bottom: 3, left: 4}, background: {r: 0, g: 9, b: 200} | PNG 606x404 | embed 4 1 606 404 --background '0 9 200'
            rotate: 90, width: 200                                             | PNG 200x300  | rot d90; resize 0.5
            rotate: 270, flip: {horizontal: true}                              | PNG 400x600  | rot d270; flip horizontal
            width: 300, blur: 4                                                | PNG 300x200  | resize 0.5; gaussblur 4
            width: 300, sharpen: 1                                             | PNG 300x200  | resize 0.5; sharpen --sigma 1
            watermark: {opacity: 1, position: 'soea', x_offset: 10, y_offset: 20} | PNG 600x400 | composite2 over --x 530 --y 340
            """)
    void aUrlFromImgproxysLibraryGivesItsSizeAndThePixelsOfLibvips(String options, String expected, String steps) {
        assertThat(visit(imgproxyUrl("options: {" + options + "}"))).startsWith("HTTP/1.1 200");
        assertThat(got()).isEqualTo(expected);
        bench.shell("vips copy in.png step.v");
        for (String step : steps.split("; ", -1)) {
            String files = step.startsWith("composite2") ? "step.v logo.png next.v" : "step.v next.v";
            bench.shell("vips " + step.replaceFirst("\\w+", "$0 " + files) + "; mv next.v step.v");
        }
        bench.shell("vips copy step.v vips.png");
        assertThat(bench.over("blue", "got").likenessDb(bench.over("blue", "vips.png")))
                .isGreaterThan(35);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            200 | filename*=UTF-8''a%20b%2B%C3%BC.png | url: {value: 's3://site/open/a%20b%2B%C3%BC.png', displayAs: 'plain'}
            200 | https://page.example      | url: {value: 'https://old.example/cat.png@webp', displayAs: 'plain'}
            200 | image/png                 | key: '0123', salt: '4567', options: {preset: ['square'], gravity: {type: 'sm'}}
            200 | attachment; filename*=UTF-8''me.jpg | options: {return_attachment: 1, filename: {name: 'me'}, format: 'jpg'}
            403 | signature                 | salt: '4567'
            403 | signature                 | key: undefined, salt: undefined
            403 | expired                   | options: {expires: 1000}
            404 | site/absent               | url: 's3://site/absent', options: {expires: 1e20}
            404 | site/absent               | url: 's3://site/absent'
            400 | Nothing is fetched        | url: 'https://elsewhere.example/cat.png'
            400 | option pix                | options: {pixelate: 4}
            400 | 're' in imgproxy's option watermark | options: {watermark: {opacity: 1, position: 're'}}
            400 | option auto_rotate        | options: {auto_rotate: false}
            400 | format                    | options: {format: 'ico'}
            """)
    void imgproxysUrlsAreAnsweredOrRefusedByName(int status, String mentioned, String members) {
        String head = visit(imgproxyUrl(members));
        assertThat(head).startsWith("HTTP/1.1 " + status);
        assertThat(status == 200 ? head : bench.shell("cat got")).contains(mentioned);
    }

    @Test
    void anImgproxyUrlOutlivesAProxyThatEscapesColonsOrMergesSlashes() {
        String url = imgproxyUrl("options: {width: 30}, url: {value: 's3://site/open/cat.png', displayAs: 'plain'}");
        for (String passedOn : List.of(url.replace("w:30", "w%3A30"), url.replace("//", "/"))) {
            assertThat(visit(passedOn)).startsWith("HTTP/1.1 200");
            assertThat(got()).isEqualTo("PNG 30x20");
        }
    }

    @Test
    void anImgproxyUrlThatNamesAVersionNeverShowsAnother() {
        owner.createBucket("kept").orThrow();
        send("PUT", "/kept?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
                .orThrow();
        String id = owner.put("kept/cat.png", bench.read("in.png"))
                .header("x-amz-version-id")
                .orElseThrow();
        String url = imgproxyUrl("url: 's3://kept/cat.png?" + id + "'");
        assertThat(visit(url)).startsWith("HTTP/1.1 200");

        owner.put("kept/cat.png", bench.read("logo.png")).orThrow();

        assertThat(visit(url)).startsWith("HTTP/1.1 404");
    }

    @Test
    void anImgproxyUrlCannotBeChanged() {
        String url = imgproxyUrl("options: {width: 30}, url: {value: 's3://site/open/cat.png', displayAs: 'plain'}");
        assertThat(List.of(url.replace("w:30", "w:31"), url.replace("open/cat", "secret"), url + "@jpg"))
                .allSatisfy(changed -> assertThat(visit(changed)).startsWith("HTTP/1.1 403"));
        visit(url + "?width=99");
        assertThat(got()).isEqualTo("PNG 30x20");
    }

    @Test
    void aPublicPresetServesOneRenditionOfItsPrefixUntilItIsChanged() {
        String card = "{'prefix': 'site/open/', 'function': 'thumbnail', 'max_age_seconds': 777, 'public': %s,"
                + " 'arguments': {'width': 90, 'format': 'auto', 'watermark': {'source': 'site/logo.png'}}}";
        JsonNode saved =
                send("PUT", "/v1/presets/card", card.formatted(true)).orThrow().json();
        assertThat(owner.send("GET", "/v1/presets/card").json()).isEqualTo(saved);
        assertThat(owner.send("GET", "/v1/presets").json().path("presets")).contains(saved);

        String url = "/v1/presets/card/site/open/a%20b+%C3%BC.png";
        assertThat(visit(url + "?width=500&format=png&source=site/secret.png", "Accept: image/webp"))
                .contains("public, max-age=777", "Accept", "https://page.example");
        assertThat(got()).isEqualTo("WEBP 90x60");
        assertThat(List.of("secret.png", "logo.png", "absent.png", "open"))
                .allSatisfy(
                        key -> assertThat(visit("/v1/presets/card/site/" + key)).startsWith("HTTP/1.1 403"));
        assertThat(visit("/v1/presets/card/site/open/../secret.png"))
                .startsWith("HTTP/1.1 404")
                .contains("no-store");
        assertThat(visit("/v1/presets/card")).startsWith("HTTP/1.1 401");

        send("PUT", "/v1/presets/card", card.formatted(false)).orThrow();
        assertThat(visit(url)).startsWith("HTTP/1.1 403");
        owner.send("DELETE", "/v1/presets/card").orThrow();
        assertThat(visit(url)).startsWith("HTTP/1.1 404");
    }

    @Test
    void aPresetThatIsPutDuringItsDeletionEndsTheOldOneEverywhere() {
        String preset = "{'prefix': 'site/open/', 'function': 'thumbnail', 'public': %s, 'arguments': {'width': 9}}";
        String url = "/v1/presets/brief/site/open/cat.png";
        send("PUT", "/v1/presets/brief", preset.formatted(true)).orThrow();
        assertThat(List.of(visit(url), visit(url))).allMatch(head -> head.startsWith("HTTP/1.1 200"));
        var deletion = CompletableFuture.runAsync(
                () -> owner.send("DELETE", "/v1/presets/brief").orThrow());
        await().atMost(Duration.ofMinutes(1))
                .until(() -> !owner.send("GET", "/v1/presets").orThrow().text().contains("brief"));

        send("PUT", "/v1/presets/brief", preset.formatted(false)).orThrow();

        assertThat(visit(url)).startsWith("HTTP/1.1 403");
        deletion.join();
    }

    @Test
    void aSourceCannotMakeAPresetReadBeyondItsPrefixes() {
        send(
                        "PUT",
                        "/v1/presets/album",
                        "{'prefix': 'site/lists/', 'read': ['site/open/'], 'function': 'contact_sheet',"
                                + " 'arguments': {'max_side': 20}, 'public': true}")
                .orThrow();
        send("PUT", "/site/lists/fair", "['site/open/cat.png']").orThrow();
        send("PUT", "/site/lists/prying", "['site/secret.png']").orThrow();
        assertThat(visit(RawUrlSigner.ownerOf(cluster.describe())
                        .sign("contact_sheet", "site/lists/prying", "max_side=20")))
                .startsWith("HTTP/1.1 200");
        assertThat(visit("/v1/presets/album/site/lists/fair")).startsWith("HTTP/1.1 200");
        assertThat(visit("/v1/presets/album/site/lists/prying")).startsWith("HTTP/1.1 403");
    }

    @Test
    void aPresetThatIsNotPublicNeedsAKeyWithTheRights() {
        String preset = "{'prefix': 'site', 'function': 'thumbnail', 'arguments': {'width': 30}}";
        send("PUT", "/v1/presets/inner", preset).orThrow();
        JsonNode key = send("POST", "/v1/keys", "{'name': 'k', 'read': ['site/open/'], 'invoke': ['thumbnail']}")
                .orThrow()
                .json();
        var signer = new RawUrlSigner(
                key.path("access_key").asText(), key.path("secret_key").asText());
        String url = "/v1/presets/inner/site/open/cat.png";
        String token = key.path("token").asText();

        assertThat(visit(signer.sign(url, ""))).startsWith("HTTP/1.1 200").contains("public, max-age=60");
        assertThat(visit(url, "Authorization: Bearer " + token))
                .startsWith("HTTP/1.1 200")
                .contains("private, max-age=60");
        assertThat(List.of(
                        url,
                        signer.sign(url, "expires=1"),
                        signer.sign(url, "") + "0",
                        signer.sign("/v1/presets/inner/site/secret.png", "")))
                .allSatisfy(refused -> assertThat(visit(refused)).startsWith("HTTP/1.1 403"));
        assertThat(new NodeClient(owner.url(), token)
                        .send("PUT", "/v1/presets/mine", BodyPublishers.ofString(preset))
                        .status())
                .isEqualTo(403);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a prefix        | []
            without a star  | {'prefix': '*', 'function': 'thumbnail'}
            BUCKET/START    | {'prefix': '*', 'as_written': true, 'function': 'thumbnail'}
            No bucket       | {'prefix': 'absent/', 'function': 'thumbnail'}
            No bucket       | {'prefix': 'site/', 'function': 'thumbnail', 'read': ['absent/']}
            not filled in   | {'prefix': 'site/', 'function': 'thumbnail', 'arguments': {'watermark': {'source': 'site/{key}'}}}
            has a space     | {'prefix': 'site/open/ ', 'function': 'thumbnail'}
            No function     | {'prefix': 'site/', 'function': 'absent'}
            max_age         | {'prefix': 'site/', 'function': 'thumbnail', 'max_age': 1}
            max_age_seconds | {'prefix': 'site/', 'function': 'thumbnail', 'max_age_seconds': -1}
            public          | {'prefix': 'site/', 'function': 'thumbnail', 'public': 'false'}
            source          | {'prefix': 'site/', 'function': 'thumbnail', 'arguments': {'source': 'site/secret.png'}}
            """)
    void aWrongPresetIsRefusedAndNotKept(String mentioned, String body) {
        Response reply = send("PUT", "/v1/presets/wrong", body);
        assertThat(reply.status()).isEqualTo(400);
        assertThat(reply.text()).contains(mentioned);
        assertThat(owner.send("GET", "/v1/presets/wrong").status()).isEqualTo(404);
    }
}
