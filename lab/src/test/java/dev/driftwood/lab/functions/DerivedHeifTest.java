package dev.driftwood.lab.functions;

import static dev.driftwood.lab.media.synthesis.Boxes.ascii;
import static dev.driftwood.lab.media.synthesis.Boxes.box;
import static dev.driftwood.lab.media.synthesis.Boxes.bytes;
import static dev.driftwood.lab.media.synthesis.Boxes.contentsOf;
import static dev.driftwood.lab.media.synthesis.Boxes.ints;
import static dev.driftwood.lab.media.synthesis.Boxes.join;
import static dev.driftwood.lab.media.synthesis.Boxes.shorts;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.Outcome;
import dev.driftwood.lab.media.synthesis.Photos;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** HEICs whose primary picture is made of other pictures. No encoder here writes them, so the test does. */
class DerivedHeifTest {
    private static final int WIDTH = 192;
    private static final int HEIGHT = 128;
    private static final int FULL = 0xFFFF;
    private static final String LAYERS =
            " photo.png -geometry -20+10 -composite \\( photo.png -rotate -90 \\) -geometry +150-30 -composite";

    private static Workbench bench;

    private final List<byte[]> entries = new ArrayList<>();
    private final List<byte[]> references = new ArrayList<>();
    private final List<byte[]> properties = new ArrayList<>();
    private final List<byte[]> associations = new ArrayList<>();
    private final List<byte[]> data = new ArrayList<>();

    @BeforeAll
    static void encodeAPhoto(@TempDir Path folder) {
        bench = new Workbench(folder);
        Photos.writeForViewing(bench.file("photo.jpg"), 1, 600);
        bench.shell("convert photo.jpg -resize 192x128! PNG24:photo.png; heif-enc -q 95 photo.png -o coded.heic");
    }

