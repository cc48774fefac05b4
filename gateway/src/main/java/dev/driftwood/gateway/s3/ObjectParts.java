package dev.driftwood.gateway.s3;

import static java.util.stream.Collectors.joining;

import dev.driftwood.gateway.http.ByteRange;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.ObjectVersion;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The parts in which an object was uploaded. Any other object counts as one part. */
final class ObjectParts {
    /** Their sizes, with commas between them. */
    static final String ATTRIBUTE = Metadata.CONTENT_ATTRIBUTE_PREFIX + "parts";

    /** The algorithm, a space, and their checksums with commas between them. */
    static final String CHECKSUMS = Metadata.CONTENT_ATTRIBUTE_PREFIX + "part-checksums";

    private ObjectParts() {}

    static Map<String, String> attributeOf(List<ObjectSlice> parts) {
        return Map.of(
                ATTRIBUTE,
                parts.stream().map(part -> Long.toString(part.length())).collect(joining(",")));
    }

    /** Empty unless the object was uploaded in parts. */
    static List<Long> sizesIn(ObjectVersion object) {
        return Stream.ofNullable(object.metadata().user().get(ATTRIBUTE))
                .flatMap(sizes -> Stream.of(sizes.split(",")))
                .map(Long::valueOf)
                .toList();
    }

    /** Empty unless the object's checksum is made of them. */
    static List<ObjectChecksum> checksumsIn(ObjectVersion object) throws RequestFailure {
        return ObjectChecksum.parse(object.metadata(), CHECKSUMS).stream()
                .flatMap(all -> Stream.of(all.value().split(",")).map(value -> new ObjectChecksum(all.kind(), value)))
                .toList();
    }

    static ByteRange rangeOf(ObjectVersion object, int number) throws RequestFailure {
        List<Long> stored = sizesIn(object);
        List<Long> sizes = stored.isEmpty() ? List.of(object.size()) : stored;
        if (number > sizes.size()) {
            throw ErrorCode.INVALID_PART_NUMBER.because("The object's last part is number " + sizes.size() + ".");
        }
        long offset =
                sizes.stream().limit(number - 1L).mapToLong(Long::longValue).sum();
        return new ByteRange(offset, sizes.get(number - 1), object.size());
    }
}
