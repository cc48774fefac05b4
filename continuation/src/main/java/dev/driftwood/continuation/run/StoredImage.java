package dev.driftwood.continuation.run;

import static dev.driftwood.continuation.wire.Resource.DATA_FIELD_NUMBER;
import static dev.driftwood.continuation.wire.Resource.NAME_FIELD_NUMBER;

import dev.driftwood.continuation.host.EmbeddedResource;
import dev.driftwood.continuation.memory.InitialMemoryImage;
import dev.driftwood.continuation.wire.ImageSegment;
import dev.driftwood.continuation.wire.PausedRun;
import dev.driftwood.continuation.wire.ProgramImage;
import dev.driftwood.wasm.mapped.InPlaceProtobufFields;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A serialized {@link ProgramImage}, read where it is. Its bytes are usually a view of a file, and it keeps little else,
 * however large it is.
 */
final class StoredImage {
    /** A start-up that is longer, because it left files or a deep stack, is parsed anew for each run. */
    private static final int MAX_PARSED_BYTES = 64 << 10;

    final MappedBytes bytes;
    final List<EmbeddedResource> resources;

    private final Optional<MappedBytes> startUp;
    private final @Nullable PausedRun parsedStartUp;

    /** Throws {@link IllegalArgumentException} if it is damaged. */
    StoredImage(MappedBytes bytes) {
        this.bytes = bytes;
        resources = InPlaceProtobufFields.each(bytes, ProgramImage.RESOURCES_FIELD_NUMBER)
                .map(resource -> new EmbeddedResource(
                        fieldOf(resource, NAME_FIELD_NUMBER).toByteString(), fieldOf(resource, DATA_FIELD_NUMBER)))
                .toList();
        startUp = InPlaceProtobufFields.each(bytes, ProgramImage.START_UP_FIELD_NUMBER)
                .findFirst();
        parsedStartUp = startUp.filter(stored -> stored.size() <= MAX_PARSED_BYTES)
                .map(StoredImage::parse)
                .orElse(null);
    }

    /** A new list, whose data is not copied. */
    List<InitialMemoryImage.Segment> segments() {
        return InPlaceProtobufFields.each(bytes, ProgramImage.SEGMENTS_FIELD_NUMBER)
                .map(segment -> new InitialMemoryImage.Segment(
                        InPlaceProtobufFields.number(segment, ImageSegment.ADDRESS_FIELD_NUMBER),
                        fieldOf(segment, ImageSegment.DATA_FIELD_NUMBER)))
                .toList();
    }

    boolean hasStartUp() {
        return startUp.isPresent();
    }

    /** What {@link #startUp} copies to the heap. */
    long bytesToParse() {
        return parsedStartUp == null ? startUp.map(MappedBytes::size).orElse(0) : 0;
    }

    PausedRun startUp() {
        return parsedStartUp == null ? parse(startUp.orElseThrow()) : parsedStartUp;
    }

    private static PausedRun parse(MappedBytes stored) {
        try {
            return PausedRun.parseFrom(stored.newInput());
        } catch (IOException e) {
            throw new IllegalArgumentException("its start-up is damaged", e);
        }
    }

    private static MappedBytes fieldOf(MappedBytes message, int number) {
        return InPlaceProtobufFields.each(message, number).findFirst().orElse(MappedBytes.of(new byte[0]));
    }
}