    @BeforeEach
    void forgetTheLastResult() {
        bench.shell("rm -f out.png");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void anIdentityCropsAndTurnsItsInputAsThatIsShown(int quarters) {
        int input = photo(crop(160, 100, 10, -4), turn(quarters));
        boolean isTall = quarters % 2 == 1;
        int cropped = item("iden", bytes(), size(isTall ? 100 : 160, isTall ? 160 : 100), crop(60, 40, -10, 20));
        derive(cropped, input);
        derive(item("iden", bytes(), size(60, 40), turn(1)), cropped);

        assertShows("photo.png -crop 160x100+26+10 +repage -rotate %d -gravity center -crop 60x40-10+20 +repage"
                        .formatted(-90 * quarters)
                + " -rotate -90");
        assertThat(bench.run("probe", "'source': 'b/s.heic'")
                        .result()
                        .path("width")
                        .asInt())
                .isEqualTo(40);
    }

    @Test
    void anIdentityIsShownAsLibheifShowsIt() {
        int input = photo();
        derive(item("iden", bytes(), size(WIDTH, HEIGHT), turn(3)), input);
        bench.write("s.heic", file());
        bench.shell("heif-convert s.heic theirs.png");

        assertShows("theirs-2.png");
    }

    @Test
    void anOverlayLaysItsPicturesOnItsGround() {
        overlay(FULL);
        assertShows("-size 300x200 xc:red" + LAYERS);
    }

    @Test
    void aClearGroundStaysClear() {
        overlay(0);
        assertShows("-size 300x200 xc:blue" + LAYERS);
    }

    @Test
    void aGridShowsTilesThatAreDerived() {
        int input = photo();
        int turned = item("iden", bytes(), size(WIDTH, HEIGHT), turn(2));
        derive(turned, input);
        derive(item("grid", join(bytes(0, 0, 0, 1), shorts(384, HEIGHT)), size(384, HEIGHT)), input, turned);

        assertShows("photo.png \\( photo.png -rotate 180 \\) +append");
    }

    @Test
    void aPictureWithAGainMapShowsItsBase() {
        int[] inputs = {photo(), photo(turn(2))};
        derive(item("tmap", bytes(0), size(WIDTH, HEIGHT)), inputs);

        assertShows("photo.png");
    }

    @ParameterizedTest
    @ValueSource(strings = {"iden", "iovl", "grid"})
    void aPictureThatIsDerivedFromItselfFails(String type) {
        int item = item(type, new byte[18], size(WIDTH, HEIGHT));
        derive(item, item);
        bench.write("s.heic", file());

        thumbnail().assertFailedWithoutWriting("bad_media", "b/s.heic");
    }

    @Test
    void damageToTheIndexIsNeverATrap() {
        overlay(FULL);
        byte[] sound = file();
        int indexBytes = sound.length - data.getFirst().length;
        var random = new Random(1);
        for (int i = 0; i < Integer.getInteger("mutations", 150); i++) {
            byte[] damaged = sound.clone();
            damaged[random.nextInt(indexBytes)] ^= (byte) (1 << random.nextInt(8));
            damaged[random.nextInt(indexBytes)] ^= (byte) random.nextInt(4);
            bench.write("s.heic", damaged);
            if (thumbnail().outcome() instanceof Outcome.Failed failed) {
                assertThat(failed.code()).as(failed.message()).isIn("bad_media", "too_large");
            }
        }
    }

    private void overlay(int groundAlpha) {
        int input = photo();
        int turned = item("iden", bytes(), size(WIDTH, HEIGHT), turn(1));
        derive(turned, input);
        byte[] layout = shorts(0, FULL, 0, 0, groundAlpha, 300, 200, -20, 10, 150, -30);
        derive(item("iovl", layout, size(300, 200)), input, turned);
    }

    private void assertShows(String expected) {
        bench.write("s.heic", file());
        bench.runLikeNative("thumbnail", "'source': 'b/s.heic', 'max_side': 400", "out.png");
        bench.over("blue", "out.png").assertLooksLike(bench.over("blue", expected + " +repage"));
    }

    private static Workbench.Ran thumbnail() {
        return bench.run("thumbnail", "'source': 'b/s.heic', 'output': 'b/out.png', 'max_side': 40");
    }

    private int photo(byte[]... transformations) {
        byte[] coded = bench.read("coded.heic");
        var all = new ArrayList<>(List.of(box("hvcC", contentsOf(coded, "hvcC")), size(WIDTH, HEIGHT)));
        all.addAll(List.of(transformations));
        return item("hvc1", contentsOf(coded, "mdat"), all.toArray(byte[][]::new));
    }

    /** Returns its id. The last item is the primary one. */
    private int item(String type, byte[] contents, byte[]... own) {
        int id = entries.size() + 1;
        entries.add(box("infe", bytes(2, 0, 0, 0), shorts(id, 0), ascii(type + "\0")));
        data.add(contents);
        associations.add(join(shorts(id), bytes(own.length)));
        for (byte[] property : own) {
            properties.add(property);
            associations.add(bytes(properties.size()));
        }
        return id;
    }

    private void derive(int id, int... inputs) {
        references.add(box("dimg", shorts(id, inputs.length), shorts(inputs)));
    }

    private static byte[] size(int width, int height) {
        return box("ispe", ints(0, width, height));
    }

    private static byte[] turn(int quartersAnticlockwise) {
        return box("irot", bytes(quartersAnticlockwise));
    }

    private static byte[] crop(int width, int height, int centreX, int centreY) {
        return box("clap", ints(width, 1, height, 1, centreX, 1, centreY, 1));
    }

    /** The items' data is in the opposite order, so that the first item's ends the file. */
    private byte[] file() {
        byte[] brands = box("ftyp", ascii("heic"), ints(0), ascii("mif1heic"));
        byte[] contents = box("mdat", all(data.reversed()));
        return join(brands, index(brands.length + index(0).length + contents.length), contents);
    }

    private byte[] index(int fileLength) {
        byte[] locations = join(ints(0), bytes(0x44, 0), shorts(data.size()));
        for (int id = 1, at = fileLength; id <= data.size(); id++) {
            int length = data.get(id - 1).length;
            at -= length;
            locations = join(locations, shorts(id, 0), length == 0 ? shorts(0) : join(shorts(1), ints(at, length)));
        }
        return box(
                "meta",
                ints(0),
                box("hdlr", ints(0, 0), ascii("pict"), ints(0, 0, 0), bytes(0)),
                box("pitm", ints(0), shorts(entries.size())),
                box("iinf", ints(0), shorts(entries.size()), all(entries)),
                box("iref", ints(0), all(references)),
                box("iprp", box("ipco", all(properties)), box("ipma", ints(0, entries.size()), all(associations))),
                box("iloc", locations));
    }

    private static byte[] all(List<byte[]> parts) {
        return join(parts.toArray(byte[][]::new));
    }
}
