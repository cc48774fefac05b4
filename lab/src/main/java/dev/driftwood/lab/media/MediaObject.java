package dev.driftwood.lab.media;

import java.nio.file.Path;
import java.time.Duration;

/**
 * One object of a corpus.
 *
 * @param name as {@code BUCKET/KEY}
 * @param length of a clip or a recording, and zero for the rest
 */
public record MediaObject(String name, Kind kind, Path file, long bytes, Duration length) {
    public enum Kind {
        PHOTO,
        HEIC_PHOTO,
        CLIP,
        RECORDING,
        PHOTO_LIST
    }
}
