package dev.driftwood.cli.load;

import dev.driftwood.lab.scale.Album;
import dev.driftwood.lab.scale.Catalogue;
import dev.driftwood.lab.scale.Noise;
import dev.driftwood.tooling.CommandException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What a load reads. Stocking and every part must be given the same. */
public final class CatalogueOptions {
    private static final int SAMPLED_FOR_EACH_NODE = 100;
    private static final int PHOTOS_FOR_EACH_NODE = 10;

    @Option(names = "--album", paramLabel = "DIR", description = "Send that album's mix. Default: 'sample'.")
    @Nullable
    Path album;

    @Option(names = "--objects", paramLabel = "N", description = "Default: 100 for each node, or 10 photos.")
    @Nullable
    Integer objects;

    @Option(names = "--seed", paramLabel = "N", description = "Of the sampled objects' bytes. Default: 1.")
    long seed = 1;

    public Catalogue forNodes(int nodes) {
        int usual = nodes * (album == null ? SAMPLED_FOR_EACH_NODE : PHOTOS_FOR_EACH_NODE);
        int size = objects == null ? usual : objects;
        if (size < 1) {
            throw new CommandException("a load needs at least one object");
        }
        return album == null ? new Noise(seed, size) : Album.in(album, size);
    }
}
