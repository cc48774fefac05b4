package dev.driftwood.lab.media;

import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.media.MediaObject.Kind;
import dev.driftwood.lab.media.synthesis.Clips;
import dev.driftwood.lab.media.synthesis.Photos;
import dev.driftwood.lab.media.synthesis.Recordings;
import dev.driftwood.tooling.Folders;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** A few objects for people to look at and listen to: six landscapes, their list, a clip and a tune. */
public final class Samples {
    public static final List<String> PHOTOS = List.of(
            name("dawn.jpg"),
            name("noon.jpg"),
            name("sunset.jpg"),
            name("dusk.jpg"),
            name("mist.jpg"),
            name("autumn.jpg"));
    public static final String PHOTO_LIST = name("album.json");
    public static final String CLIP = name("lake.mp4");
    public static final String RECORDING = name("bells.flac");

    private static final int PHOTO_WIDTH = 3000;
    private static final long CLIP_BYTES = 4L << 20;
    private static final long RECORDING_BYTES = 2L << 20;

    private Samples() {}

    public static Corpus generate(Path folder) {
        Folders.create(folder.resolve(Corpus.BUCKET));
        var makers = new ArrayList<Supplier<MediaObject>>();
        makers.add(() -> Corpus.describe(folder, CLIP, Kind.CLIP, Clips.write(folder.resolve(CLIP), 2, CLIP_BYTES)));
        makers.add(() -> Corpus.describe(
                folder, RECORDING, Kind.RECORDING, Recordings.write(folder.resolve(RECORDING), 1, RECORDING_BYTES)));
        makers.add(() -> Corpus.photoList(folder, PHOTO_LIST, PHOTOS));
        for (String photo : PHOTOS) {
            makers.add(() -> {
                Photos.writeForViewing(folder.resolve(photo), PHOTOS.indexOf(photo), PHOTO_WIDTH);
                return Corpus.describe(folder, photo, Kind.PHOTO, Duration.ZERO);
            });
        }
        return new Corpus(folder, Parallel.map(makers, makers.size(), Supplier::get));
    }

    private static String name(String key) {
        return Corpus.BUCKET + "/" + key;
    }
}
