package dev.driftwood.lab.media.synthesis;

import static dev.driftwood.lab.media.synthesis.Boxes.ascii;
import static dev.driftwood.lab.media.synthesis.Boxes.box;
import static dev.driftwood.lab.media.synthesis.Boxes.bytes;
import static dev.driftwood.lab.media.synthesis.Boxes.contentsOf;
import static dev.driftwood.lab.media.synthesis.Boxes.ints;
import static dev.driftwood.lab.media.synthesis.Boxes.join;
import static dev.driftwood.lab.media.synthesis.Boxes.shorts;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Joins tiles of HEVC into the grid that phones write, which none of Debian's encoders can. The tests have
 * libheif read the result too.
 */
public final class TiledHeic {
    private static final int GRID_ID = 1;
    private static final int FIRST_TILE_ID = 2;
    private static final int ESSENTIAL = 0x80;
    private static final int LAST_SLICE_TYPE = 31;

    private final byte[] parameters;
    private final List<byte[]> tiles;
    private final int side;
    private final List<byte[]> gridProperties = new ArrayList<>();
    private final List<byte[]> alphas = new ArrayList<>();
    private final List<byte[]> alphaProperties = new ArrayList<>();

    private TiledHeic(byte[] parameters, List<byte[]> tiles, int side) {
        this.parameters = parameters;
        this.tiles = tiles;
        this.side = side;
    }

    /** Each file is a HEIC of one square of {@code side} pixels, row by row, from one encoder with one setting. */
    public TiledHeic(List<byte[]> files, int side) {
        this(
                contentsOf(files.getFirst(), "hvcC"),
                files.stream().map(file -> contentsOf(file, "mdat")).toList(),
                side);
    }

    /** The tiles are the frames of an MP4 clip, each a keyframe of one slice. Every NAL unit follows its length. */
    static TiledHeic ofFrames(byte[] clip, int side) {
        var frames = new ArrayList<byte[]>();
        var data = ByteBuffer.wrap(contentsOf(clip, "mdat"));
        while (data.hasRemaining()) {
            var unit = new byte[Integer.BYTES + data.getInt(data.position())];
            data.get(unit);
            if (unit[Integer.BYTES] >> 1 <= LAST_SLICE_TYPE) {
                frames.add(unit);
            }
        }
        return new TiledHeic(contentsOf(clip, "hvcC"), frames, side);
    }

    /** By the code points of ITU-T H.273: P3's primaries, sRGB's curve, BT.601's matrix, and the full range. */
    TiledHeic inDisplayP3() {
        gridProperties.add(box("colr", ascii("nclx"), shorts(12, 13, 6), bytes(0x80)));
        return this;
    }

    public TiledHeic withProfile(byte[] icc) {
        gridProperties.add(box("colr", ascii("prof"), icc));
        return this;
    }

    public TiledHeic turned(int quartersAnticlockwise) {
        gridProperties.add(box("irot", bytes(quartersAnticlockwise)));
        return this;
    }

    /** The file is a HEIC of one grey square, which each tile gets as an alpha plane of its own. */
    public TiledHeic eachWithAlpha(byte[] file) {
        tiles.forEach(_ -> alphas.add(contentsOf(file, "mdat")));
        alphaProperties.add(box("hvcC", contentsOf(file, "hvcC")));
        alphaProperties.add(box("auxC", ints(0), ascii("urn:mpeg:hevc:2015:auxid:1\0")));
        return this;
    }

    public byte[] write(int columns, int width, int height) {
        byte[] brands = box("ftyp", ascii("heic"), ints(0), ascii("mif1heic"));
        byte[] grid = join(bytes(0, 1, tiles.size() / columns - 1, columns - 1), ints(width, height));
        var items = new ArrayList<>(List.of(grid));
        items.addAll(tiles);
        items.addAll(alphas);
        int dataStart = brands.length + index(items, 0, width, height).length + 8;
        return join(brands, index(items, dataStart, width, height), box("mdat", items.toArray(byte[][]::new)));
    }

    private byte[] index(List<byte[]> items, int dataStart, int width, int height) {
        byte[] entries = join(ints(0), shorts(items.size()));
        byte[] locations = join(ints(0), bytes(0x44, 0), shorts(items.size()));
        byte[] references = shorts(GRID_ID, tiles.size());
        byte[] alphaReferences = bytes();
        int firstAlphaProperty = 4 + gridProperties.size();
        byte[] associations = join(ints(0, items.size()), shorts(GRID_ID), bytes(1 + gridProperties.size(), 3));
        for (int i = 0; i < gridProperties.size(); i++) {
            associations = join(associations, bytes(ESSENTIAL | (4 + i)));
        }
        for (int id = GRID_ID, at = dataStart; id <= items.size(); id++) {
            int length = items.get(id - GRID_ID).length;
            boolean isTile = id >= FIRST_TILE_ID;
            byte[] entry =
                    box("infe", bytes(2, 0, 0, isTile ? 1 : 0), shorts(id, 0), ascii(isTile ? "hvc1\0" : "grid\0"));
            entries = join(entries, entry);
            locations = join(locations, shorts(id, 0, 1), ints(at, length));
            at += length;
            if (id >= FIRST_TILE_ID + tiles.size()) {
                alphaReferences = join(alphaReferences, box("auxl", shorts(id, 1, id - tiles.size())));
                associations = join(
                        associations, shorts(id), bytes(3, ESSENTIAL | firstAlphaProperty, 2, firstAlphaProperty + 1));
            } else if (isTile) {
                references = join(references, shorts(id));
                associations = join(associations, shorts(id), bytes(2, ESSENTIAL | 1, 2));
            }
        }
        byte[] properties = box(
                "ipco",
                box("hvcC", parameters),
                box("ispe", ints(0, side, side)),
                box("ispe", ints(0, width, height)),
                join(gridProperties.toArray(byte[][]::new)),
                join(alphaProperties.toArray(byte[][]::new)));
        return box(
                "meta",
                ints(0),
                box("hdlr", ints(0, 0), ascii("pict"), ints(0, 0, 0), bytes(0)),
                box("pitm", ints(0), shorts(GRID_ID)),
                box("iinf", entries),
                box("iref", ints(0), box("dimg", references), alphaReferences),
                box("iprp", properties, box("ipma", associations)),
                box("iloc", locations));
    }
}
